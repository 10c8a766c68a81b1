# Settling the promises

**The problem.** [An outside reading](../tests/outside/PROMISES-2.md) of 9a4aec29 lists 28 promises that had weakened, and 22 places where the documents disagreed. The system should keep the stronger statement, unless that cannot be done.

## Weakenings

| Outcome | Promises |
|---|---|
| The system keeps the stronger one again | P4 and P144, P43, P76, P104, P133 |
| It keeps more, and the rest has [a checked proof](checking-the-limits.md), or [one about the checks](checking-the-limits-of-the-checks.md) | P59 and P72, P11 and P33, P48 and P49, P142 |
| It keeps more, and the rest is a known issue | P8 and P116 (k25), P51 (kn3, kn5, kn34), P52 (ue3), P147 (kn27) |
| Only Athena's case is left, which has a proof | P70 |
| Intended | P66 (`12.0` is 12), P50 and P80 (backfills), P108 (checkpoints in the bucket) |
| [Tried and undone](a-large-stock-goes-through-the-index.md) | P75 |
| **The promise stands, and the gap is a known issue.** There is no proof, and no fix was tried | P10 ([au1](bugs/au1-five-members-outlast-one-loss.md)), P17 ([au2](bugs/au2-a-blocked-leader-gets-45-seconds.md)), P34 ([au3](bugs/au3-a-slow-download-has-no-bound.md)), P37 ([au4](bugs/au4-no-rolling-upgrade-from-0.4.0.md)), P60 ([au10](bugs/au10-verify-passes-without-the-cache.md)), P84 ([au5](bugs/au5-a-driver-does-not-wait-for-its-scheduler.md)), P95 ([au6](bugs/au6-a-run-passes-an-older-one.md)), P97 ([au7](bugs/au7-a-wrong-frame-gets-no-second-try.md)), P111 ([au8](bugs/au8-plan-misses-a-measured-night.md)), P123 ([au9](bugs/au9-a-later-rollback-only-warns.md)) |

## Contradictions

| Outcome | Numbers |
|---|---|
| The system keeps the stronger statement | 4, 5 |
| The unsafe advice is gone, or the missing steps are there | 1, 22 |
| The system keeps more, and the pages state the rest | 3, 7, 8, 9 |
| Only the pages changed, to say what the system does | 2, 6, 10, 13, 15, 18, 19, 20 |
| The promise stands, and the gap is a known issue | 11 ([au3](bugs/au3-a-slow-download-has-no-bound.md)), 14 ([au10](bugs/au10-verify-passes-without-the-cache.md)), 16 ([au11](bugs/au11-a-slow-clock-holds-a-run.md)), 17 ([au2](bugs/au2-a-blocked-leader-gets-45-seconds.md)), 21 ([au12](bugs/au12-the-server-needs-no-token-on-loopback.md)) |
| Two promises excluded each other | 12. A backfill is promised to be exported and not to become current, and `--no-promote` to exit 0 with a held run, whose export must not be marked. The general rows now name both cases |
