# K25: an open reader went on giving erased nodes

**Who found it.** A reading of the project's own records.

**Cause.** It read the list only as it opened, and before an output.

**Fix.** The thread that keeps its hold reads the list's key every 30 s. After a restore it reads the new generation's.

**Cost.** Two reads of the catalog a minute, for each open reader.

**Test.** `test_a_reader_that_is_open_learns_of_an_erasure_by_itself`.
