# One faulty machine among hundreds

An outside review of [the rules for blame](blame-hangs-and-clocks.md) found that they worked on three machines and had holes on
600. The figures here come from the real `Schedule` with simulated workers, on a busy machine. Those under "before" are the
reviewer's.

| Scene | Before | After |
|---|---|---|
| One worker of 20 misses a blob in a quarter of its tasks | The run failed at 915 s | All 8,192 tasks finish |
| One of 600 workers fails at once, and tasks take 600 s | At 300 s: 1,200 retries, 86 ms for each `handle`, worker not named | 56 retries, 2 to 4 ms, named by 10 s |
| Ten such workers, at 60 s | 172 ms | 400 retries, 1 ms, all named |
| 1,024 equal tasks of 120 s on 4,800 slots | 3,072 starts | 1,045 |

With no faulty worker, `handle` took 6 ms in the same measurement, so what remains is noise.

## A worker that fails faster than others succeed

A worker was blamed only when its task had succeeded elsewhere, and that takes as long as a task. We considered resting any worker
with three failures that are not yet explained. But after a short outage of storage, half the fleet would then rest for the length of
a task. So the evidence is now that an attempt which began elsewhere no earlier has outlasted the failed one by 5 s. If the run then
fails because of its input, those strikes are withdrawn.

Retries still do not prefer the worker that has their blobs on its disk. There are now too few of them for that to matter.

**Wrong guess:** that a test had only been worded more loosely. It had come to say that a task crashes *at least* four times. When we
made it *exactly* four again, it counted 31. With the only other worker resting, the task was repeated every second while it waited for a
second opinion. The fourth try is now kept until it can decide the matter.

## A faulty leader

| Rule | Why not |
|---|---|
| Step down when the leader's own I/O has been held up for a minute | In a real outage the coordinators would take turns, each killing the tasks under way and starting the hour's limit again. And a leader that reaches only some stores is never held up: it takes their blobs for lost |
| Make reaching the stores a condition of election | It needs a threshold, and with the stores down nobody would lead, so nothing would keep deadlines |
| Give way to a standby that reaches more stores. For faults that cannot be measured, let one standby try the same run | Chosen |

We weighed the first two by reasoning and did not build them. Giving way to a strictly better standby cannot go round in a circle, and
a note in the catalog limits the other kind to one change of leader for each fault.

## Smaller things

- A task process that had seen a store down pinged it four times a second for ever, which the hang detector took for work. Requiring a
  share of a core would depend on how many stores are down. The pings now stop 30 s after the process last used storage.
- A new leader read a run's whole history to learn its latest time. That time now has a key of its own.
- Every task process asked the catalog for its identity. The request now carries it.
- `cluster status` warns of a dead link between two catalog members, which [leaves no quorum after one more fault](catalog-without-a-leader.md).
  Both ends must have reported it for 30 s, so that a member's return raises no false alarm. We tested the reading of etcd's gauge with a
  member that was killed, and not with a link that was cut.
