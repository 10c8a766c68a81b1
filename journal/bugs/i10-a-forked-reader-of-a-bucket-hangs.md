# i10: after a process had read a bucket, its forked children hung

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `graphquilt.open` in a `multiprocessing.Pool` gave neither an answer nor an error.

**Cause.** obstore starts its threads once in a process. A child has none of them, so neither requests nor timeouts run.

**Fix.** Such a child starts a fresh Python process, and has it make every call (`storage/relayed_store.py`). That serves homes, inputs and exports alike. Our own task processes are forked before any store is opened, so they use none.

**Test.** `test_a_child_of_a_process_that_has_read_a_bucket_reads_holds_and_exports`.

**Cost.** Each such child has one more process, and its bytes are copied once more. Its exports pass through a temporary file. A use by the user's own code is noticed too, by the library's threads as the process forks (`test_a_child_reads_a_bucket_after_only_the_users_own_code_has_used_the_library`).

**A child that is the first to import `graphquilt`** had nobody to notice the fork. It hung, and we saw its parent die of a segmentation fault. The import now asks the kernel whether this process
was forked without a new program. If so, and the library is already loaded, it uses the relay, perhaps needlessly. `test_a_child_reads_a_bucket_though_it_is_the_first_to_import_graphquilt` shows it.
