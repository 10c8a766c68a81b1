# x16: one request of a reader killed a store

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A list of 6 million zeros took more than 1.5 GB.

**Cause.** pydantic built an error for every bad item, after parsing them all.

**Fix.** Validation stops at the first bad item, and a read's listing may have 600,000 values, which are counted before it is parsed. An unforeseen error in a request ends only its connection.

**Test.** `test_a_long_listing_is_refused_without_an_error_for_each_item`.

**Cost.** Three scans of each listing, at the speed of memory.
