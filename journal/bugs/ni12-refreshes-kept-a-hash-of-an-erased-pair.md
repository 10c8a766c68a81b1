# ni12: refreshes handed on a hash of an erased pair

**Found by** an outside test of the pipeline over many nights.

**How it showed.** Two refreshes after an erasure, the run's `signatures` still named the one product that each of 30 people had bought.

**Cause.** A node's baseline was its MinHash on the last full night, and each refresh copied it.

**Fix.** The next night needs to know only whether that differs from tonight's. One that differs is replaced by a constant, which agrees with no edges. A refresh does so to the baselines of earlier versions too.

**Test.** `test_refreshes_hand_on_the_same_baselines_whichever_pairs_were_erased`.

**Cost.** A node whose edges change and change back within a day starts anew that night.
