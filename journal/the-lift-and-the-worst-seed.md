# The lift's cost on Yelp's worst seed

**The question.** Lifting unsold products may cost the others 1% of their recall, and one seed of five loses 1.3%. Is that a bug?

We counted the users behind `benchmarks unsold`'s ratio.

| Seed | Share of the top 50 | Recall, over that without the lift | Hits | Users who lost; gained | Standard error |
|---|---|---|---|---|---|
| 1 | 0.87% | 1.0000 | 564 | 0; 0 | 0 |
| 2 | 0.98% | .9988 | 559 | 2; 1 | .0010 |
| 3 | 1.13% | .9870 | 522 | 5; 0 | .0066 |
| 4 | 1.05% | .9962 | 558 | 1; 0 | .0038 |
| 5 | 0.99% | .9997 | 609 | 1; 0 | .0003 |

The miss rests on five users, and is half a standard error. That seed's share is the highest, but near the 1% that is meant. We found no sign of a bug, and changed nothing. The miss stands.
