# jo12: a backup was judged before it was made

**Who found it.** An outside test of the operator's tools.

**How it showed.** It copied the input of a night that began just after its note, and was not listed.

**Cause.** The note described the home as it was before the copy.

**Fix.** The first note says the worst. Once the backup is sealed, it is judged by its own catalog and blobs.

**Cost.** A second commit, and one listing of the backup once anything is erased.

**Test.** `test_a_backup_is_judged_by_what_it_has_copied`.
