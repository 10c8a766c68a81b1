# An incremental run left most changed nodes as they were

**Who found it.** The outside review of 3bd8dba.

**How it showed.** 346 of 500 shoppers who bought something new kept their vector bit for bit, and so did 74 of 500 whose purchases were all erased.

**Cause.** A change was judged by four bytes of MinHash and an eighth of the degree.

**Fix.** Each node also has a checksum: the 64-bit sum of the hashes of its edges, with their relations and exact weights. A node whose checksum differs is *touched*,
and is trained and published. The MinHash still decides whether it starts anew. Starting all touched nodes anew left the same trace of an erased edge
(a cosine of .35 against .36, and it comes through the node's neighbours), and would lose the space on a busy day. Full nights have the same bits as before.

**Test.** `test_exactly_the_nodes_whose_edges_differ_get_another_vector`, `test_a_node_that_loses_one_relation_shows_no_more_of_it_than_a_twin_that_never_had_it`,
and for the old format `test_after_a_night_without_checksums_every_node_is_trained_in_the_same_space`.

**Cost.** The `signatures` blob has a second section, of 8 bytes a node, and each key that a split sends has 8 more bytes. An incremental run after a run of version 0.3
is a full night, once. With `benchmarks nights --incremental` on yelp it trains .80 of the arcs where it trained .32, and its recall on the second night is .162 where it was .158.
