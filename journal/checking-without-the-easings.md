# Checking without the easings

**The problem.** An outside reading of the history up to 9a4aec29 found tests that had been loosened (K44, K49, K50), and three more were loosened on the way to 0.5.0. None of the stricter forms showed a bug in the product.

| What was loose | Now |
|---|---|
| A run that read its input again after a spoiled cache was not judged for repeated work | It gets one more pass, and only if `status` shows that it gave up its cache. Each pass is judged, and `redone` is never excused. Four forgeries show it |
| Cancels and late faults came after a count of tasks, which a night had outgrown | They wait for a step, up to `inspect`. The record notes where each landed, and the recorder stops if a run lacks such a step. `--stretch` is gone |
| `lost_answers` could wait for a packet of 3,000 bytes, which a rollback no longer sends | It always takes 2,000 |
| The test under multiplexers did not show that one ran | One must answer after the first fault has begun |
| An export in int8 could be a millionth off | Its integers and its scales must also be exact, and queries are compared too. The product of the two still need not have the plain export's bits, since that is rounded in another order |
| A refresh was tested with weights that differ by 10% | By 3%, the documented step. A change of 1% is unseen, and a new test shows that a fresh run gives the same bits for it too |
| A test slept until a file had aged | Both ages are tested, and may differ only in `known_files` |
| Any cached refresh counted as a small one | Its `publish` must write under half of a night's bytes. In a record they wrote about an eighth |
| Late requests were tested only on a log without the barrier | Every test runs with and without it, so the barrier's own objects are lost and come late too |
| Nothing showed that the move from 0.3 goes on after its paused writer dies | A real process is killed inside such a write. That the move waits until then is [the cost of kn28](bug-kn28-a-rollback-of-0.3-was-confirmed-and-lost.md) |
| The tests for r11, r13 and p2 had no real link | `test_commands_whose_answers_are_lost_on_a_real_link_take_effect_once` has a relay before each gateway, which closes or goes silent |
| The test for g20 had neither Ray nor a bucket | tests/engines/test_ray.py has one. It does not restart Ray |

The tests for x6 and x7 already ran real members. Three changes were read, and left:

- eb0b4d24 still compares the whole manifest, but for the name of one space, and audits every blob.
- 4d42bba9 adds an assertion, and keeps the old one behind the leader's pass that the design now needs.
- a92c2d42 accepts its second message only if the record has a rollback that explains it.

## Dask and Ray

[Their recorder](../tests/outside/scripts/guests/README.md) came from an outside test. Its rules had never been seen to fail, so a test now forges a real record for each.
It passed over any run that had no calm twin. That now breaks `enough evidence`.

At 7e0c7703, `--engine dask --seed 0 --minutes 10` broke no rule: 8 faults, 16 runs of which 14 were compared, and 6,445 reads, at a load of over 100 on 32 cores.
That record has no rollback and no promotion. On Ray, this copy was only tried through one drain, and was stopped before its end.
