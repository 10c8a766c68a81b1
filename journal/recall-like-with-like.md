# Comparing recall like with like

**Problem.** A night was held if its pooled recall fell by a tenth. But that mean also moves when the graph's mixture does. Yelp scores .419, and yelp with blogcatalog .315, though no yelp user is served worse.

| Option | Why not, or why |
|---|---|
| Compare each relation alone | Both graphs have a relation `friend`, and a new market may have the very same types. |
| Keep each test edge's answer, and compare pair by pair | It is a record of pairs, and a night whose pairs are all wrong has nothing in common to compare. |
| Score last night's vectors on tonight's edges | It doubles the exam, and wrong edges score low under both. |
| **Count hits by relation, by day, and by whether both ends were there last night** | The counts are a few kilobytes of facts, and the check is arithmetic on two records. |

Only the last was built. An edge belongs to the day of its first row, so a repeat does not move it to another. Each relation keeps its first and last 16 days apart, since windows differ between relations.

| The night after yelp, which pools to .419 | Pooled | Like with like | Held |
|---|---|---|---|
| With blogcatalog | .315 | .407 to .406 | No |
| ... as more users and friends | .307 | .407 to .391 | No |
| With blogcatalog, and 30% of yelp's rows shuffled | .263 | .396 to .305 | Yes |
| 30% shuffled | .320 | .396 to .309 | Yes |
| 50% shuffled | .278 | .392 to .267 | Yes |

On a 7-day window over `synth --lake` at 3 M edges, the common days went from .235 to .278 when the peak day entered, and from .205 to .231 when it left, with a third of the rows.
A sparser window may really recommend worse once it has lost so much, and that is no fault either. So a window that has moved on may also lose the share of its recall that it has lost of its rows.

**The cost.** Wrong ids in only the newest day no longer lower the compared recall, unless they spoil the vectors for the other days. The first night after an upgrade has no counts to compare with, and uses the pooled figures.
