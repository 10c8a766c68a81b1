# we2: a rehearsal forgot that it was one

**Who found it.** An outside test of [the fix of wb4](wb4-a-repeated-rehearsal-exported.md).

**How it showed.** A copy restored an older backup and then the newest, and exported the queued run to the original's place.

**Cause.** Only an export's record remembered a restore elsewhere, and the first backup had none that was open.

**Fix.** The key `restored-elsewhere` remembers it. A restore over another catalog, and the repeat of one that was killed after the members had entered its epoch, count as elsewhere too.
The members' addresses in the backup were not used: older backups lack them, and a copy in another network may have the same.

**Cost.** A cluster that was really moved leaves open exports to their clients after each later restore too.

**Test.** `test_a_rehearsal_is_known_whatever_it_restored_first`.
