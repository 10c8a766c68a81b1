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

## A second reader: the comparison left out too much

That cost was a regression. We ran the same nights through 0.4 and the new check, with 20,000 rows a day and `holdout_share = 0.02`.

| The night | Its own recall | 0.4 | Common days and old nodes alone | Now |
|---|---|---|---|---|
| A 7-day window whose newest day has shuffled targets | .63 to .53 | Held | Published | Held |
| The same in a 3-day window | .60 to .38 | Held | Published | Held |
| A growing log that gains two such days | .63 to .48 | Held | Published | Held |
| A peak day leaves, and the newest day is shuffled | .68 to .54 | Held | Published | Held |
| 40,000 rows of noise join 140,000, with new sources | .63 to .49 | Held | Published | Held |
| ... with new targets | .63 to .44 | Held | Published | Held |
| A sound peak day enters | .63 to .69 | Published | Published | Published |
| A sound peak day leaves | .68 to .64 | Held | Published | Published |

Where every source is a session of that day, no edge had two old ends, so nothing was compared at all. The same went for two runs with under 100 edges on their common days.

Now an edge counts if either end is old, and a second comparison takes in the new days. Expired rows excuse only as much of its fall as the common days show.
We thought of weighing a new day as a usual one, so that a peak could never hold a night by entering. But a day of five times the rows, all noise, would then pass in a window of 30 days, and 0.4 held that.
The lake's peak day scores about as its other days do: .18 for views, against .22, in a 7-day window. The price is in [the limits](../docs/limits.md#scores).
