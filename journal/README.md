# Journal

Each entry records one decision: the problem, the options with their figures, the choice, and what failed. Entries stay as they were
written, so the older ones describe code that has since changed, in words that have since been replaced:

| An old entry says | The code now says |
|---|---|
| patch, guests | subgraph, its halo and anchors |
| rivals, strangers | local negatives, global negatives and global anchors |
| judges | held-out anchors |
| sketch | the frame's diffusion |
| leg, segment | the training between two checkpoints, which are gone |
| a step of training | epoch |
| brief night | incremental run |

## The method

| Entry | What it decides |
|---|---|
| [The contrastive trainer](the-contrastive-trainer.md) | Today's loss, negatives, stitch and weights |
| [A cheaper trainer](a-cheaper-trainer.md) | Its 8-bit state, its schedules, and two bits in the early stitches |
| [A run finds its temperature](a-run-finds-its-temperature.md) | Quality in a large catalogue, and what each tuned constant does |
| [Hubs first](hubs-first.md) | Batches of like degree, a room that grows with the temperature, and what lost |
| [A smaller trainer](a-smaller-trainer.md) | Why the halo, checkpoints and the random start went, and the blend stayed |
| [Measuring the contrastive trainer](measuring-the-contrastive-trainer.md) | Its scores from outside, with weights, and without each of its parts |
| [Measurements of version 0.2](measurements-of-version-0.2.md) | Weights, hubs, the cut, thirty nights, and scores by degree |
| [Publishing a bias and a degree](bias-and-degrees.md) | How popularity is put back, also inside a search |
| [The bias in a huge graph](the-bias-in-a-huge-graph.md) | Why recall fell at 4 B edges, and the law that shrank the bias |
| [Fitting the bias](fitting-the-bias.md) | A temperature that each run fits, in place of that law; the lift for best sellers; why results are not re-ranked |
| [Time as an input](time-as-an-input.md) | Recent popularity, new products, queries, and the score on the newest edges |
| [The real night](the-real-night.md) | Every run at a tenth of production's size, and at full size |
| [Every node, every night](every-node-every-night.md) | Where a continued night starts, erasing, and the incremental run |
| [A night that costs what has changed](the-brief-night.md) | The first form of the incremental run |
| [A run scores itself](a-run-scores-itself.md) | Holding out edges without a leak, night after night |
| [The cut](the-cut.md) | Label propagation with prices |
| [Dwarf partitions](dwarf-partitions.md) | Why the cut left some partitions nearly empty |
| [Small components](small-components.md) | Why isolated pairs and stars got unrelated vectors |
| [The gate](the-gate.md) | How a partition's alignment is tested |
| [The gate under the new trainer](the-gate-under-the-new-trainer.md) | Its blind spots, and a partition's memory |
| [The gate, on what is published](the-gate-on-what-is-published.md) | Its margins today, the partitions of best sellers, and the check after the stitch |
| [Frame start or random start](frame-start-or-random-start.md) | Where a partition's vectors begin |
| [Night after night](night-after-night.md) | Staying in one space |
| [Thirty drifting nights](thirty-drifting-nights.md) | How a continued night keeps up with a fresh one |
| [Fraud rings](fraud-rings.md) | Finding a ring, even on the night when it arrives |
| [The baseline](baseline.md), [the trainer](the-trainer.md) | The first design, and the trainer that has since been replaced |

## Speed and size

