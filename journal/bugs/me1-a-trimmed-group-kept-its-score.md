# me1: a group that lost members kept the whole group's figures

**Found by** a reading of the code of `groups`.

**How it showed.** Where two groups overlapped, the worse lost the shared members, and kept its `score`, `inside`, `outside` and cosines. Four loose accounts could so be listed with a ring's score. We showed that with given groups, and not on a trained graph.

**Cause.** Only the list of members was replaced.

**Fix.** The rest is measured as a group of its own, and is left out if it scores under `min_score`. The members that it lost do not count as its outsiders, or hardly any rest would have a gap.

**Cost.** One more search for each such group.

**Test.** `test_a_group_that_loses_members_has_the_figures_of_those_that_are_left`.
