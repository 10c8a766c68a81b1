# jn11: a slight change of a relation's factor moved every vector

**Who found it.** An outside test of continued nights.

**How it showed.** From 3.0 to 3.03, products kept a cosine of 0.59.

**Cause.** The factor and the setting `weights` were in the seed of every edge's hash, so every edge looked new.

**Fix.** The seed is always that of the defaults. Strain wakes the nodes for which a factor matters.

**Cost.** A home of 0.6 with other than the default weighing has one night on which every node counts as changed. It keeps the space. `upgrade/checksums.py` knows the seeds of its old runs.

**Test.** `test_a_weighing_that_changes_no_ratio_moves_nothing`.