| Entry | What it decides |
|---|---|
| [Against the baseline and the peers](against-baseline-and-peers.md) | Time and quality beside our older versions, PyTorch-BigGraph, Cleora and ALS |
| [Moving data between tasks](exchanges.md) | Shuffles and gathers |
| [A cheaper cut](a-cheaper-cut.md) | Exchanging bare labels, prices without a barrier, and the gate at 8,192 partitions |
| [How bytes move between workers and storage nodes](storage-transport.md) | The storage protocol, and HTTP libraries against our own code |
| [Scratch on the workers](scratch-on-the-workers.md) | One copy against two, local reads, and the cost of a part |
| [Many small machines](many-small-machines.md) | A storm of second requests, why tasks still talk to every store, and the bytes around a row |
| [Puts in the background](puts-in-the-background.md) | A task worked on while its blobs were sent. Since removed |
| [A bucket as the home](a-bucket-as-the-home.md) | A catalog on conditional writes, the workers' cache, rosters, and the count of requests |
| [From 36 machines to 1,000](scaling.md) | What stops scaling |
| [Keeping the links and the cores busy](links-and-cores.md) | Slow links, more slots, two-bit gathers, and 600 machines of one core |
| [Where the cores go](where-the-cores-go.md) | A trace of a run on real machines, the allocator, and the number of slots |
| [A run with little memory](little-memory.md) | What read the disk many times over; gathering against handing out; 1.5 B edges on one machine |
| [A watchdog that held the lock](a-watchdog-that-held-the-lock.md) | Why half of 32 cores were idle |
| [Indexing within the cache](indexing-within-the-cache.md) | The speed and the bytes of the steps that every night runs, and the number of shards |
| [Production's size](production-size.md) | The projection, and the pieces that were measured at full size |
| [The estimate](the-estimate.md) | How `plan` prices a night, and its predictions beside the measured runs |
| [The frame in pieces](the-frame-in-pieces.md) | How the frame and the cut's seeds are spread over the fleet |
| [A better cut](a-better-cut.md) | Why the two sides of a market went to different partitions, and which steps of the frame earn their place |
| [Starting a run again under another plan](replanning.md) | What happens when the layout does not suit the graph |

## Faults

| Entry | What it decides |
|---|---|
| [One driver on a stock engine](a-stock-engine.md) | Dask, Ray or a local pool in place of our own engine. It replaces the engine of the two entries below |
| [Coordination](coordination.md) | Leases, fences and receipts |
| [The coordinator at full size](the-coordinator-at-full-size.md) | Adopting tasks, and the cost of each task. It replaces the Dask tasks and the takeover of the entry above |
| [The supervisor and the local cluster](supervisor.md) | A node's processes |
| [Bringing an etcd member back](etcd-membership.md) | Old and empty catalog disks |
| [Your own etcd](your-own-etcd.md) | A cluster that runs no member of its own |
| [Whose store, whose catalog, whose disk](identity.md) | Blank, foreign and restored state |
| [The catalog without a leader](catalog-without-a-leader.md) | An outage on real machines, and its likely cause |
| [Telling a paused storage node from a busy one](storage-failover.md) | When a reader turns to the other copy |
| [Slow machines and dead links](slow-machines-and-dead-links.md) | When the whole cluster avoids a machine, and when a task uses a relay |
| [Sick machines, hung tasks and wrong clocks](blame-hangs-and-clocks.md) | Who is blamed for a failure |
| [One faulty machine among hundreds](one-faulty-machine.md) | Keeping one worker or leader from failing a run |
| [Upgrading one machine at a time](upgrades.md) | Mixed versions. Its restart has since become a [replan](replanning.md) |
| [The checker](the-checker.md), [checking mishaps](checking-mishaps.md), [checking the run as production has it](checking-the-nightly-run.md), [checking every way to run](checking-every-mode.md) | Recording what clients see, and holding it against the promises |
| [Bugs found by fault tests](bugs-found-by-fault-tests.md), [faults on real machines](faults-on-real-machines.md) | What those tests found |

## Input, publishing and reading

| Entry | What it decides |
|---|---|
| [Fixing the input](input-snapshots.md) | Snapshots |
| [Refusing input that would be misread](refusing-doubtful-input.md) | Table formats, stray files and doubtful columns |
| [Tables as they are](tables-as-they-are.md) | Described tables, Delta and Iceberg, windows and bad rows; why not `pyarrow.dataset` |
| [Which run becomes current](which-run-becomes-current.md), [holes in the order of runs](holes-in-the-order.md) | Holds, rollbacks and late nights |
| [Holding wrecked nights](holding-wrecked-nights.md) | Broken joins, permuted ids and repeated rows; the night after; what a failed run keeps |
| [Export](export.md), [two exports to one place](two-exports-to-one-place.md) | The files, and when they are complete |
| [The fleet exports](the-fleet-exports.md) | Export as a job beside the run. It replaces the layout and the markers of the two entries above |
| [An export replaces nothing](an-export-replaces-nothing.md) | One claim and repeatable writes, in place of the drafts of the entry above; loading an export in other tools |
| [Lookups, search and new nodes](lookups-and-search.md) | A paused storage node, and the index that readers once built |
| [The search index](the-search-index.md) | Cells that the fleet builds, their recall on real graphs, and what they cost |
| [The first minutes](the-first-minutes.md) | Compiling on several cores, and the defaults of `embed` |
| [Credentials that cannot write](reader-credentials.md) | What a reader may do |

## The code and its tools

| Entry | What it decides |
|---|---|
| [Kernels that cannot go stale](kernels-that-cannot-go-stale.md) | What the cache of machine code is keyed on |
| [Plainer kernels and readers](plainer-kernels-and-readers.md) | What was taken out, what a library could not replace, and the folders `published` and `tools` |
| [The run as a typed dataflow](the-typed-dataflow.md) | How steps are declared |
| [A plainer driver](a-plainer-driver.md) | Tasks that are assigned and withdrawn; what went and what stays; clearing up after a killed driver |
| [The cold review](the-cold-review.md) | A stranger's verdict and six conditions; the driver's state and words; what we declined |
| [The tests after the new engine](tests-after-the-new-engine.md) | Which tests went, what took their place, and what the restored ones found |
| [A reference, and tests that notice](tests-that-notice.md) | The method in plain NumPy beside the pipeline; mutations; the quick tests |
| [Plainer storage, runs and nodes](plainer-storage-and-runs.md) | What could be deleted there, and why the rest stays |
| [Deploying](deploying.md) | The image, the examples and the alerts; the oldest Dask and Ray |
| [Docs that run](docs-that-run.md) | The guides and what they found; the site; a report without matplotlib |
| [One entry point for the benchmarks](one-entry-for-benchmarks.md) | Which were kept, and where the others are |
| [A generator that holds no nodes](synthetic-graph.md), [a market that drifts](a-market-that-drifts.md) | `graphquilt synth` |
| [Six bugs from a cold review](six-bugs-from-a-cold-review.md) | Their causes, and where we departed from its advice |
