# Two tests that had been weakened

**A ring that arrives whole** had been judged by the mean of four seeds, since on an incremental night one seed gave anywhere from .67 to .89. The system was at fault. A ring's new nodes
agree on a partition by copying the highest of their random draws, and two hops do not reach all of a ring, so about a sixth of it went elsewhere. The step `spread_draws` adds two hops, at the cost of two small steps.
Four seeds gave .70, .83, .70 and .86 before, and .96 to .98 after. The test now asks 0.9 of every seed, where it first asked 0.7 of one.

**A few purchases among many views** had its margin lowered from .05 to .03. Here the old test was wrong. A relation's share *s* counts as *s*^¾, which for 3 purchases among 12 views raises the log odds by ln(4) / 4.
The loss turns that into a difference of cosines by the temperature, which gives at most .049 at the warmest. Four seeds measured .043 to .051. The test keeps .03, and now also compares with views that are
literally 4^¼ times as heavy: purchases must count for at least as much, and for under .02 more. That holds the promised share from both sides, at any temperature.
