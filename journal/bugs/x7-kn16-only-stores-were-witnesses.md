# Three members had no witness, though the cluster had other machines (x7, kn16)

**Found by** a second reader of [the proofs](../what-a-resumed-member-can-do.md), which hold only for three machines in all.

**How it showed.** If three members held all the stores, a resumed one and one that lagged went on without a confirmed commit, and two waited after a power cut, beside any number of workers.

**The cause.** `Panel.of` took only stores, although every node records marks.

**The fix.** Three members with no store apart take up to three coordinators, or else workers. Workers come last because they are the likeliest to be switched off or emptied. No other layout changes.
Founding still waits for stores alone, so the members may be started first. `cluster status` now warns of three machines, as `cluster init` does.

**The cost.** In such a cluster each answer waits for witnesses. While a member is down or empty, the catalog waits unless one of the new witnesses answers, or two of three. So it waits if all workers are off.
Witnesses that lose their disks between the commit and the resumption expose nobody, as with stores.

**What stays open** is a cluster of three machines in all, for which both proofs hold.

**The tests** are in `tests/cluster/test_other_witnesses.py`. The fixtures of three machines used to name a fourth that never started. Its roles are now on the third.
