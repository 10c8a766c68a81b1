# A leader leads only while it makes progress

The lease showed only that one thread could reach etcd. A leader that was cut off, blocked or short of memory kept it, and stopped every run.
`cluster/relief.py` has the design. We weighed these by reasoning:

| Option | Why not |
|---|---|
| The leader measures its links, and steps down | Each new kind of fault needs a measure of its own, and a sick process may be unable to act |
| Renew the lease only while the driver moves | In a real outage nobody would lead for long, and nothing would keep deadlines |
| Replace a leader that has finished no task for a minute | A sound task may take an hour |
| The leader writes a pulse while nothing that could be its own fault holds it up, and the standbys judge | Chosen |

**The pulse beats** each time that a round of commits has passed through the driver's loop, if a task is running (an export's or a repair's too), a worker has answered in the last
10 s, or the workers that it has reached are all still loading or unfit. While the driver itself waits for storage, only a task that has not failed counts.
So slow tasks, slow workers and failing tasks change no leader, and nor does a lack of copies that the workers see too. An idle leader's pulse beats as it reads the queue. None is written while its scheduler admits no caller.

**A standby relieves it** after 45 s with no pulse, counting only the time in which it could look. A leader that has led for that long, and has known for 20 s that it lacks workers, storage or the catalog while no task runs, asks
to be relieved at once. A standby also relieves an idle leader that has reached fewer stores
than it has for that long. Once the pulse is overdue, a standby tries a large commit every 3 s, and relieves nobody within 15 s of one that failed.
Without that, a standby whose own machine lost large packets, and had so stopped all commits for 41 s, relieved the sound leader as the catalog came back. A leader of 0.3.0 has no pulse, says so by its claim, and is left alone.

**In an outage** of the workers, or of the stores while the driver itself needs them, each coordinator tries once. One that was relieved tries again after five minutes, then ten, and so on,
since the last to try may be the sick one. By arithmetic, two coordinators change the leader four times before the run gives up. The lost time is added up in the catalog, so that takes an hour as before.

It also relieves a leader that [lacks most workers](bugs/p1b-leader-with-few-workers.md) or [loses packets](bugs/p1e-lossy-machine.md), and is quicker with one that [lacks the stores or its scheduler](bugs/p1d-waits-in-series.md).

## What we ran

All on a machine with three to four times as many busy processes as cores, and with the real pipeline.

| Scene | What happened |
|---|---|
| Real cuts on the leader: from the workers, from the stores, from all callers, a wrong MTU, and a spinning scheduler | With the wait of 45 s alone, a standby led 48 to 57 s later. With the leader deaf, which also cost a catalog member, the next night then missed a limit of 120 s by 8 s. That is why a leader now asks after 20 s |
| All the workers down for four minutes, with two coordinators | One change of leader, and the run was published |
| No fault, but every node except the catalog's ran for a quarter of the time, and three tasks took 70 s | No change of leader, and the run was published in 252 s |
| The same, for a twelfth of the time | The 5 s lease ended twice. The workers then needed over 45 s to start again, which cost one relief. The run was published in 539 s |
| A quarter of the time again, with the rules for few workers and for lost stores, and two runs | No change of leader, no worker lost and no task failed. They took 84 s and 57 s |

## What it costs

- Needless changes of leader in such an outage. Each restarts the workers' processes.
- If an outage leaves a sick coordinator leading, the run waits up to five minutes more, or longer after a long outage.
- [A driver's own job](bugs/p1c-slow-job-relieves-a-sound-leader.md) that is blocked without an error is noticed only after 15 minutes.
- A commit every 3 s, five reads a second more from each standby, and a connection to each scheduler every 2 s.
- Three new keys in the catalog, and a field in the leader's claim. Older versions ignore them.
