"""The one driver that carries out a plan, on any engine and any home.

The engine queues calls, places them and tracks its workers. Ours is only the policy that the promises need.

driver       follows a run's plan to its end, starting again when a step asks for another plan
schedule     which of the run's tasks are due, and what is done about lost blobs
backlog      the bookkeeping behind that: the tasks that are left, and the blobs that they need
dispatcher   sees a task through on the engine, with retries and races
blame        whether a failure is the fault of the machine or of the task
recorder     the fenced writes to the catalog: receipts, restarts and publication
permits      what keeps a saved partition from being started again
chores       exports and repairs, which go through the same dispatcher
loop         the thread on which all those decisions are made, and the background jobs that do their I/O

requests, step_indexes, executor, attempt_log    what a machine is sent, and what it does with that
"""
