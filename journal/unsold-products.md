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

## A refresh must try the lift too

At first a refresh kept the night's lifts untried. A tester gave a night one unsold product, a gift card that was like no other, so its lift was +.30.
A refresh then listed 160 ordinary new products, and they took **41%** of all the top 20 places. The next night's lift was -.05.

Counting the unsold nodes would not have done, since one odd node may be replaced by one ordinary node. So a refresh asks the judges as a night does.
Fitting every lift anew would change every unsold node's row in each `--changed-since`. So a lift stays while it gives from a quarter of the share to 2% of the places.
In the test's shop the share fell from 50% to between 0.3 and 1.7%, as a night's is. The cost is the judges' scan in each refresh of a graph that has unsold nodes, which was not timed.

## Exact lists

Five outside tests then got shares from 0.01% to 49%. In each, the judges' lists differed from the real ones, or a case was not tried at all.

| Option | Why not |
|---|---|
| Mend each estimate, such as a list's length | A degree says neither how many distinct targets a source has had, nor where they rank |
| Let readers give one place in a hundred to an unsold node | An export has only a bias, so it would no longer agree with `recommend` |
| **Make the judges' lists exactly, and let a case that is not fitted come last** | Chosen. The others were not built |

So judges are drawn when nodes are numbered, their holders hand over their edges, and they ask with their queries. What is left is the chance of the sample.

## What else the tester tried

Single queries and tables agreed with NumPy on the export, to 1e-6, after a continued night that added attributes, after a refresh, on a home of 0.4 and on 52 products.
`--reread` gave the same digests. So did a cluster, whose table had the same bytes. The server agreed with the reader across a rollback and a new stock list, and `compare` with pandas.

Three faults were in reading files:

- pandas writes `7.0` in a column that has a gap. In CSV that became another brand than `7`, so one gap renamed them all. In Parquet, long numbers got exponents.
- A stock list that was saved as one column of CSV with no header lost, in silence, every id that needed quotes. So did an id with a control character, as GS1 barcodes have.
- A row of a filter was dropped with no warning if a spreadsheet had made its integer `1.23457E+11`. Without `--all`, so was a malformed row of a stock list.
