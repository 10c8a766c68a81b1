# ks17: one list can miss many of the best targets

**Found by** a comparison of today's promises with earlier ones, which saw that the floor of 96% (P76) was gone. It is what is left of [K17](k17-groups-of-centres-hid-the-best.md).

**How it shows.** These are shares of the exact top 20, for 300 to 500 queries each.

| Targets | Queries | Mean | Worst |
|---|---|---|---|
| 1 M sparse products | `recommend` | .997 | .85 |
| | `similar` | .992 | .65 |
| | Sums of two shoppers | .975 | .70 |
| 300,000 made vectors, in eight shapes | Like those, or sums of two, with and without biases | .981 to 1 | .60 |

So the floor held on average in every case, and is promised and tested again. It does not hold for each list.

**Cause.** A cell's centre only hints at its members. [The rules for stopping that we tried](k17-groups-of-centres-hid-the-best.md#looking-further) all leave a tail, since one of the best can lie in the least promising half.
Only reading every cell ends that, which `exact` does.

**Tests.** `test_the_index_finds_96_in_100_of_the_exact_top_20`, and `test_no_single_search_misses_over_a_tenth_of_the_best`, which is expected to fail.

**Fix.** [A search is now exact unless the caller says otherwise](../exact-unless-asked.md).
