# A smaller trainer

**The problem.** The trainer had settings and mechanisms whose gain no entry showed. We measured each, or looked for its figures, and removed those that had none.
They are all still in commit ba8e49e. Figures are single runs, by the method of [hubs first](hubs-first.md).

| Recall or score | Gowalla-val | ×14 | ×50 | Words | Market `link`, `fine_link` | Yelp `link` | Blogcatalog `link` |
|---|---|---|---|---|---|---|---|
| As it was | .1992 | .1984 | .1893 | .409 | .7105, .5962 | .2236 | .1449 |
| ... with another seed | .2007 | .2001 | | | | .2215 | .1448 |
| No halo | .1991 | .1985 | .1899 | .408 | .7114, .5957 | .2221 | .1455 |
| No blend before the stitch | .1992 | .1987 | .1917 | **.405** | .7105, .5949 | .2223 | .1442 |

- **The halo went.** Partitions still overlap in their anchors. The market's worst alignment error rose from .17 to .25, against a threshold of .85.
- **The blend stays.** We expected to remove it, but words lost .004 without it, and a smaller graph of words later lost .008.
- **The random start went.** It scored lower, and took three times the training. It also showed that the rotation works. A test now turns every
  partition its own way after training, and requires that only the rotation brings them back.
- **`stitches` went,** and with it the output that published a partition without a stitch. Fewer than four rounds lose recall, and more are another design.
- **Checkpoints went.** The largest partition that the layout makes has 10.5 M arcs, so its first attempt never reached the 400 M pairs of a checkpoint.
  No fault test ever made one. The stitch, which takes longer, had none either. A partition's three attempts are now one task, so the driver needs no segments.
  The price is paid only by someone who forces a huge graph into a few partitions: a crash then undoes a whole task.

An incremental run now shares the attempts, the facts, the anchors' record and the placing of new nodes with the full night.

**Old settings.** A run's record keeps fields that it does not know, so old records still parse. In `graphquilt.toml` the retired names are ignored, and
not refused, since an upgrade should stop no night. That also ends the conflict between a bound for new requests and the values in old records.
