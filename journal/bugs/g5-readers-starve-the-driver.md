# g5: readers that opened and closed in a loop starved the driver

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Beside four readers 5 ms from the bucket, a driver at 40 ms won 2 commits and lost 669.

**Cause.** That of [g4](g4-a-distant-writer-never-wins.md).

**Fix.** The same queue. The driver then won 61 and lost 20, and published within its deadline of 60 s.

**Test.** That of g4.

**Cost.** Opening a run waits while the driver commits. Holds are still commits, so busy readers still slow a night down.
