# Keeping older releases out of a home

**The problem.** One forgotten job of 0.4 [deleted the current run](bugs/op1-an-old-run-deleted-the-current-refresh.md). No release looked for a version in a home, and released code cannot be changed.

**The rule from now on.** A home states a format, and a release with a lower one refuses it. The next release that needs this raises `FORMAT`, and nothing else.

## Folders and buckets

The releases that do not look had to be stopped by what they already do.

| Option | Why not |
|---|---|
| An object that they take for damage, like a restore's fence | Their message advises `adopt`, which sets the catalog aside, and with `--delete-unknown` deletes every blob |
| Moving the catalog | The same: they find blobs without one |
| A run's record that they cannot read | It has the best message, but they are built to work around such a record |
| An unknown key in `graphquilt.toml` | The file is the user's, and many commands never read it |
| Another stamp on the blobs | A bucket has none, and commits would go on |
| **A decoy log that they cannot replay** | Chosen. They fail with an error that nothing catches, at their next listing, whether they are new or running. The price is a poor message |

The decoy is a checkpoint that outranks the real log, and then a commit which renews a lease that does not exist. It has both copies of each, so that 0.4 has nothing to mend.
The first try put it a little below a restore's fence. In a restored bucket, 0.4 then met the fence first, saw damage, and `adopt` went through. So it begins at the fence's own number.
0.3 would try to fetch every commit up to that number, so the notice comes first, and has a name that 0.3 cannot parse.

Readers put up no barrier, or they could not be upgraded first. A writer waits while an older driver renews its lease. A command that repeats a run which only the older release can finish writes nothing.

## Clusters

A check in the gateways would miss 0.4.0, which calls etcd itself, and every cluster with an etcd of the user's own. But each commit since 0.4 expects that the key `forming` is absent. So that key now holds the format, and a new client expects its revision.
The check is then part of each transaction. The key `format` says the same, outlasts a restore, and is what the stores ask for before an older client's deletion.

A gateway of 0.4 that starts while that key is there says "no" to every commit, which a client would take for a lost race. So a commit past the key has a route that such a gateway declines.

Setting the key at a node's first write would break an upgrade that goes one machine at a time. So the leader sets it, once no gateway that answers is older, the next run needs no other version, and most workers or all nodes are upgraded.

The restores of 0.4, and the commits of 0.2 and 0.3, [needed more](bugs/uc8-older-releases-got-past-the-fence.md).
