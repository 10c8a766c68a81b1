# hi1: a worker that had lost the bucket stopped all the others

**Who found it.** An outside record of clients on Dask.

**How it showed.** No task began for 70 s at a time.

**Cause.** Its store sent signs of life while its fetch hung, so tasks asked no other.

**Fix.** While a fetch is slow, the store asks the home for a blob that cannot exist. If that gets no answer in 2 s it refuses, and the task turns to another store or to the home. A limit on the fetch itself would have to grow with the blob, and so be useless for large ones.

**Cost.** One more request a second from each store process that is fetching slowly.

**Test.** `test_a_store_whose_bucket_is_silent_does_not_keep_a_task_waiting`, `test_a_store_may_take_long_over_a_blob_while_its_bucket_answers`.
