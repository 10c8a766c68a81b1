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
| **Still weaker, with no proof and no attempt** | P10 (five members), P17 (45 s for a blocked leader), P34 (slow downloads; tables cannot be cancelled), P37 (from 0.4.0), P84, P95, P97, P111, P123 |

## Contradictions

| Outcome | Numbers |
|---|---|
| The system keeps the stronger statement | 4, 5 |
| The unsafe advice is gone, or the missing steps are there | 1, 22 |
| The system keeps more, and the pages state the rest | 3, 7, 8, 9 |
| Only the pages changed, to say what the system does | 2, 6, 10, 13, 15, 18, 19, 20, 21 |
| **Unchanged** | 11, 12, 14, 16, 17 |
