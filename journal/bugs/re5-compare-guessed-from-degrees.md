# re5: `compare` guessed from degrees

**Who found it.** An outside test of the readers.

**How it showed.** A run of the last fortnight, without times, was scored at .9986 on edges that it had. Sound runs of edges within one type were refused.

**Cause.** It asked only whether a degree exceeded the count of earlier outgoing rows.

**Fix.** A run keeps a sum of the hashes of each node's edges, of which 24 bits ignore weights. The source's degrees say how many edges it had in each relation. For each time at which the run may have ended, we add up so many of the last earlier edges, and one sum must match. The runs that it continues are checked too.

Demanding equal degrees would have refused a sound short window, and accepted a shifted one by chance. Refusing every run without times would have broken sound comparisons.

A target of a type that one run lacks now counts as a miss, as the guide says.

**Cost.** A third pass over the edges. A run without times is refused if `--on` lacks some of a drawn source's edges.

**Test.** `test_a_short_span_without_times_is_refused_only_if_it_reaches_the_later_edges`, `test_earlier_edges_within_one_type_are_known_though_their_repeats_became_weights`, `test_a_run_has_seen_what_the_run_that_it_continues_had`, `test_a_target_of_a_type_that_one_run_lacks_is_a_miss`.
