# o6b: a disk that was swapped under a running store looked whole

**Who found it.** A tester who tried to break the fix of [o6](o6-a-replaced-store-looked-whole.md).

**How it showed.** A store's volume was swapped for an empty one while its node ran. `cluster status` had no warning, so the next was swapped too, over a slow link. A blob was left with no copy.

**The cause.** A store's mark changed only when its process started, and a repair that the spot check began showed nowhere.

**The fix.** The mark also has the device, inode and time of the disk's stamp, so it changes the moment that the disk does. Blobs can also go while the stamp stays, as with `rm -r store/*`.
So a leader that finds new damage to precious blobs withdraws all the marks until it has repaired it. That shows only once the leader has noticed, which takes a few seconds.

**The tests.** `test_status_is_not_clear_until_a_disk_that_was_swapped_under_a_store_has_its_copies`, `test_no_store_counts_as_whole_while_new_damage_is_repaired`.

**The cost.** The warning also shows for some seconds after the first write to a store, which costs one full check. During any repair of precious blobs it names every store.
What was damaged is audited once more after its repair.
