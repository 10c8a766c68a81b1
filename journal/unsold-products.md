# Unsold products

With only their categories, 500 of Yelp's businesses got none of 125,000 places. Their bias was -.11, a user's fiftieth score .74, and their best cosines about .3.
Giving them the bias of a business with 30 reviews would add .48, which happened to give them 3% of the places. But places doubled with every .05, so no constant could suit two graphs.
We fit the lift to a share of the places instead.

| Ranking among the unsold, in a prototype | Recall@20 among them | Their Recall@50 in whole lists, at 1% of the places |
|---|---|---|
| Cosine | .101 | .0034 |
| **Cosine and the base bias, as for any node** | .109 | .0080 |
| Cosine less its mean over users | .100 | .0030 |
| ... less its 99th percentile, so that all get equal places | .088 | .0033 |
| Cosine and the categories' popularity | .109 | .0042 |
| The mean vector of the businesses in its categories | .115 | .0035 |

With the second, 0.9% of the places cost the others 0.3% of their recall, and 1.7% cost 1.1%. So the share is 1%.

## Where it is fitted

The lift depends on the temperature and the half-life, which are known only just before publishing. Fitting it before that would add two barriers to every night.
Fitting it in each partition would flood the lists from whichever partition had the fewest sources. We built neither. Each partition tries the judges while it publishes,
the manifest's task merges their scores, and readers add the lift. Unsold nodes have their own cells, so that the index's bounds can be raised too.

Our first version only ever raised the bias. Its own test then found that in aisles with one taste, unsold products took 57% of the places with no lift at all,
since they lie at the aisle's centre. So the lift may be negative.

The judges use their vectors, and not their queries. On a market with times, the unsold got 0.8% of the top 20 and 1.9% of the top 50.
A new product loses its lift at its first sale, and is then rarely shown until it has more. Letting the lift fade was not tried.

With up to 2,048 judges, publishing a lake of 10 M rows took 11.7 CPU seconds, and without any 6.3. So a type of over 32,000 nodes has 256, and then it took 7.8.
