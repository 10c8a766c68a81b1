# c26: chunks of categories were refused

**Found by** a tester of the clients and connectors.

**How it showed.** A Parquet file was written a chunk at a time from pandas categories. It was refused with exit code 2: its dictionaries could not be combined. So was such a table in memory.

**Cause.** Each chunk had codes of 8 bits, and together they had more ids than those hold.

**Fix.** The codes are then widened.

**Test.** `test_chunks_of_categories_may_together_have_more_ids_than_their_codes_hold`.

**Cost.** None.
