# jn9: a peak day left the window, and the space was lost

**Who found it.** An outside test of continued nights.

**How it showed.** The night started from nothing, with a cosine of 0.07, and was held.

**Cause.** Landmarks whose rows had expired lost their vectors. With none left to compare, the graph was taken for another, and the last rotation was given up too.

**Fix.** Expiry takes no vector away. A graph is the same if most nodes keep their vectors and some of their rows. A night that must train from nothing is turned onto the last, and drift decides.

**Cost.** See [the decision](../a-vector-moves-with-its-evidence.md).

**Test.** `test_a_peak_day_keeps_the_space`, `test_a_night_that_must_train_from_nothing_is_turned_onto_the_last`.
