# The tests after the new engine

One round replaced the engine, the way to export and the usual night, and over a hundred tests changed their names or went. A test may go only
with the mechanism that it tested. So someone who wrote none of the changes compared each with commit 2985486, and asked whether a promise that
still stands had lost its test.

## What went, and what took its place

| Tests of | In their place |
|---|---|
| Adoption, reading ahead, and the checker's rule for them | A change of leader costs time and never the answer. What has a receipt is not started again. |
| Queueing ahead, and the private protocol | `tests/engines`, on stock `dask scheduler` and `dask worker` |
| Requests that expire | Permits: a task that wakes late starts no saved partition |
| Giving way | Only that such a coordinator is named. An operator must now stop it. |
| The choice of a version in mid-run | The runbook's upgrade, whose tests are unchanged |
| Background puts | A put that fails is a failure of its task |
| Drafts, tickets and markers | An export replaces nothing, even if it is overtaken at any step. The checker has a new rule and a planted bug for it. |
| The formats of 0.1, USearch, and input that is now read | The fleet's index, and reading that input |
| Whose turn it is to be trained, two-bit vectors, and the bias's law | Every node is trained, and the bias is fitted |
| Avoiding a store that others wait for | A machine that keeps losing races is rested. **One whose tasks are quick and whose store is slow is no longer avoided.** |

The schedule's, the blame's and the repair's tests moved to `tests/driver` with the same assertions. Two policies for speed went with their tests: a
lone task with threads no longer has its cores reserved, and a wide fleet no longer prefers its quickest workers. The test of a ring's first night now
holds the mean of four seeds to 0.7, where it held one seed, since one seed gives anything from 0.67 to 0.89.

## What had to be restored

| The promise | What the restored test found |
|---|---|
| A replaced leader's calls are refused | **Wrong results.** A call that an old driver had queued ran under its successor's plugin, which took the answer for that of its own call with the same number. Calls now carry their driver's token. |
| A replaced leader does no harm | It put its plugin back once for each worker's greeting, which killed its successor's tasks, and could then delete their scratch. An engine now changes nothing once its term is over. |
| The last release's runs can be read and continued | **They could not.** Those tests went with 0.1, and then the manifest gained required fields. There is now a home of 0.2 among the fixtures. |
| A partition is not called saved while it may still start | It held |
| A fleet waits for a busy scheduler | It held |
| A driver that stood still blames nobody; few machines are avoided at once, and none if all are slow | It held |

The lesson is that the tests of a deleted mechanism also held promises that were not about it.

## What reading the engine found besides

- A worker without graphquilt died if it joined during a run, because Dask cannot unpickle our plugin there. It now stays, and is named.
- A greeting that came before Dask had taken our subscription was lost, and its worker was never used.
- A worker whose first try at loading the pipeline failed was out for as long as the driver led.
- A scheduler that hung was waited for in silence and for ever. The last worker, if paused, came back to life every few seconds.
- With 4,096 long tasks on 600 machines, each look for stragglers took 0.42 s of CPU, and now takes about 0.01.

Two things are left. A driver that is killed leaves its plugin and its scratch on the workers until the next command for that home, which is what lets
it resume. A worker that is paused when a run ends keeps that run's scratch until the next run, or until it closes.
