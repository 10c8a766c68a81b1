# The baseline

Commit **a6b3292**, tagged `baseline`, is the first that runs every stage, gate included, on a cluster and meets the floors.

    python benchmarks/nightly.py --edges 20e6 --partitions 32 --workers 8 --stores 3

| community | department | link | fine_link | seam_link | seam_label |
|---|---|---|---|---|---|
| .892 | .935 | .689 | .582 | .402 | .937 |

On a busy 32-core Xeon, the run took 18.3 s and the export 2.9 s. All processes used 166 CPU seconds, starting and
stopping the cluster included. [Another page](against-baseline-and-peers.md) times later versions against it.
