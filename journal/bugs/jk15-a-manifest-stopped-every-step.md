# jk15: a manifest stopped every step

**Who found it.** An outside test of the connectors.

**How it showed.** `follow` called a lake with `_metadata`, or with an empty part under `_SUCCESS`, unfinished.

**Cause.** A partial listing missed the files of folders that it had not entered, and a bucket's empty objects.

**Fix.** It knows which folders it has skipped, and lists the same files as a whole one in the others.

**Cost.** None. It no longer asks for each top file again.

**Test.** `test_a_partial_listing_judges_as_the_whole_one_does`.
