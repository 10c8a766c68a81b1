# Journal

Each entry records one decision: the problem, the options with their figures, the choice, and what failed.

## Twenty decisions that still hold

Read these to learn why graphquilt is as it is today.

| | Decision | Why |
|---|---|---|
| 1 | [Train with a softmax over many negatives, and again across partitions](the-contrastive-trainer.md) | The first trainer, which only averaged across partitions, lost to plain ALS |
| 2 | [Each run finds its own temperature](a-run-finds-its-temperature.md) | At a fixed one, every market of a large catalogue shrinks to a speck |
| 3 | [The gate also judges what is published](the-gate-on-what-is-published.md) | A partition that was spoiled after its test used to be published |
| 4 | [A night reads only the new files](the-cache.md) | About 97% of a lake is last night's |
| 5 | [The partitions stay from night to night](the-cut-stays.md) | A new cut sends every edge twice, and lets no machine keep anything |
| 6 | [Train hardest where the graph changed](training-where-the-graph-changed.md) | Training every node alike took over half of a night, and most of it was thrown away |
| 7 | [Vectors are published where they were trained](publishing-from-the-partitions.md) | Moving them to the shards and back cost a quarter of a night |
| 8 | [Between nights, a spring moves only the touched nodes](a-spring-between-nights.md) | Training for one new hour cost most of a night, and grew with the graph |
| 9 | [To erase a trace, train from nothing](a-night-that-forgets.md) | No cheaper design kept the rest of the graph from handing it back |
| 10 | [A hash decides which pairs are never trained on](reserved-pairs.md) | A run can then score itself with no record of pairs |
| 11 | [The checks count every day's rows, and guess nothing](counting-dated-rows.md) | Every guess from a sample had a counter-example |
| 12 | [A run is a typed plan of pure steps](the-typed-dataflow.md) | Two swapped columns used to pass every check |
| 13 | [Stock Dask or Ray runs the tasks](a-stock-engine.md) | No company would deploy an engine of ours, and it was hardly faster |
| 14 | [A bucket can be the home, but scratch stays on the workers](a-bucket-as-the-home.md) | Companies have buckets, and scratch would take hundreds of millions of requests |
| 15 | [A machine's share of the work follows its speed](shares-follow-speed.md) | One slow link among eight made a night ten times as long |
| 16 | [The catalog has four members, and believes no single one](a-quorum-of-marks.md) | With three, a machine that is resumed from a snapshot can lose a commit |
| 17 | [Saved data has three copies, and nothing waits for the third](three-copies.md) | Two disks can fail sooner than any repair |
| 18 | [A search is exact unless the caller says otherwise](exact-unless-asked.md) | An approximate list could lack 40% of the best, and nothing said so |
| 19 | [The catalog says which outputs to load](outputs-that-the-catalog-vouches-for.md) | A `_SUCCESS` file cannot know of a rollback |
| 20 | [One upgrade mends old records, and shuts old releases out](one-upgrade.md) | Patches in each place where an old record showed kept missing some |

Where things stand: [what a night costs](what-the-new-night-costs.md), [where a fleet's time goes](a-night-on-200-machines.md) and [where the source's lines are](where-the-lines-are.md). The bugs have [an index of their own](bugs/README.md).

## The decisions of 0.7

| Entry | What it decides |
|---|---|
| [A gateway that says later](a-gateway-that-says-later.md), [six hundred nodes](six-hundred-nodes.md) | How the catalog bears a crowd, and what real machines showed |
| [What is kept](what-is-kept.md), [there, away or gone](there-away-or-gone.md) | One table of the kinds of blob, and one meaning of "lost" |
| [Owners of outputs](owners-of-outputs.md), [timers without a wall clock](timers-without-a-wall-clock.md) | Who may delete, and when |
| [Outputs and erasures](outputs-and-erasures.md), [places that hold ids](places-that-hold-ids.md) | What the home offers after an erasure, and when that is finished |
| [The erased list lies on the stores](the-erased-list-on-the-stores.md) | Its segments, and carrying it over |
| [A vector moves with its evidence](a-vector-moves-with-its-evidence.md), [a bias bounded by degrees](a-bias-bounded-by-degrees.md) | Where a changed node starts, and why best sellers fill no list |
| [A verdict for each day](a-verdict-for-each-day.md) | What the checks compare a new day with |
| [A column has its table's type](a-column-has-its-tables-type.md), [a file excuses its rows once](a-file-excuses-its-rows-once.md) | What a condition and a step read |
| [A night on 200 machines](a-night-on-200-machines.md) | What the work on speed gained, where the time goes now, and what stands in the way |
| [Fewer waits before `collect`](fewer-waits-before-collect.md), [rereading what an erasure touches](rereading-what-an-erasure-touches.md) | What the index keeps, and what it reads again |
| [Fewer reads in the middle of a night](fewer-reads-in-the-middle-of-a-night.md), [one gather a night](one-gather-a-night.md) | What travels with a node, and when the halo is fetched |
| [Publishing beside the score](publishing-beside-the-score.md) | What need not wait for the ranking |
| [Fewer stores for a read](fewer-stores-for-a-read.md), [puts in the background](puts-in-the-background.md) | What a request costs |
| [Where the tails came from](where-the-tails-came-from.md) | Which tasks are raced, moved and run first |
| [A second reading of 0.7](a-second-reading-of-0-7.md) | Its wrecks, limits and changed tests, by someone who wrote none of them |
| [What 0.7 leaves open](what-0.7-leaves-open.md) | The bugs that stay, what was not shown, and what the fixes cost |
| [The targets that 0.6 missed](the-targets-that-0.6-missed.md) | Where the work on speed starts |

## Reading older entries

The tables below list every entry. Entries stay as they were written, so the older ones describe code that has since changed, in words that have since been replaced:

| An old entry says | The code now says |
|---|---|
| patch, guests | subgraph, its halo and anchors |
| rivals, strangers | local negatives, global negatives and global anchors |
| judges | held-out anchors |
| sketch | the frame's diffusion |
| leg, segment | the training between two checkpoints, which are gone |
| a step of training | epoch |
| brief night, incremental run, refresh | these are gone, and steps between nights took their place |

## The method

| Entry | What it decides |
|---|---|
| [The contrastive trainer](the-contrastive-trainer.md) | Today's loss, negatives, stitch and weights |
| [A night that forgets](a-night-that-forgets.md) | How erasure is told from expiry, and when a night trains from nothing |
| [A gate on every node](a-gate-on-every-node.md) | The smallest damage that the last round catches, and how near sound graphs come to it |
| [A cheaper trainer](a-cheaper-trainer.md) | Its 8-bit state, its schedules, and two bits in the early stitches |
| [Resampled negatives](resampled-negatives.md) | Why only some negatives push, why a cold run keeps more, and the pull in bytes |
| [Larger tasks](larger-tasks.md) | Why a graph of 300 M rows has 128 partitions, and not 512 |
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
| [Rounds that hold only the change](rounds-that-hold-only-the-change.md) | Why the stitch cost 2.5 µs at 100 M rows, early rounds on a tenth of the halo, and a memory that is written once |
| [Training where the graph changed](training-where-the-graph-changed.md) | Awake and quiet nodes, strain, shown rows, and why steadying went |
| [Fraud rings](fraud-rings.md) | Finding a ring, even on the night when it arrives |
| [The baseline](baseline.md), [the trainer](the-trainer.md) | The first design, and the trainer that has since been replaced |
| [A gate that chooses its evidence](a-gate-that-chooses-its-evidence.md) | Seeing damaged anchors however few or alike the landmarks are |
| [A quiet node stays](a-quiet-node-stays.md) | Why vectors wandered, and when an unchanged node may move |
| [Last night is the frame](last-night-is-the-frame.md) | A continued night without links, and middle rounds that gather only what changed |
| [A refresh is a night](a-refresh-is-a-night.md) | One path for both, and how a refresh finds takeovers |
| [The overlay](the-overlay.md) | How steps are stored, merged, named and read with their night |
| [A spring between nights](a-spring-between-nights.md) | Steps in place of refreshes: the method, which rows are new, the ranking check, and the follower's cost |
| [From a lake to a page](from-a-lake-to-a-page.md) | Conditions in SQL, the outputs of every night, and how an erasure is finished and proved |
| [What an erasure excuses and leaves](what-an-erasure-excuses.md) | Counting erased rows for the checks, and noting each place before ids are written there |
| [A page from memory](a-page-from-memory.md) | A server that reads nothing for a request, what a shopper has just done, and hiding erased nodes |
| [A week from the docs](a-week-from-the-docs.md) | Nights, steps, rollbacks, restores and erasures together, tested from outside: the glue, and six faults |
| [What the fixes cost](what-the-fixes-cost.md) | Scores, time and CPU time before and after those changes |
| [Sparse orders](sparse-orders.md) | A warmer softmax for sparse graphs, the half-life by likelihood, and the forecasts' margin |
| [Rarity](rarity.md) | A try at the market's communities that lost elsewhere; accounts that are taken over |
| [Trusting popular neighbours](trusting-popular-neighbours.md) | How a run finds whether its best sellers tell of their buyers |
| [Reserved pairs](reserved-pairs.md) | A score that needs no record of pairs |

## Speed and size

| Entry | What it decides |
|---|---|
| [Against the baseline and the peers](against-baseline-and-peers.md) | Time and quality beside our older versions, PyTorch-BigGraph, Cleora and ALS |
| [Figures of earlier versions](figures-of-earlier-versions.md) | What the docs of 0.5.1 gave for searches, tables, one large machine, real logs, fraud and spot machines |
| [Publishing in one pass](publishing-in-one-pass.md) | Both exams at once, judges that share products, and queries from the halo |
| [Moving data between tasks](exchanges.md) | Shuffles and gathers |
| [A cheaper cut](a-cheaper-cut.md) | Exchanging bare labels, prices without a barrier, and the gate at 8,192 partitions |
| [The cut stays](the-cut-stays.md) | One vote a night, how fast it mends a cut, and when the graph is cut anew |
| [Keeping the arcs](keeping-the-arcs.md) | Holders, giants, tags in place of negative rows, and what a patch costs |
| [Patching the partitions](patching-the-partitions.md) | A lasting order in place of lasting numbers, fewer exchanges, the kept halo, and what is left |
| [What the shards must still do](what-the-shards-must-still-do.md) | Why the survey and the stamps still cover the whole graph, and what cheaper keys gained |
| [Reading the kept arcs once](reading-the-kept-arcs-once.md) | Fewer steps and second copies before training, and why the cut does not lag |
| [What the new night costs](what-the-new-night-costs.md) | CPU time, bytes and slow links beside e68a9a18, and the targets that were missed |
| [Quality after the new night](quality-after-the-new-night.md) | The floors, the peers, and a month of nights beside e68a9a18 |
| [Copies and fixed costs](copies-and-fixed-costs.md) | Why a fresh night ran out of memory, what a profile still gave, and what a request costs |
| [A refresh takes over what is unchanged](a-refresh-takes-over-what-is-unchanged.md) | A borrowed cache, an inherited score, a day of refreshes, and nights on slow links |
| [How bytes move between workers and storage nodes](storage-transport.md) | The storage protocol, and HTTP libraries against our own code |
| [Scratch on the workers](scratch-on-the-workers.md) | One copy against two, local reads, and the cost of a part |
| [Many small machines](many-small-machines.md) | A storm of second requests, why tasks still talk to every store, and the bytes around a row |
| [Puts in the background](puts-in-the-background.md) | A task worked on while its blobs were sent. Since removed |
| [One connection for each pair of machines](one-connection-for-each-pair.md) | The roofline of an exchange, the multiplexer, and puts in the background |
| [The catalog's load](the-catalogs-load.md) | Why etcd used two cores, and what made that independent of the fleet |
| [Group commit](group-commit.md) | How hundreds of uploads share the chain of commits |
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
| [The cache](the-cache.md) | How a night reads only new files, with the same bits; a faster `parse`; long ids and huge row groups |
| [A night's ledger](a-nights-ledger.md) | The bytes and the disk of each kind of output; what is fetched once for a machine; why the twins went |
| [What gives way on full disks](what-gives-way-on-full-disks.md) | A night that stalled on eight machines, and the order in which room is made |

## Faults

| Entry | What it decides |
|---|---|
| [A share in one call](a-share-in-one-call.md) | What a driver and Dask spend on 600 workers, and the dry run that measures it |
| [Slow and unequal machines](slow-and-unequal-machines.md) | Where a task runs, when it is raced, and when a machine is rested for being slow |
| [A crash costs a second](a-crash-costs-a-second.md) | Pings that tell a stopped machine from a busy one, a takeover that waits for no lease, and workers that stay loaded |
| [Shares follow speed](shares-follow-speed.md) | How speeds are measured and remembered, which outputs have one copy, and how the kept arcs get their second |
| [Drains](drains.md) | How a worker that is given notice hands over its scratch |
| [Checkpoints](checkpoints.md) | Where a night keeps its progress, and the policies that lost |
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
| [A quorum of marks](a-quorum-of-marks.md) | Four members, a chained head and the model. It replaces the rules for bringing a member back |
| [Epochs](epochs.md) | One way to back up and restore a cluster's catalog, in place of telling moves from copies |
| [The list of disks](the-list-of-disks.md) | A late volume is not a new store |
| [Three copies](three-copies.md) | Two lost disks lose nothing, and extra copies give way |
| [Losses by name](losses-by-name.md) | Only an operator gives a blob up, and `cancel` says what it left |
| [Zones](zones.md) | Where the second copy goes, which catalogs outlast a zone, and when a loss is sure |
| [Keeping older releases out](keeping-older-releases-out.md) | A home's format, and what stops the releases that ignore it |
| [Sealing backups](sealing-backups.md) | Why a copy needs a seal or the user's word, one check for a cut, and a bucket that was copied back |
| [One upgrade](one-upgrade.md) | Refusing old homes, mending their records once, and shutting 0.5 out |
| [Restoring under new names](restoring-under-new-names.md) | Late requests to a restored folder or bucket |
| [Checking epochs and dates](checking-epochs-and-dates.md) | The promises of restores and backfills, and the histories that were recorded against them |
| [Checking a lake](checking-a-lake.md) | The promises of the cache, the histories that were recorded against them, and why all scratch has two copies again |
| [Checking zones, spot machines, tables and the server from outside](checking-zones-and-the-server.md) | Their promises, every record, and why the loser of a race has its 5 s again |
| [Checking Dask, Ray and backups from outside](checking-dask-ray-and-backups.md) | 28 records, and a second reading of the checker's rules |
| [Checking the last fixes](checking-the-last-fixes.md) | Twenty outside records of 0.5.1, and the rules that they broke |
| [Checking without the easings](checking-without-the-easings.md) | Tests that had been loosened, and what holds each promise now |
| [Running the outside scripts](running-the-outside-scripts.md) | Every outside script against the new night, and erasing and outputs on Dask and Ray |
| [The seconds after a zone is lost](the-seconds-after-a-zone-is-lost.md) | How much of that wait is ours |
| [What a resumed member can still do](what-a-resumed-member-can-do.md) | Why four members need a second fault to lose a commit, and what three machines cannot be given |
| [All three members must answer](all-three-must-answer.md) | Why no layout of three goes on without one, and which tests took the place of theirs |
| [What is private stays private](what-is-private-stays-private.md) | Why unread columns are overwritten in place, who may read a home, and how the server knows its own user |
| [Three members and a zone](three-members-and-a-zone.md) | Why three cannot outlast every loss of a zone and a store |
| [A refusal is no outage](refusals-and-slow-links.md) | Which of a bucket's errors last, and slow transfers |

## Input, publishing and reading

| Entry | What it decides |
|---|---|
| [Fixing the input](input-snapshots.md) | Snapshots |
| [A lake that changes under a night](a-lake-that-changes-under-a-night.md) | Late files, compactions, and what each file costs the client |
| [Refusing input that would be misread](refusing-doubtful-input.md) | Table formats, stray files and doubtful columns |
| [Tables as they are](tables-as-they-are.md) | Described tables, Delta and Iceberg, windows and bad rows; why not `pyarrow.dataset` |
| [Which run becomes current](which-run-becomes-current.md), [holes in the order of runs](holes-in-the-order.md) | Holds, rollbacks and late nights |
| [Holding wrecked nights](holding-wrecked-nights.md) | Broken joins, permuted ids and repeated rows; the night after; what a failed run keeps |
| [Export](export.md), [two exports to one place](two-exports-to-one-place.md) | The files, and when they are complete |
| [The fleet exports](the-fleet-exports.md) | Export as a job beside the run. It replaces the layout and the markers of the two entries above |
| [Outputs that the catalog vouches for](outputs-that-the-catalog-vouches-for.md) | Why each writer is recorded, and why hidden copies stay |
| [A table for everyone](a-table-for-everyone.md) | Moving targets and sources to their nearest cells, and an export that has a plan |
| [An export replaces nothing](an-export-replaces-nothing.md) | One claim and repeatable writes, in place of the drafts of the entry above; loading an export in other tools |
| [Lookups, search and new nodes](lookups-and-search.md) | A paused storage node, and the index that readers once built |
| [The search index](the-search-index.md) | Cells that the fleet builds, their recall on real graphs, and what they cost |
| [The server](the-server.md) | Switching all workers at once, stock lists that are being written, and merging requests |
| [Groups](groups.md) | Where a fraud ring ends, and finding rings without labels |
| [Unsold products](unsold-products.md) | A lift that is fitted to a share of the places |
| [An export on two cores](an-export-on-two-cores.md) | Four guesses that gained nothing, and then processes |
| [One search index](one-search-index.md) | Finer cells, when a search stops, an index of the centres, and stock lists |
| [Exact unless asked](exact-unless-asked.md) | The limits of an exact search and table, and how an approximate answer measures its overlap |
| [One rule for filters](one-rule-for-filters.md) | Bad rows, mixed relations, and a stock list that is cut short |
| [The zone of an unfinished write](the-zone-of-an-unfinished-write.md) | When missing parts are known to be outside the window |
| [A damaged deletion vector](bugs/pu5-a-damaged-deletion-vector.md) | What is checked of Iceberg's delete files |
| [Smaller exports](smaller-exports.md) | int8, a projection that stays from night to night, and the run's ID |
| [Publishing from the partitions](publishing-from-the-partitions.md) | Vectors written once, a directory in the shards, and exports of changes |
| [The first minutes](the-first-minutes.md) | Compiling on several cores, and the defaults of `embed` |
| [Credentials that cannot write](reader-credentials.md) | What a reader may do |
| [A night has a date](a-night-has-a-date.md) | Stated order, windows, backfills and a stopped feed |
| [Checks without excuses](checks-without-excuses.md), [recall, like with like](recall-like-with-like.md) | Fixed checks of rows against the current run, in place of a memory of nights |
| [Counting dated rows](counting-dated-rows.md) | Exact counts of each table, relation and day, and declarations in place of guesses |
| [A folder as its writer meant](a-folder-as-its-writer-meant.md), [deleted rows](deleted-rows-travel-with-the-block.md) | Commit markers, manifests, and the deletes of Delta and Iceberg |
| [Integers among text](integers-among-text.md) | When ids in text are integers, and what an odd value does |
| [Nodes without edges](nodes-without-edges.md) | Why searches leave them out |
| [A delivery is committed](delivery-in-the-catalog.md) | Putting an export's mark and a rollback in order |

## The code and its tools

| Entry | What it decides |
|---|---|
| [Kernels that cannot go stale](kernels-that-cannot-go-stale.md) | What the cache of machine code is keyed on |
| [Plainer kernels and readers](plainer-kernels-and-readers.md) | What was taken out, what a library could not replace, and the folders `published` and `tools` |
| [Where the lines are](where-the-lines-are.md) | What folding and sharing took out, what gained nothing, and the features that make up the rest |
| [The run as a typed dataflow](the-typed-dataflow.md) | How steps are declared |
| [A plainer driver](a-plainer-driver.md) | Tasks that are assigned and withdrawn; what went and what stays; clearing up after a killed driver |
| [The cold review](the-cold-review.md) | A stranger's verdict and six conditions; the driver's state and words; what we declined |
| [The tests after the new engine](tests-after-the-new-engine.md) | Which tests went, what took their place, and what the restored ones found |
| [A reference, and tests that notice](tests-that-notice.md) | The method in plain NumPy beside the pipeline; mutations; the quick tests |
| [A quicker CI](a-quicker-ci.md) | A shared fork server; which tests still know the steps |
| [Plainer storage, runs and nodes](plainer-storage-and-runs.md) | What could be deleted there, and why the rest stays |
| [Deploying](deploying.md) | The image, the examples and the alerts; the oldest Dask and Ray |
| [Docs that run](docs-that-run.md) | The guides and what they found; the site; a report without matplotlib |
| [One entry point for the benchmarks](one-entry-for-benchmarks.md) | Which were kept, and where the others are |
| [A generator that holds no nodes](synthetic-graph.md), [a market that drifts](a-market-that-drifts.md) | `graphquilt synth` |
| [The time before a small run starts](start-up.md) | Loading kernels and libraries |
| [Where a fleet's time goes](where-a-fleets-time-goes.md) | Nights on 30 to 240 machines, and the designs that did not shorten their tails |
| [Best sellers in a huge graph](best-sellers-in-a-huge-graph.md) | Why recall fell by a third at 10 B rows, and the bias now starts cold there |
| [The fleet's table](the-fleets-table.md) | A lake's nights on 192 machines, phase by phase, beside the limit |
| [Probes that kept stores silent](probes-that-kept-stores-silent.md) | Why 250 machines broke down with no fault, and probes now thin out with the fleet |
| [What a night costs outside its tasks](what-a-night-costs-outside-its-tasks.md) | Polls that ask one member, and the seconds before the first task |
| [Rehearsing the full size](rehearsing-the-full-size.md) | Its disk and memory on 8 and 40 machines, the stashed halo, and `low_disk` |
| [The full size](the-full-size.md) | A fresh night of 40 B edges, and the continued one that lost a blob |
| [Settling the promises](settling-the-promises.md), [the limits](checking-the-limits.md), [those of the checks](checking-the-limits-of-the-checks.md) | Which weakened promises hold again, and which limits have a proof |
| [A large stock goes through the index](a-large-stock-goes-through-the-index.md) | Why a search with `only` is not always exact |
| [The same seams](the-same-seams.md) | Why 300 M edges keep their 128 partitions |
| [Six bugs from a cold review](six-bugs-from-a-cold-review.md) | Their causes, and where we departed from its advice |
