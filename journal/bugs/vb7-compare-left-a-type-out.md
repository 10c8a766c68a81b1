# vb7: `compare` left out a type whose kind of id differed

**Who found it.** An outside test of the clients.

**How it showed.** A wrecked run seemed as good as a sound one.

**Cause.** Such types were dropped from the edges.

**Fix.** Edges of such a type are refused.

**Cost.** None.

**Test.** `test_edges_of_a_type_with_two_kinds_of_id_are_refused`.
