# g12: a copy of a home stalled the original on one Dask

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Both ran a night at once. The copy published, and the original waited for ever.

**Cause.** The plugin and the scratch folders were named after the catalog's identity alone, and a rival's plugin was replaced only once.

**Fix.** `Invitation.name` has a hash of the home's location too. A worker on which another driver's plugin starts is given ours again, as in g14.

**Test.** `test_a_copy_of_a_home_has_other_names_on_the_workers`.

**Cost.** The scratch that an older version left is not found, and is made again.
