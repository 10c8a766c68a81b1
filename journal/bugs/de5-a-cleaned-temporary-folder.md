# de5 and re12: a cleaned temporary folder froze the server

**Who found it.** An outside review, and an outside test of the server.

**How it showed.** A minute after a rollback the server still answered from the run that was rolled back, and was ready.

**Cause.** Editions, the shared numbers and the metrics were files in a folder that was made once.

**Fix.** All three are in memory that has no name, whose descriptors the workers inherit or are sent.

**Cost.** None.

**Test.** `test_a_server_needs_nothing_in_the_temporary_folder`.
