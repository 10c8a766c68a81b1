# lb7: each step made the server look its whole stock up again, slowly

**Who found it.** An outside test of the limits of steps.

**How it showed.** With 240,000 of 4 M products in stock, a step of 100 rows cost the server 11 CPU seconds.

**Cause.** The overlay was asked for a few thousand keys at a time, in the order given, so each batch decoded much of every segment.

**Fix.** A large lookup sorts its keys by their hashes, and reads each bucket once. A small stock of a type that is not preloaded is still looked up anew for each step.

**Cost.** One sort.

**Test.** `test_a_large_lookup_reads_each_of_a_steps_buckets_about_once`.
