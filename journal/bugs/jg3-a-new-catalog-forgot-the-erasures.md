# jg3, jo11, lc5: a new or restored catalog forgot erasures in silence

**Who found it.** Outside tests of the guards and of the operator's tools.

**How it showed.** After `adopt`, the next night published an erased person. So did `restore` over a home that had lost its last commits, or had begun again, and neither said so.

**Cause.** Only the catalog had the list. `restore` took any catalog that it could replay for the whole original.

**Fix.** The stores have [the list](../the-erased-list-on-the-stores.md), and `erasures.gathered` adds what a catalog lacks of it, for `restore`, `cluster restore` and `adopt`.
A backup records its original's identity. `restore` is silent only over that very catalog, if it and its list are whole.

**Cost.** A second restore of one backup, and any restore of a backup by 0.6, tell the operator to repeat later erasures although none may be missing.

**Tests.** `test_a_restore_has_the_later_erasures_whatever_the_home_has_lost`, `test_another_homes_backup_brings_its_erasures_too` and `test_starting_over_takes_the_list_from_the_stores`.
