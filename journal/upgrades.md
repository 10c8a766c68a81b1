# Upgrading one machine at a time

A standby with a newer code version took over a run and failed it, though every worker and the other coordinator could have
finished it. Records also refused any field that they did not know, so adding one would have broken every older node.

A run's tasks must share a code version, and a coordinator can plan only for its own. We weighed these by reasoning:

| Option | Why not |
|---|---|
| Refuse to upgrade during a run | Runs may never stop, and a machine that is replaced gets the new version unasked |
| Always start the run again under the leader's version | One upgraded standby would throw away a night, and then have no workers |
| A leader of the wrong version resigns, and hopes | If nobody suits, leaders take turns for ever, and the whole fleet rejoins each time |
| Keep the run's version while any worker has it | One forgotten machine would carry the night alone |
| Choose by the number of workers, and favour the run's version | Chosen |

The leader learns the standbys' versions from their supervisors, so it resigns only in favour of one that is there. A key in the
catalog keeps other versions out of that election for 10 s.

Starting again must delete the old receipts, which takes many commits. The record's version is first set to one that nobody has,
so a leader that dies half way leaves nothing that another would resume from. The deletions are fenced, which deleting a prefix is not.

Unknown fields are kept and not merely ignored, because an old coordinator rewrites the record of a new client's run. Settings
files and readers' requests are still checked strictly.

## What we ran

The runbook's order, on a local cluster with three workers and the real pipeline at 1e6 edges, with a reader all the while. The
new version was a copy of the package with another code version. Nodes were killed and started by hand, not by systemd.

- All eleven nodes in turn. The run under way was published before the workers' turn came.
- Coordinators and workers only, under a longer run. It had saved two of eight partitions when the last old worker went. It said
  what it was waiting for, started again, and was published with the digest of a calm run. The reader saw no error either time.

Not tried: two versions whose formats really differ, or two versions of Dask in one cluster.
