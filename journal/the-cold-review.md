# The cold review

We asked an engineer who had never seen the project to read it, follow a night through the code, and say whether they would maintain it.
They read about nine tenths of the source at 2e5864a, and ran no tests.

**The verdict was "not as it is".** They would take it on six conditions, for one machine and for Dask or Ray with a bucket, and not at all if they had to own
the bare-machine mode alone. They would gladly own the plan, the dataflow, the method and the inputs, and found no way to publish a mixed or partial run.
The rest was "tidy line by line", with its invariants "in terse comments and in the order of statements". They have not seen the mends.

| Condition | What we did |
|---|---|
| 1. Mend six bugs | Done, [each with a test](six-bugs-from-a-cold-review.md) |
| 2. Delete the bare-machine mode, or at least let a company bring its own etcd | We keep the mode. Its catalog can now be [an etcd that someone else runs](your-own-etcd.md) |
| 3. Make the driver's state safe to change | Done, as below |
| 4. Do not hide the design in folders and a string | The saved step is declared. The nursery is still in `cluster/`, and the driver still reads the census by name |
| 5. Make the figures and the docs describe this code | The false statements are corrected, and the version is 0.3.0. The figures for large graphs are a matter for the entries that measure them |
| 6. One meaning for each word | Done for the four that they asked for, except where the word is stored |

## The driver's state

**The bookkeeper** read and shortened three of the schedule's lists from another thread, and promise 3 rested on its reading them in the opposite order to
that in which they were written. Now the loop's thread takes one immutable batch. A lock would also have closed the race, but every change to the schedule
would have had to remember it. Two things follow. A commit that meets an outage is repeated with the same batch, so the newer receipts come a quarter of a second
later. And the loop's thread decides what to free, so a deletion is tried only once, since its blobs may be needed again by a second try.
Other threads still read two things, each by one copy: the run's progress and the list of its stored blobs.

**An assignment** is new, under way, waiting, done or withdrawn, and one method makes each change and refuses the rest. Forgetting an attempt used to schedule a
retry, which its callers then undid. Now those that want a retry ask for one. The view of the machines is a class of its own.

To see that this changed nothing, we ran 500 simulations with up to 49 faults each on the old code and on the new. All 83,417 calls went to the same machines in
the same order. Against a stand-in engine with 600 machines, on a busy computer, a task cost 209 to 318 µs before and 220 to 318 µs after,
in six runs of each. The simulations do not use the bookkeeper, which has tests of its own.

**Publishing** built a dictionary, in which a misspelt field would have been stored. The ledger now has `publish`, `hold_back`, `stop`, `restart` and `reopen`, and
the fields that may change are a type. Records still accept unknown fields, because an older version must write a newer one's record back whole.
An export's record is still changed by a dictionary.

All this made the source larger, by about 1,350 syntax nodes.

## Words

| Word | Now means only | The other meanings became |
|---|---|---|
| Lost | A blob with no sound copy | A *dropped* call, and a machine that has *gone* |
| Kept | Stays with the published run | "Retained" is *protected*, which is kept or saved |
| Coordinator | The role on a cluster of our own | The *driver* |
| Embedded | On one machine, with no service | The class `Caller`, and the plan's `_Training` |

A run's history is stored, so its entries "worker lost" and "coordinator" keep their names, and so does the report that draws them. The glossary has the driver's words.
`Call`, `Request` and `Rows` each name one class. A dozen names are still used twice, and "held", "turn", "node", "bucket", "digest" and "seal" still have several meanings.

## What we declined

These are requirements of the design, and not ours to drop. The reviewer's account of their cost is fair.

- **The bare-machine mode.** The user that we build for has 600 ordinary machines, and the design promises that those are enough.
- **Our storage node.** It holds the two copies on bare machines, and the scratch on Dask and Ray. Its relays keep a night going over dead links.
- **Promise 3.** It protects one step, and "at most one receipt" would be simpler. But the promise is that a saved partition is never recomputed.

Of the lesser wishes, the code no longer branches on a message's first word or on part of a method's name, and the clever lines and terse comments that they named
are spelt out. We did not split `Blobs` into its three interfaces, make a table of which timeouts must exceed which, shorten the Dask adapter, or drop what reads the records of 0.2.

## A second reader

Another newcomer read most of the source after those mends, explained a night correctly, and checked the conditions. They found 3 and 6 met, 2 met at its minimum, and 1, 4 and 5 partly.
**Their verdict too was "not as it is".** For one machine, mending the three bugs would do.

| Condition | What we did |
|---|---|
| Mend three bugs: a hung scheduler stalled our cluster; one row dated far ahead ended the scoring of the newest edges for good; a refusal by the input's bucket passed for bad input | Mended, each with a test. After a wrong date, one more night still goes unscored |
| Measure this code at 40 B edges with faults, and at 4 B on Dask with a bucket. Refit `plan` | `plan` is refitted. Neither night has been run |
| Someone else must own `cluster/membership/` | That is a decision about staff. With a company's own etcd, none of it runs |
| Cap Dask's version | Declined. We run inside other people's Dask, and a cap would keep us out of it. `requirements/` pins the release that we test |

Both readers wish that we would stop adding: the method is under a tenth of the source. They also wish for the CA's key to stay off the workers, and for the gate
to say "not tested" where it now reports an error of 0 for want of anchors.
