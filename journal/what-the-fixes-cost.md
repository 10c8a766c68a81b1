# What the fixes since 3bd8dba cost together

Each `bug-*.md` gives its own cost. This entry times them all at once, at df8fee8. Later commits were not timed.

A generated market of 20 M edges, in a folder home, on 8 cores of a quiet AMD EPYC. The two commits took turns, after one untimed round each.

    graphquilt synth g0 --edges 20e6 && graphquilt synth g1 --edges 20e6 --night 1
    taskset -c 0-7 graphquilt run g0 --home h && taskset -c 0-7 graphquilt run g1 --home h

| Seconds | 3bd8dba | df8fee8 | Ratio of the medians |
|---|---|---|---|
| A fresh night | 19.4, 19.7, 19.8 | 22.1, 21.4, 21.9 | 1.11 |
| The next night | 20.7, 19.1, 19.9 | 20.7, 19.5, 21.2 | 1.04 |
| CPU, both together | 253, 242, 248 | 265, 253, 269 | 1.07 |

No cluster, bucket or larger graph was timed, and the estimator has not been fitted again. On a cluster of our own, each read of the catalog now asks two members
([x4](bug-x4-a-flipped-bit-in-one-member.md)), and each lasting commit waits for the witnesses ([x7](bug-x7-snapshot-of-a-stopped-machine.md)).
