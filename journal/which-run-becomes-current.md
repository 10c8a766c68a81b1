# Which run becomes current

## The problem

At commit 5e38b48 every run that completed became current, unless one that was queued later already had. An outside test
showed what that allows. A tenth of a night's files replaced 26,428 nodes with 8,665. An unrelated graph was published with a
drift of 0.999. Repeating an old date's command took readers back four nights. A client that was paused after its snapshot
overtook a newer one. A run under way undid a rollback. And nothing could end a stuck run, so it blocked all later ones.

## Order

| Option | Verdict |
|---|---|
| The time of the snapshot, or of the files | No: it trusts the wall clocks of several machines, and copying a file changes its time |
| Run IDs compared as text | No: only some users' IDs are dates |
| A number from the catalog, taken before the snapshot instead of after | Chosen |
| Remembering the ID and the input's fingerprint of each run that retention removes | Chosen as well: the number alone makes an old input look new when it is submitted again |

A removed run's ID is refused. We first meant to run it and hold it, but that spends a night's machines on a command that the
runbook calls safe to repeat. Looking for similar holes found one more: a night that bad input stopped frees its ID, and if it
was mended after the next night had run, it became current. It now keeps its old place in the order.

## Rollback

Our first idea was to hold the runs that continue the rejected one. That misses a fresh run of the same bad input, and the case
that a user met: a wrong run under way, and a `rollback` to the run that was still current. So a rollback records the counter, and
every run begun by then is held. A plain rollback follows a short list of the runs that were current in turn. A link from each
record to its predecessor would have broken whenever retention removed one.

## Holding

Refusing a shrunken night at once would save the machines' time. But when the change is real, the night would be lost, whereas a
held run is one `promote` away. So the run carries on and warns early, and the operator may cancel it.

Drift on generated graphs, each run continuing the one to its left (one run each):

| Edges | Night 1 | Night 2 | Night 7 | Another seed |
|---|---|---|---|---|
| 30,000 | .018 | .018 | .035 | .994 |
| 50,000 | .015 | .014 | .025 | .997 |
| 1,000,000 | .009 | .006 | .020 | .998 |

The default limit of 0.5 is midway. We have not measured a real graph's nightly drift, so we left it wide. A graph that shares
no node with last night's has no drift at all, and counts as unrelated.

For tiny types we considered allowing three standard deviations of a Poisson count. That lets 100 nodes fall to 70, which
contradicts "a fifth", and is hard to explain. Instead a loss of ten or fewer is ignored, unless nothing is left.

## Cancelling and deadlines

`cancel` is a compare-and-swap on the run's record, not a message to the coordinator, so it works when there is none. The
command frees the blobs itself, and the leader later removes any that dying tasks still wrote.

A deadline stored as a time of day would move with a stepped clock. A catalog lease as long as the deadline would start afresh
whenever etcd elects a leader. So leaders add up the time on their own monotonic clocks. The price is that time with no leader
is not counted. A missed deadline fails the run instead of cancelling it, so that its saved partitions can still be used.

## Two leaks

A client that stood still for minutes queued a run whose snapshot had been swept. The commit that queues a run now expects the
client's hold to be there still, and otherwise the snapshot is taken again. `Ledger.forget` deleted a record and then its
receipts, and leaked them if it was interrupted. It now retires the record under another name, and retention does the rest.
