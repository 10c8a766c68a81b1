# h6: a night with bad input blocked the queue while a worker was cut off from the stores

**Found by** the tester who repeated the check of the promises, in the history of seed 2.

**How it showed.** Of three workers, two reported a null id, and the third could not reach the stores. The run waited for storage, and the runs behind it waited too, until the links were mended.

**Cause.** With fewer than four witnesses, every machine must have failed at a task before it is blamed. One that cannot read the input never does.

**Fix.** If most machines, and at least two, have found bad input, one that cannot reach storage is awaited for a minute only.
At first any error counted. A tester then had two workers without the home's mount end a sound run while the third waited for a full disk.

**Test.** `test_most_machines_may_blame_the_input_though_another_cannot_reach_storage`.

**Cost.** Two of three workers that both misread the input can fail a run if the third is cut off for a minute. After other errors the third is awaited as before. Of only two workers, one that is cut off is still awaited, since the other may be the sick one.
