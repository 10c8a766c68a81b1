# Holds that lapse

A hold was one lease of 120 s. When it ended, retention could not tell a reader that had closed from one that was paused or cut off, or
whose lease etcd had ended by mistake. Four bugs came of that: st1, st7, kn12 and kn20.

Only the last option was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| `keep_hours = 24` everywhere | It keeps a day of refreshes that nobody reads, and does nothing for a run that was replaced over a day ago |
| A key without a lease, which the reader deletes | Readers could then write what lasts, and their commits would join the chain that runs wait for |
| One lease of a day | Commands take turns by seeing who is alive. etcd renews every lease at each election, so a dead reader's might never end. And a day's dead readers would count towards the limit of 50,000 holds |
| **A short lease and a long one** | Chosen |

The short lease shows life, as before. The long one lasts 25 hours and is renewed every 15 minutes. A release ends both, the long one first.
When retention finds a long one alone, it notes the time for that run and ends the lease. The note keeps the run for `hold_hours`. So dead
readers leave one key for each run, and the time does not depend on elections.

An upload or a snapshot keeps its long lease, since its commit expects that key. It gives way when a disk is full, for otherwise a dead
upload could stall a night for a day. Nothing of it was confirmed, and a writer that wakes finds the key gone.

## What it costs

- Opening a run takes four commits in place of two, and closing it two in place of one. This was not timed.
- A run whose reader died stays for 24 hours after retention notices. Without a cluster, retention passes only after a run, so that is up
  to 49 hours after the death. Erasing a person takes that much longer.
- At worst a reader dies on every run, and a day of runs stays. A night of 2.1 B nodes has 270 GB of vectors alone, in each copy.
