# jn6: the night that forgets was held for its longer exam

**Who found it.** An outside test of continued nights.

**How it showed.** Recall on the newest edges "fell" from .620 to .129 on a sound night.

**Cause.** That night was asked about twelve days, and the last about one.

**Fix.** Only as much of the exam as looks up to twice as far ahead is expected to score. To skip the comparison would have let a recall of zero pass.

**Cost.** The check is weaker after a gap of over two days. Each of those days is now judged by last night's vectors.

**Test.** `test_less_is_expected_of_an_exam_that_looks_further_ahead`.
