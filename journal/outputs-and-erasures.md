# Outputs and erasures

**An erasure during a write** (jo18). Failing the output would starve it where people are erased every few minutes. Patching its files was set aside: finding the rows takes a pass over all ids, a table's lists must be computed again, and the next erasure may come during the patch.
Only making one side wait gives a bound. So the first erasure wins, the output begins again, and later erasures wait for that try.

The client deletes the files, and not a task. A task that was paused or raced could delete the claim of the next try.

**An older output** (ju1). Withdrawing every output at each erasure would leave loaders with nothing until the next night. Withdrawing them when any later output lacks the node would let an analyst's export do the same.
A loader gets an erased node back only if it has loaded a later output. So outputs are compared within a name, and across names after a rollback or a restore. `keep` still counts the outdated ones, or daily erasures would stop all deletions.
