# lb6: part of a large shuffled file passed if it was sorted by target

**Who found it.** An outside test of the limits of steps.

**How it showed.** 575,712 of its 3 M rows were published.

**Cause.** In one part, a few targets looked like a surge, which is excused.

**Fix.** A file of several parts is first checked by an even sample of all of it.

**Cost.** Up to 200,000 more lookups for such a file.

**Test.** `test_a_large_file_that_is_sorted_by_target_gets_one_verdict`.
