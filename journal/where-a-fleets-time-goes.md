# Where a fleet's time goes

**The question.** With the same load on each machine, 6f955a3 took 106 s for a fresh night on 30 machines, and 273 s on 240, where tasks computed for 17% of the time.
The driver now sends shares, the catalog is polled less, and a continued night has fewer barriers. On one machine only sleeping tasks can imitate 240 workers,
so it cannot show what real exchanges among 240 stores cost. Is the ratio now near 1.3, and if not, where do the cores' seconds go?
Thirty machines of one core come first, and 240 only if those work.
