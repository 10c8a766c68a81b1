# jc8: small files shared one verdict

**Who found it.** An outside test of the clients.

**How it showed.** A shuffled file passed among sound ones, or took one with it.

**Cause.** All files of under 800 rows were pooled.

**Fix.** Only those that cannot be judged alone are.

**Cost.** None.

**Test.** `test_each_file_with_enough_rows_has_its_own_verdict`.
