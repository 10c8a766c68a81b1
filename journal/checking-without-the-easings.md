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
| Nothing showed that the move from 0.3 goes on after its paused writer dies | A real process is killed inside such a write. That the move waits until then is [the cost of kn28](bugs/kn28-a-rollback-of-0.3-was-confirmed-and-lost.md) |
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

## A second reading, against 9a4aec29

A model that wrote none of these changes read them, and every changed or removed line under `tests/` since a16345f2.

| Change | Verdict |
|---|---|
| A refresh's share of the work, from .6 to .68 | **Looser, and the system fails the old limit:** ten nights give .662 to .666. That is [the cost of ni1](bugs/ni1-a-refresh-kept-erased-purchases.md), which stays. Without the bystanders' arcs they give .35 to .39, and a new test holds that to .6 |
| The export that overtakes another had a reader of its own | **Looser, and restored.** Threads may share a reader. The old cases pass, and so does the new one. That only the export's own thread counts steps loses none, since those exports have no other |
| A filter for unclosed TLS sockets | **Looser, and removed.** We showed that it hid a leak of our own. [f21](bugs/f21-a-socket-that-python-left-open.md) has another fix |
| K48: 2.5 GiB a core, from 2 | As at 9a4aec29, but **looser than before it, and the system fails the old limit.** That is back as [an expected failure](bugs/k48-the-full-size-needs-more-memory.md) |
| us8: the other command must now ask for the turn | Stricter. The turn must still be given up. It must also be kept from a mere name, and the engine must be closed. The test is newer than 9a4aec29 |
| A counted write of days 1 and 4 became one of days 5 and 6 | The old test was wrong: it excused the input of ya1. Days 1 and 4 must now be refused, and an expired day has its own test |
| The tables' fault tests wait for step 10 of 11, not 9 of 10 | As strict. It must still be `write_lists`, and the faults are the same |
| A late basket is now seen to come (kn34) | It asks less of a sound night, which has a wreck's rows. The old scene must now be held, and a window must settle it. The test is newer than 9a4aec29 |
| The expected failures of kn3, kn34, tb1 and uc7 have other scenes | Sound. Their old scenes are now ordinary tests |
| Restores of an earlier release's plain copy give `--is-whole` | As strict. The assertions are the same, and a new test wants a refusal without it |
| Clients of 0.2 and 0.3 may be refused in other words | As strict. Nothing may have been written, and 0.4 needs the old words |
| The fixtures of three machines no longer name a fourth that never starts | As strict for three machines: the witnesses, faults and assertions are the same. The old layout now waits if a member and that fourth are both down, which is a cost of the fix |
| A split of two against two must heal unaided | Stricter. The first answer must have the commit |
| The model counts a kept database as a copy | Three scenes lose their prompt stop, and both that lost a commit must still do so without the rule. But the model assumes that keeping works, so only `test_kept_database.py` shows that |
| Late damage strikes once, and not before each task of `publish` | The same fault: nothing mended the blob then, so each repeat zeroed zeros. A refresh must now also leave the first night sound |
| After a power cut, stores that only restarted must be written off too | The old test was wrong: it demanded the verdict of we1. The new one asserts the wait, and its end |
| k25's expected failure asks `highest_head` to choose between two tied sides | It shows the bug, but an unsafe guess would pass it too. A fix will need a test on real processes |

Ten names of tests had gone by d3031cf2.

| The test | Verdict |
|---|---|
| A search of a vast type gives up | It demanded the cut-off that caused part of K17. Its successor demands the right answer. Nothing now bounds a search's time, which is that fix's stated cost |
| Groups of centres lead to 95% | The groups are gone. The same 95% is asked of the search that is left, and every one of the best cells among 160,000 |
| The report owns up to a poor search | That search must now be exact. `test_wide_searches.py` compares the report of an inexact one with the truth, as closely |
| Three on parts that a manifest does not list | Renamed. The same scenes must be refused, where rows were dropped in silence |
| Two on a reader's and an upload's lapsed hold | Renamed, with the same assertions. They end both of a hold's leases |
| One member permits a partition | Stricter. It lost only the demand that no quorum be asked, which was kn14 |
| The old version keeps nobody out while it is paused in a write | A writer now waits, which is the cost of kn28. The old test let a confirmed write be lost |

## The recorder's check of `verify`

The recorder blamed `verify` for passing a run that had no copy on the corrupted store, which was that of a resting machine. So the test was wrong, and e6e832b5 changed it in two ways. A second reader judged them by reading.

- It skips the check if that store has stored nothing since the run was submitted. That stays. It also skips a refresh whose only copies there are shared ones, which the old check might have covered.
- It no longer corrupted a resting machine. That is undone, since it changed which faults a seed gives.

## Two easings that this list had missed

| The easing | What it hid | Now |
|---|---|---|
| 2053df3b removed the bound that a small refresh collects under 40% of the arcs | **The system failed it:** after [kn18](bugs/kn18-a-wrecked-refresh-passed.md), a refresh collected every arc | The scene is gone, since a step replaced the refresh (066a7379), and collects no arcs. Nothing tested that. `test_a_small_step_reads_none_of_the_nights_edges` counts the requests to a bucket, and allows none for the night's files or its cache, whether or not a day has expired. That is for rows with times: without them, a step [reads the night's files](../docs/following.md#which-rows-a-step-takes) |
| ab09a507 had `test_a_precious_blob_that_the_home_lacks_is_lost` repeat its deletion until it worked | A deletion does not wait for a store that is late, whose cached copy then stays until the next sweep | Since b85d1a8a it deletes once, and asserts that no copy is left. But it gives a late store 60 s, which is another easing. So `test_a_workers_copy_does_not_count_for_a_precious_blob_that_the_home_lacks` has the same assertions with the product's own timing. It removes the files itself, and first shows that a copy which a deletion missed is not counted |

## A test that could miss its scene

`test_an_empty_machine_does_not_vouch_for_a_snapshot[pause]` failed once on overloaded cores, and its message was lost. An outside tester then forced a failure in two ways: A or B hears C last, names it as its only listener, and rightly confirms nothing without it.
The test now sets its scene again until the snapshot names both listeners. Its assertions are the same, it still fails if an empty member vouches, and a second reader checked it.

**One failure is unexplained.** In 1 of 48 runs of the old form, at a load of about 400, a member's supervisor seems to have died with nothing in its log. Process IDs were wrapping every ten seconds, so another program may have killed by an old one.
Our source signals only its own children that it has not collected, and supervisors that it has just looked up.
