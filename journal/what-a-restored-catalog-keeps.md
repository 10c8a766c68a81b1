# What a restored catalog keeps

A catalog that had gone back left alone the spaces that it did not know. That was enough until refreshes came to share blobs: an unknown
run's vectors may lie in a known run's spaces (op5).

Only the last option was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| Delete nothing while any space is unknown | The disks fill, unless the operator gives up the undo |
| Read the unknown runs' manifests | A manifest that is out of reach or not yet written says nothing, and the error is on the side of deleting |
| Have `cluster restore` mark the runs | The user's own etcd, or a copy of `catalog/`, goes back without our command |
| **When an unknown run is first seen, preserve the work of all runs so far** | Chosen |

An unknown run can share only what was there before the catalog went back, so later runs are deleted as usual. The room is bounded: the
runs that retention kept at that moment, until `adopt --delete-unknown`. Their records go as usual, and the stores' listings say what to repair.

After `cluster restore` we know more, and use it twice. The earlier runs stay until fewer stores are silent than a blob has copies, since
the silent ones might hold all of an unknown run. And an unfinished run that has a manifest on the stores counts as unknown, since it may
have been published after the backup. Neither applies to a catalog that went back by other means: nothing then says that it did.

A store that returns with the leftovers of a run whose note has been pruned looks the same as a lost run. So 10,000 notes are kept, in
place of 200, while any store is away.
