# zc8: a fence that named its own generation hung every command

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** 9a4aec29 takes the decoys for damage, and says to write a folder's name into a fence. After that, `runs` and `restore` did not end.

**Cause.** `lineage` followed the names with no check for a cycle.

**Fix.** It reports the fence, and says to delete it. The home then opens as before. The older release's advice cannot be changed.

**Cost.** None.

**Test.** `test_a_fence_that_names_its_own_generation_is_reported`.
