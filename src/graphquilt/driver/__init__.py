"""The one driver that carries out a plan, on any engine and any home.

The engine carries calls, queues them and tracks its workers. Ours is the policy that the promises need.
A night goes through these modules in turn:

election     one process becomes the leader: the `caller`, which submitted the run, or a cluster's coordinator
fleet        what it then works with: the engine, the blobs and the catalog
guest        joins someone else's cluster, and follows its workers as they come and go
drains       moves the scratch off workers that have been given notice
parking      keeps that scratch in the home while no worker can take it
driver       follows the run's plan to its end, starting again when a step asks for another plan
schedule     makes receipts of the results, and finds when the run ends
dealing      starts the tasks that are ready, each on the machine that holds its blobs
recovery     has lost blobs made again
backlog      the state behind those: the tasks that are left, and the blobs that they need
dispatcher   sees each task through on the engine, with retries
board        its tasks, and their attempts
racing       gives idle machines the calls that are queued or slow elsewhere
machines     which of them are fit for a task, and how busy they are
health       which of them are rested, for failing or for being slow
lookout      which have just stopped answering, long before the engine knows
speeds       how fast each is, which decides its share from night to night
blame        whether a failure is the machine's fault or the task's, and which result to believe
requests     what a machine is sent, and what it answers
executor     runs the task there, if `permits` allows it, and notes it in its `AttemptLog`
broadcast    fetches once for that machine what all of its tasks read
bookkeeper   commits the receipts in batches, and then frees the scratch
recorder     the fenced writes to the catalog: receipts, restarts and, in the end, publication

`chores` sends exports and repairs through a dispatcher too. `loop` has the threads on which all this runs.
"""
