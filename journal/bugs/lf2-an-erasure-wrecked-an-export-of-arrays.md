# lf2: an erasure wrecked an export of arrays

**Who found it.** An outside test of that day's fixes.

**How it showed.** It exited 2, and left its arrays with no claim.

**Cause.** The fix of jo18 deleted only the arrays of the types that the claim named, and it named none.

**Fix.** A claim with no types has the arrays of all.

**Cost.** None.

**Test.** `test_arrays_of_all_types_are_written_again`.
