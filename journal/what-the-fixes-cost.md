# What the fixes since 3bd8dba cost together

Each `bug-*.md` gives its own cost. This entry times them all at once, at 86df85a. Later commits were not timed.

A generated market of 20 M edges, in a folder home, on 8 cores of a quiet AMD EPYC. The two commits took turns, after one untimed round each.

    graphquilt synth g0 --edges 20e6 && graphquilt synth g1 --edges 20e6 --night 1
    taskset -c 0-7 graphquilt run g0 --home h && taskset -c 0-7 graphquilt run g1 --home h

| Seconds | 3bd8dba | 86df85a | Ratio of the medians |
|---|---|---|---|
| A fresh night | 19.5, 18.1, 19.9 | 21.7, 21.1, 19.6 | 1.08 |
| The next night | 18.1, 18.4, 18.9 | 21.5, 20.8, 21.2 | 1.15 |
| CPU, both together | 241, 226, 245 | 264, 258, 253 | 1.07 |

At df8fee8 the three ratios were 1.11, 1.04 and 1.07.

No cluster, bucket or larger graph was timed, and the estimator has not been fitted again. On a cluster of our own, each read of the catalog now asks two members
([x4](bug-x4-a-flipped-bit-in-one-member.md)), and each lasting commit waits for the witnesses ([x7](bug-x7-snapshot-of-a-stopped-machine.md)).

**The dearest fix is in search.** To find 96% of the exact top 20 in a large type, one query among 1.9 M targets now takes 157 ms of CPU where it took 11, and among 7.7 M, 411 where it took 12 ([c4](bug-c4-the-index-missed-scattered-answers.md)).
