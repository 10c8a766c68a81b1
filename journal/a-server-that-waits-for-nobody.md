# A server that waits for nobody

## The problem

One thread looked at the catalog, read the stock lists, and waited for every worker to load each edition. Whatever stalled stopped all the rest: de7, re6 and re19 were three ways.
The metric moved whenever that thread met no error, which is not the same as being current (re7).

## The options

| Option | Why not, or why |
|---|---|
| A deadline on each wait, and a second try with the old run | Not built. A run that takes minutes to load would still freeze the stock for that long, and a deadline is what killed a healthy worker in re9 |
| Each worker follows the home by itself | Not built. Clients would go back and forth between runs |
| **A watcher for each source, and a loop that never waits** | Chosen. It keeps the single write that switches all workers |

Each watcher offers its latest version, with the time at which it last saw that to be the newest. Ten times a second, `serving/rollout.py` compares those with what the workers have.
The metric is the least of the served versions' times, so nothing has to remember to withhold it.
