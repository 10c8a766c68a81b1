# i9: a run that had dropped all its edges was published

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Beside `nodes/`, edges in a stray file, in `edge/` or outside the window gave exit code 0 and vectors of noise.

**Cause.** Listed nodes counted as rows that are left, and `nodes/` alone as a graph.

**Fix.** Other data beside `nodes/` with no edges is refused, and so is a table that had edges and has none left. A graph of nodes alone stays legal. Two twins in finding files are mended too: hard links to one file, and a file that is replaced by one of the same size and time.

**Test.** `test_listed_nodes_do_not_hide_that_all_edges_were_dropped`, `test_two_hard_links_to_one_file_are_refused`, `test_a_file_that_is_replaced_by_one_of_the_same_size_and_time_is_noticed`.

**Cost.** A `chmod` of an input file during its snapshot counts as a change.
