# kn1: an appended part was left out in silence

**Who found it.** A reading of the project's own records, then shown on real processes.

**How it showed.** A part was added to a Redshift unload, and the folder was copied. 2,000 shoppers had no vector.

**Cause.** A numbered part that the manifest lacked was taken for stale if it was no newer than the manifest. A copy makes any part so.

**Fix.** A file that a manifest does not list always refuses the folder. The message gives the remedy for each reading.

**Cost.** An overwrite in fewer parts must remove the old ones, as Redshift's `CLEANPATH` does.

**Test.** `test_a_copy_makes_an_appended_part_the_same_as_one_that_was_left_so_both_are_refused`.
