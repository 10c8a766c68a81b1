# A late tidying failed the next export (wc11)

**Found by** an outside test of the fixes to exports and deadlines.

**How it showed.** An export was paused just after its mark, and its place was emptied and used again. It woke, and deleted the new export's hidden files, so that one failed.

**The cause.** It tidied away whatever it listed.

**The fix.** It deletes them only if `_SUCCESS` is there after the listing. That costs one request, if there are any.

**The test** is `test_a_writer_that_tidies_late_spares_the_next_exports_hidden_files`.
