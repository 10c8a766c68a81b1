# s8: one lost part stopped the repair of a stored graph

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Both copies of one part's list of files were lost. The other seven parts were then not repaired, and decayed.

**The cause.** All the lists were read in one call, and its error dropped the whole graph from the inventory. So the lost list was not counted in `graphquilt_blobs_lost` either.

**The fix.** Only the parts whose lists are lost are left out, and the lists themselves are always included. So is a snapshot's lost listing.

**The test.** `test_a_part_whose_list_is_lost_does_not_stop_the_repair_of_the_others`.

**The cost.** None.
