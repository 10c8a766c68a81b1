# What the fixes since 3bd8dba cost together

Each `bug-*.md` gives its own cost. This entry times them all at once, at a6eb8ad. Later commits were not timed.

A generated market of 20 M edges, in a folder home, on 8 cores of a quiet AMD EPYC. The two commits took turns, after one untimed round each.

    graphquilt synth g0 --edges 20e6 && graphquilt synth g1 --edges 20e6 --night 1
    taskset -c 0-7 graphquilt run g0 --home h && taskset -c 0-7 graphquilt run g1 --home h

| Seconds | 3bd8dba | a6eb8ad | Ratio of the medians |
|---|---|---|---|
| A fresh night | 17.0, 17.3, 19.1 | 22.7, 19.3, 18.8 | 1.12 |
| The next night | 18.2, 18.0, 18.3 | 19.3, 19.0, 18.5 | 1.04 |
| CPU, both together | 224, 223, 234 | 262, 241, 234 | 1.08 |

At df8fee8 the three ratios were 1.11, 1.04 and 1.07, at 86df85a 1.08, 1.15 and 1.07, and at 8dcb762 0.95, 1.09 and 0.98. The runs of 3bd8dba differ among themselves by as much, so the cost is somewhere between nothing and a seventh.

No cluster, bucket or larger graph was timed, and the estimator has not been fitted again. On a cluster of our own, each read of the catalog now asks two members
([x4](bug-x4-a-flipped-bit-in-one-member.md)), and each lasting commit waits for the witnesses ([x7](bug-x7-snapshot-of-a-stopped-machine.md)).

**The dearest fix is in search.** To find 96% of the exact top 20 in a large type, one query among 1.9 M targets now takes 157 ms of CPU where it took 11, and among 7.7 M, 411 where it took 12 ([c4](bug-c4-the-index-missed-scattered-answers.md)).
