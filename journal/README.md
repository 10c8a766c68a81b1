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
| [Publishing in one pass](publishing-in-one-pass.md) | Both exams at once, judges that share products, and queries from the halo |
| [Moving data between tasks](exchanges.md) | Shuffles and gathers |
| [A cheaper cut](a-cheaper-cut.md) | Exchanging bare labels, prices without a barrier, and the gate at 8,192 partitions |
| [The cut stays](the-cut-stays.md) | One vote a night, how fast it mends a cut, and when the graph is cut anew |
| [Keeping the arcs](keeping-the-arcs.md) | Holders, giants, tags in place of negative rows, and what a patch costs |
| [Patching the partitions](patching-the-partitions.md) | A lasting order in place of lasting numbers, fewer exchanges, the kept halo, and what is left |
| [What the shards must still do](what-the-shards-must-still-do.md) | Why the survey and the stamps still cover the whole graph, and what cheaper keys gained |
| [Reading the kept arcs once](reading-the-kept-arcs-once.md) | Fewer steps and second copies before training, and why the cut does not lag |
| [What the new night costs](what-the-new-night-costs.md) | CPU time, bytes and slow links beside e68a9a18, and the targets that were missed |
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
| [A damaged deletion vector](bug-pu5-a-damaged-deletion-vector.md) | What is checked of Iceberg's delete files |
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
| [The fleet's table](the-fleets-table.md) | A lake's nights on 192 machines, phase by phase, beside the limit |
| [What a night costs outside its tasks](what-a-night-costs-outside-its-tasks.md) | Polls that ask one member, and the seconds before the first task |
| [Rehearsing the full size](rehearsing-the-full-size.md) | Its disk and memory on 8 and 40 machines, the stashed halo, and `low_disk` |
| [The full size](the-full-size.md) | A fresh night of 40 B edges, and the continued one that lost a blob |
| [Settling the promises](settling-the-promises.md), [the limits](checking-the-limits.md), [those of the checks](checking-the-limits-of-the-checks.md) | Which weakened promises hold again, and which limits have a proof |
| [A large stock goes through the index](a-large-stock-goes-through-the-index.md) | Why a search with `only` is not always exact |
| [The same seams](the-same-seams.md) | Why 300 M edges keep their 128 partitions |
| [Six bugs from a cold review](six-bugs-from-a-cold-review.md) | Their causes, and where we departed from its advice |

## Bugs of 9a4aec29

Their fixes took four decisions: [keeping older releases out](keeping-older-releases-out.md), [holds that lapse](holds-that-lapse.md), [what a restored catalog keeps](what-a-restored-catalog-keeps.md) and [a server that waits for nobody](a-server-that-waits-for-nobody.md).

| Area | Bugs |
|---|---|
| Followed up from leads | [a backup that retention overtook was not repeated](bug-a-backup-that-retention-overtook-was-not-repeated.md), [a lost manifest stopped retention](bug-a-lost-manifest-stopped-retention.md), [input that 0.2 rolled back returned](bug-input-that-0.2-rolled-back-returned.md), [a dead multiplexer was not replaced](bug-a-dead-multiplexer-was-not-replaced.md), [a number among times was a time](bug-a-number-among-times-was-a-time.md), [a server ended as it became ready](bug-a-server-ended-as-it-became-ready.md), [a lost blob was met after a partition was saved](bug-a-lost-blob-was-met-after-a-partition-was-saved.md) |
| Found by reading | [de1](bug-de1-a-reader-renamed-any-file.md), [de2](bug-de2-an-offer-of-http-2.md), [de3](bug-de3-the-runs-id-without-the-token.md), [de4](bug-de4-a-cluster-backup-went-to-another-user.md), [de5](bug-de5-a-cleaned-temporary-folder.md), [de6](bug-de6-a-bad-sector-defeated-allow-missing.md), [de7](bug-de7-a-stuck-successor.md), [de8](bug-de8-a-deletion-vector-outside-its-table.md), [de9](bug-de9-a-409-was-taken-for-success.md), [de10](bug-de10-the-endpoints-password-was-recorded.md), [de11](bug-de11-headers-over-the-limit.md) |
| Found by testers of the fixes | [uc1](bug-uc1-an-upgraded-reader-held-nothing.md), [uc4](bug-uc4-a-backup-needed-the-right-to-delete.md), [uc5](bug-uc5-a-readers-table-shut-the-nightly-job-out.md), [uc6](bug-uc6-an-older-reader-could-not-close.md), [ud4](bug-ud4-empty-stores-vouched-for-a-snapshot.md), [ub1](bug-ub1-the-server-did-not-start-on-condas-python.md), [ub2](bug-ub2-a-large-stock-that-shrank-in-an-outage-failed-searches.md), [ub3](bug-ub3-a-run-with-new-ids-was-served-with-the-old-stock-list.md), [ub4](bug-ub4-a-withdrawn-stock-list-was-served-later.md), [ub5](bug-ub5-a-stock-table-with-only-its-header-was-accepted.md), [wa1](bug-wa1-old-parts-excused-the-missing-ones.md), [wa2](bug-wa2-a-half-written-gzip-stopped-the-night.md), [wa3](bug-wa3-one-part-condemned-every-day.md), [wa4](bug-wa4-a-driver-gave-way-to-a-dead-one.md), [wa5](bug-wa5-parked-scratch-outlasted-its-run.md), [wa6](bug-wa6-giving-way-left-processes.md), [wa7](bug-wa7-an-expired-part-stood-in.md), [wa8](bug-wa8-a-denied-read-dropped-late-rows.md), [wb1](bug-wb1-a-write-off-took-an-unreadable-copy.md), [wb3](bug-wb3-a-restart-deleted-published-vectors.md), [wb4](bug-wb4-a-repeated-rehearsal-exported.md), [wc14](bug-wc14-compare-dropped-an-unnamed-history.md), [wc5](bug-wc5-a-failed-writers-list-was-served.md), [wc6](bug-wc6-a-tables-last-id-froze-the-stock.md), [wc7](bug-wc7-a-footer-hid-a-table.md), [we3](bug-we3-a-tokyo-day-lacked-its-first-part.md), [we4](bug-we4-two-writes-completed-each-other.md) |
| Input | [in1](bug-in1-two-windows-shared-one-entry.md), [in2](bug-in2-an-until-doubled-the-attributes.md), [in3](bug-in3-a-new-day-stopped-the-retry.md), [in4](bug-in4-files-outside-stopped-the-night.md), [in5](bug-in5-wrong-exclusions-passed-without-all.md), [in6](bug-in6-a-shops-own-type-column.md), [in8](bug-in8-the-graphs-own-file-was-refused.md), [in9](bug-in9-cut-at-a-decimal-comma.md), [in10](bug-in10-a-catalogues-time-was-ignored.md), [in11](bug-in11-delta-lost-a-column-by-its-case.md), [in12](bug-in12-deleted-rows-stayed-in-the-copy.md), [in13](bug-in13-counted-parts-were-not-counted.md), [in14](bug-in14-too-many-mappings.md), [in15](bug-in15-ordinary-tables-were-refused.md), [in16](bug-in16-a-named-iceberg-hint-lagged.md), [uf1](bug-uf1-late-rows-were-dropped-for-their-folder.md), [uf2](bug-uf2-no-upgrade-step-for-the-term-null.md), [uf3](bug-uf3-null-attributes-held-the-upgrade.md), [uf5](bug-uf5-counted-parts-outside-stopped-the-night.md), [uf6](bug-uf6-three-sound-inputs-were-refused.md) |
| The method | [k6](bug-k6-a-late-result-was-never-compared.md), [k14](bug-k14-a-partly-wrecked-partition-was-published.md), [k20](bug-k20-refreshes-handed-on-erased-rows.md), [the lift's worst seed](the-lift-and-the-worst-seed.md), [ue1](bug-ue1-many-private-neighbours-handed-a-history-back.md), [wd1](bug-wd1-a-devices-sessions-handed-a-history-back.md), [wd7](bug-wd7-a-refresh-missed-private-nodes-two-hops-away.md), [ni14](bug-ni14-deep-or-divided-private-groups-keep-a-history.md) |
| Readers and the server | [re1](bug-re1-an-empty-among-ignored-the-stock.md), [re2](bug-re2-newcomers-got-only-unsold-products.md), [re3](bug-re3-a-refresh-made-a-small-search-inexact.md), [re4](bug-re4-one-tables-times-vouched-for-all.md), [re5](bug-re5-compare-guessed-from-degrees.md), [re6](bug-re6-an-unreadable-run-froze-the-stock.md), [re7](bug-re7-a-busy-stock-list-was-never-read.md), [re8](bug-re8-only-ten-lone-seeds-were-named.md), [re9](bug-re9-a-busy-worker-was-killed.md), [re10](bug-re10-a-weight-or-time-dropped-an-exclusion.md), [re11](bug-re11-a-new-best-seller-was-called-rare.md), [re13](bug-re13-sound-filters-were-refused.md), [re15](bug-re15-a-switch-to-an-unreadable-run.md), [re16](bug-re16-a-near-miss-column-in-a-filter.md), [re17](bug-re17-a-large-graph-was-refused-as-exclusions.md), [re18](bug-re18-unknown-ids-made-a-stock-inexact.md), [re19](bug-re19-a-dead-worker-froze-the-stock.md), [re20](bug-re20-compare-overlooked-edges-after-a-pause.md), [re21](bug-re21-ids-in-other-forms-matched-nothing.md), [tb2](bug-tb2-compare-dropped-a-type.md), [tb3](bug-tb3-groups-marked-an-emptied-place.md), [tb4](bug-tb4-a-removed-tls-key.md), [tb5](bug-tb5-a-core-hid-its-ring.md), [tb6](bug-tb6-sold-out-while-the-bucket-was-away.md), [tb7](bug-tb7-a-window-dropped-other-exclusions.md), [tb8](bug-tb8-groups-believed-a-409.md), [vb1](bug-vb1-a-table-was-read-as-its-blank-rows.md), [vb2](bug-vb2-one-word-froze-the-stock.md), [vb3](bug-vb3-padded-ids-in-parquet.md), [vb4](bug-vb4-analyses-judged-ids-anew.md), [vb5](bug-vb5-compare-depended-on-its-order.md), [vb6](bug-vb6-a-header-became-the-stock.md), [vb7](bug-vb7-compare-left-a-type-out.md) |
| The catalog and the stores | [st1](bug-st1-a-paused-catalog-leader-ended-a-hold.md), [st2](bug-st2-surplus-copies-stalled-the-night.md), [st3](bug-st3-a-killed-uploads-leftovers-stalled-the-night.md), [st5](bug-st5-added-stores-hid-the-cache.md), [st7](bug-st7-a-pause-of-under-two-minutes-lost-a-run.md), [st9](bug-st9-a-member-ran-beneath-its-volume.md), [st10](bug-st10-stores-that-were-down-changed-the-ids.md), [ta1](bug-ta1-freed-scratch-stalled-the-repair.md), [ta2](bug-ta2-the-cache-took-the-room-for-repairs.md) |
| Members, disks and write-offs | [kn13](bug-kn13-a-restart-undid-a-write-off.md), [op3](bug-op3-a-write-off-wanted-three-holders.md), [op4](bug-op4-a-write-off-could-not-be-repeated.md), [op14](bug-op14-a-dead-member-raised-no-warning.md), [st4](bug-st4-a-full-zone-stopped-the-night.md), [st8](bug-st8-a-bad-sector-killed-its-store.md), [ta3](bug-ta3-a-replaced-holder-was-awaited.md), [ud1](bug-ud1-a-replaced-machine-stopped-three.md), [ud2](bug-ud2-a-paused-member-vouched-for-a-snapshot.md), [va3](bug-va3-a-distant-member-kept-leading.md) |
| The driver and the nights | [dr1](bug-dr1-another-spelling-lost-a-failed-run.md), [dr8](bug-dr8-many-partitions-starved-unsold-products.md), [ni1](bug-ni1-a-refresh-kept-erased-purchases.md), [ni2](bug-ni2-an-address-handed-an-erased-history-back.md), [ni3](bug-ni3-a-false-hub-among-few-targets-passed.md), [ni4](bug-ni4-a-window-held-a-small-type.md), [ni5](bug-ni5-an-old-copy-of-five-stores-passed.md), [ni6](bug-ni6-one-erased-person-held-the-night.md), [ni7](bug-ni7-a-market-that-came-by-refreshes-held-the-night.md), [ni8](bug-ni8-a-small-relation-loaded-twice-passed.md), [ni9](bug-ni9-a-listed-node-kept-a-random-start.md), [ni10](bug-ni10-a-product-of-guests-had-a-false-bias.md), [ni11](bug-ni11-closed-stores-were-taken-for-a-hub.md), [ni12](bug-ni12-refreshes-kept-a-hash-of-an-erased-pair.md), [us1](bug-us1-midnights-refresh-held-the-night.md), [us7](bug-us7-a-table-lay-on-a-workers-disk.md), [us9](bug-us9-a-new-day-in-delta-stopped-the-retry.md), [us10](bug-us10-minutes-were-read-as-a-zone.md), [us11](bug-us11-waiting-lookups-stalled-searches.md), [us12](bug-us12-a-refresh-undid-a-night.md), [ng1](bug-ng1-late-rows-were-taken-for-other-ids.md), [ng2](bug-ng2-baskets-hid-an-old-copy.md), [ue2](bug-ue2-a-deal-of-the-day-held-every-night.md), [ue3](bug-ue3-days-after-an-import-were-thin.md), [ue4](bug-ue4-a-delivery-was-taken-for-a-hub.md), [uf4](bug-uf4-erasing-the-last-buyer-held-the-night.md), [uf7](bug-uf7-a-run-lost-its-date.md), [wd2](bug-wd2-an-import-with-other-ids-passed.md), [wd3](bug-wd3-wrong-times-passed-in-a-short-log.md), [wd4](bug-wd4-three-late-rows-held-a-night.md), [wd5](bug-wd5-a-sale-hid-a-stopped-feed.md), [wd6](bug-wd6-an-undated-refresh-failed-the-dag.md), [de12](bug-de12-a-multiplexer-outlived-its-node.md), [dr2](bug-dr2-a-paused-writer-hung-an-export.md), [dr3](bug-dr3-a-paused-fetch-blocked-the-next-command.md), [dr6](bug-dr6-a-killed-fork-server-stalled-its-machine.md), [dr7](bug-dr7-a-large-request-to-a-stopped-process.md), [hi1](bug-hi1-one-cut-off-store-stopped-the-others.md), [hi2](bug-hi2-a-driver-without-workers-kept-the-run.md), [hi3](bug-hi3-a-rejoining-driver-gave-up.md), [k21](bug-k21-the-cache-did-not-give-way.md), [k36](bug-k36-a-power-cut-took-a-checkpoint.md), [kn8](bug-kn8-a-drain-of-all-workers-repeated-tasks.md), [kn9](bug-kn9-a-drain-while-the-driver-was-away.md), [us2](bug-us2-an-adaptive-dask-scaled-to-zero.md), [us3](bug-us3-zombies-in-a-workers-container.md), [us6](bug-us6-a-full-worker-did-not-leave.md), [us8](bug-us8-a-job-without-input-blocked-the-home.md) |
| The operator's tools | [op1](bug-op1-an-old-run-deleted-the-current-refresh.md), [op2](bug-op2-a-forked-child-lost-its-run-to-a-restore.md), [op5](bug-op5-a-restored-catalog-deleted-a-later-refresh.md), [op6](bug-op6-a-copy-that-was-cut-short-was-restored.md), [op7](bug-op7-a-second-catalog-beside-a-restored-home.md), [op8](bug-op8-an-open-reader-exported-another-run.md), [op10](bug-op10-a-lost-pointer-emptied-a-restored-home.md), [op11](bug-op11-a-repeated-upload-disowned-a-folder.md), [op12](bug-op12-a-graph-that-0.2-stored-was-refused.md), [op13](bug-op13-unknown-runs-were-kept-and-not-repaired.md), [op15](bug-op15-an-old-client-deleted-from-upgraded-stores.md), [tc1](bug-tc1-one-bad-read-left-vectors-out-of-a-backup.md), [tc2](bug-tc2-a-backup-from-mid-run-deleted-the-published-run.md), [tc3](bug-tc3-a-table-waited-after-a-restore.md), [tc4](bug-tc4-a-denied-rollback-had-taken-effect.md), [tc5](bug-tc5-an-old-standby-deleted-the-current-run.md), [tc7](bug-tc7-verify-passed-after-one-bad-read.md), [tc9](bug-tc9-a-killed-restore-left-its-settings.md), [uc2](bug-uc2-a-catalog-put-back-by-hand-deleted-a-published-run.md), [uc3](bug-uc3-adopt-took-what-an-open-refresh-shared.md), [op9](bug-op9-a-rehearsal-blocked-the-originals-restore.md), [tc8](bug-tc8-upload-could-not-mend-an-older-graph.md), [uc7](bug-uc7-a-cp-that-was-cut-short-was-restored.md), [uc9](bug-uc9-one-lost-object-opened-the-barrier.md), [tc10](bug-tc10-a-rehearsal-exported-a-cancelled-run.md), [vc2](bug-vc2-a-power-cut-shut-an-old-fleet-out.md), [vc4](bug-vc4-a-failed-night-lost-its-version.md), [vc7](bug-vc7-one-lost-pointer-stopped-a-home-restored-twice.md), [a repeated removal](bug-a-repeated-removal-took-a-new-graph.md), [an equal blob](bug-a-backup-excused-an-equal-blob.md), [vc1](bug-vc1-a-table-waited-for-itself.md), [vc5](bug-vc5-listing-graphs-founded-a-catalog.md), [vc6](bug-vc6-a-killed-tables-scratch-stalled-the-night.md) |
| Exports and scratch | [tb1](bug-tb1-a-late-upload-overwrote-the-next-export.md), [tb9](bug-tb9-another-homes-run-had-the-place.md), [tb10](bug-tb10-promote-exported-beneath-a-missing-mount.md), [ud3](bug-ud3-a-touched-folder-lost-its-stamp.md), [ud5](bug-ud5-an-export-landed-on-another-server.md), [us13](bug-us13-a-table-was-marked-after-a-rollback.md), [K40](bug-K40-a-repeated-rollback-went-back-twice.md), [hi4](bug-hi4-a-deadline-stood-still-in-an-outage.md), [va1](bug-va1-a-late-request-reopened-an-export.md), [va2](bug-va2-a-queued-export-was-written-twice.md), [vc3](bug-vc3-an-older-clients-folder-had-no-stamp.md), [dr4](bug-dr4-embedded-scratch-outlasted-its-run.md), [us4](bug-us4-a-table-left-its-run-in-the-temporary-folder.md), [us5](bug-us5-a-full-log-failed-a-published-night.md), [st6](bug-st6-a-refresh-could-not-end-without-the-cache.md), [dr5](bug-dr5-scratch-was-made-again-for-all-to-read.md), [kn27](bug-kn27-low-disk-kept-no-checkpoint.md), [va4](bug-va4-a-refresh-failed-for-two-unreached-stores.md), [tb11](bug-tb11-any-export-ended-a-backfills-protection.md), [wc1](bug-wc1-an-export-took-the-next-ones-mark.md), [wc2](bug-wc2-a-finished-export-failed-every-rollback.md), [wc3](bug-wc3-a-promotion-was-rolled-back-twice.md), [wc8](bug-wc8-a-rollback-stopped-a-readers-groups.md), [wc11](bug-wc11-a-late-tidying-failed-the-next-export.md), [wc16](bug-wc16-a-retry-got-the-rest-of-a-passed-deadline.md) |
| Earlier promises that are not kept | [au1](bug-au1-five-members-outlast-one-loss.md), [au2](bug-au2-a-blocked-leader-gets-45-seconds.md), [au3](bug-au3-a-slow-download-has-no-bound.md), [au4](bug-au4-no-rolling-upgrade-from-0.4.0.md), [au5](bug-au5-a-driver-does-not-wait-for-its-scheduler.md), [au6](bug-au6-a-run-passes-an-older-one.md), [au7](bug-au7-a-wrong-frame-gets-no-second-try.md), [au8](bug-au8-plan-misses-a-measured-night.md), [au9](bug-au9-a-later-rollback-only-warns.md), [au10](bug-au10-verify-passes-without-the-cache.md), [au11](bug-au11-a-slow-clock-holds-a-run.md), [au12](bug-au12-the-server-needs-no-token-on-loopback.md) |
| What the limits admitted | [k5](bug-k5-a-refresh-kept-outgrown-counts.md), [k17](bug-k17-groups-of-centres-hid-the-best.md), [k31](bug-k31-a-paused-restore-switched-to-a-copy-that-had-gone.md), [kn1](bug-kn1-an-appended-part-was-left-out.md), [kn2](bug-kn2-empty-text-parts-passed.md), [kn3](bug-kn3-a-feed-stopped-beside-another.md), [kn4](bug-kn4-a-lost-oldest-day-passed.md), [kn5](bug-kn5-a-shuffled-day-passed.md), [kn6](bug-kn6-wrong-times-blocked-the-sound-nights.md), [kn7](bug-kn7-null-became-a-product.md), [kn11](bug-kn11-no-worker-without-the-catalog.md), [kn12](bug-kn12-a-server-cut-off-from-the-catalog-lost-its-run.md), [kn14](bug-kn14-one-member-permitted-a-saved-partition.md), [kn15](bug-kn15-an-empty-machine-vouched-for-a-snapshot.md), [kn17](bug-kn17-a-large-catalogue-flooded-the-lists.md), [kn18](bug-kn18-a-wrecked-refresh-passed.md), [kn19](bug-kn19-the-runbook-restored-a-bucket-by-hand.md), [kn20](bug-kn20-a-paused-reader-lost-its-run.md), [kn21](bug-kn21-a-sound-store-lost-a-confirmed-upload.md), [kn22](bug-kn22-an-export-landed-on-a-workers-disk.md), [kn23](bug-kn23-a-ninth-relation-was-flooded.md), [kn24](bug-kn24-the-judges-lists-were-not-real-ones.md), [kn25](bug-kn25-verify-said-nothing-of-a-lost-cache.md), [kn26](bug-kn26-idle-strangers.md), [kn28](bug-kn28-a-rollback-of-0.3-was-confirmed-and-lost.md), [kn30](bug-kn30-the-documents-differed-on-12.0.md), [kn31](bug-kn31-one-reader-ended-anothers-hold.md), [kn34](bug-kn34-a-lost-second-day-passed.md) |
| Found by an outside test | [A server stopped following, and a step became a night](bug-a-server-stopped-following.md) |
| Found by the fault tests | [`verify` saw one copy, once](bug-a-verify-saw-one-copy-once.md) |
| Found on the way to 0.5.1 | [rd3](bug-rd3-an-unreadable-note-stopped-every-commit.md), [rd4](bug-rd4-a-copy-without-its-restore-is-backed-up.md), [rd1](bug-rd1-verify-filled-the-gap-that-it-refused.md), [rd2](bug-rd2-an-opened-copy-cannot-be-finished.md), [rb7](bug-rb7-advice-that-had-been-followed.md), [rb8](bug-rb8-a-retry-exports-what-0-3-rolled-back.md), [rc1](bug-rc1-a-moments-room-costs-a-member-its-vote.md), [qa1](bug-qa1-one-failure-of-rays-client-server.md), [rb3](bug-rb3-verify-made-no-spares.md), [rb4](bug-rb4-verify-missed-a-lost-note.md), [rb6](bug-rb6-a-readers-verify-failed.md), [ra1](bug-ra1-days-lost-after-few-stores-were-open.md), [ra2](bug-ra2-a-long-loss-after-a-quiet-day.md), [ra3](bug-ra3-a-live-table-is-heir-to-any-archive.md), [ra4](bug-ra4-an-archived-successor-was-no-heir.md), [ra5](bug-ra5-a-zstd-list-with-a-tail-of-zeros.md), [qb2](bug-qb2-an-interrupted-restore-is-not-repeated.md), [qb3](bug-qb3-a-restore-dropped-a-readers-hold.md), [qb4](bug-qb4-a-full-disk-cost-a-member-its-vote.md), [cl1](bug-cl1-a-write-off-left-out-a-tables-inputs.md), [cl2](bug-cl2-status-advised-a-restart-for-an-older-member.md), [hm1](bug-hm1-groups-passed-over-an-error.md), [hm2](bug-hm2-a-refused-restore-had-switched.md), [hm3](bug-hm3-a-reader-made-a-cut-copy-look-whole.md), [k28](bug-k28-a-slow-store.md), [k38](bug-k38-growth-was-taken-for-erasure.md), [k38](bug-k38-missed-floors.md), [qb1](bug-qb1-witnesses-in-two-zones.md), [qc1](bug-qc1-another-users-blobs-were-never-deleted.md), [qc2](bug-qc2-a-restore-let-a-rolled-back-run-be-marked.md), [qc3](bug-qc3-a-reader-lost-its-run-in-a-folder-of-0-3.md), [qc4](bug-qc4-reduced-vectors-turned-after-an-upgrade.md), [qc5](bug-qc5-a-night-exported-what-0-3-had-rolled-back.md), [qc6](bug-qc6-a-restored-run-refused-its-own-export.md), [qc7](bug-qc7-adopt-deleted-a-cache-that-was-handed-on.md), [qc8](bug-qc8-a-backup-did-without-what-retention-took.md), [qc9](bug-qc9-a-table-without-workers-kept-the-turn.md), [qd1](bug-qd1-a-sixth-store-let-lost-days-pass.md), [qd2](bug-qd2-a-live-table-hid-another-feeds-stop.md), [qd3](bug-qd3-a-longer-loss-passed.md), [qd4](bug-qd4-one-erased-person-was-a-lost-day.md), [qd5](bug-qd5-a-sound-gzip-was-half-written.md), [qd6](bug-qd6-orders-in-delivery-hide-an-heir.md), [qd7](bug-qd7-a-large-list-hid-a-failed-writer.md), [qe2](bug-qe2-an-exported-refresh-was-taken-for-a-night.md), [qe3](bug-qe3-a-table-wiped-a-killed-nights-scratch.md), [qe4](bug-qe4-tls-cut-a-slow-answer-short.md), [qe5](bug-qe5-a-night-is-backfilled-only-once.md), [rb1](bug-rb1-a-late-writer-deleted-its-repeats-mark.md), [rb2](bug-rb2-a-restore-hid-a-nights-delivery.md), [f22](bug-f22-a-traceback-for-a-lost-scheduler.md), [zb1](bug-zb1-replaced-workers-stopped-the-catalog.md), [zb2](bug-zb2-an-upgrade-with-a-member-down.md), [zb3](bug-zb3-an-empty-worker-agrees-with-a-resumed-member.md), [zb4](bug-zb4-the-fence-shuts-out-the-same-format.md), [zc4](bug-zc4-a-folders-rehearsal-exported.md), [zc5](bug-zc5-a-verified-backup-is-refused.md), [zc6](bug-zc6-a-throttled-note.md), [zc7](bug-zc7-an-export-aborted-a-strangers-upload.md), [zc8](bug-zc8-a-fence-that-named-itself.md), [ze1](bug-ze1-an-open-order-made-the-archive-a-stopped-feed.md), [ze3](bug-ze3-lost-days-passed-with-five-stores.md), [ze4](bug-ze4-max-turnover-did-not-settle-a-states-move.md), [ze5](bug-ze5-a-coarsened-day-is-taken-for-a-lost-one.md), [ze6](bug-ze6-an-early-row-hides-an-heir.md), [ck1](bug-ck1-a-day-lost-in-the-middle-passed.md), [ck2](bug-ck2-a-repeat-as-a-backfill-cleared-every-concern.md), [f21](bug-f21-a-socket-that-python-left-open.md), [k17](bug-k17-a-table-missed-the-best.md), [k25](bug-k25-a-split-catalog-waited-for-an-operator.md), [k3](bug-k3-a-resumed-leader-overwrote-the-last-copy.md), [k48](bug-k48-the-full-size-needs-more-memory.md), [ks17](bug-ks17-one-list-can-miss-much.md), [le1](bug-le1-one-path-on-two-disks.md), [le2](bug-le2-a-repeated-removal-kept-the-record.md), [le3](bug-le3-a-returning-type-had-an-old-stock.md), [le4](bug-le4-a-failed-read-left-a-late-mark.md), [le5](bug-le5-a-partial-export-freed-a-backfill.md), [le6](bug-le6-adopt-read-what-retention-freed.md), [le7](bug-le7-a-table-never-asked-for-its-turn.md), [me1](bug-me1-a-trimmed-group-kept-its-score.md), [me2](bug-me2-compare-assumed-a-type.md), [ni13](bug-ni13-the-graph-hands-a-trace-back.md), [sw4](bug-sw4-a-drain-as-the-leader-died.md), [uc8](bug-uc8-older-releases-got-past-the-fence.md), [wb2](bug-wb2-wb5-k39-ended-runs-keep-their-room.md), [wb6](bug-wb6-a-copy-lacked-its-homes-restore.md), [we1](bug-we1-a-write-off-trusted-a-restarted-store.md), [we2](bug-we2-a-rehearsal-forgot-that-it-was-one.md), [we5](bug-we5-two-machines-wait-for-an-empty-third.md), [x7](bug-x7-kn16-only-stores-were-witnesses.md), [ya1](bug-ya1-a-late-row-excused-a-missing-part.md), [ya2](bug-ya2-the-dags-counted-a-rolled-back-night.md), [ya3](bug-ya3-a-null-froze-the-stock.md), [ya4](bug-ya4-a-failed-writers-table-was-served.md), [ya5](bug-ya5-a-worker-that-died-at-the-start-froze-the-server.md), [ya6](bug-ya6-groups-exited-0-after-a-rollback.md), [ya7](bug-ya7-the-hourly-dag-lost-a-days-export.md), [yb1](bug-yb1-a-snapshot-outlived-the-restored-order.md), [yb2](bug-yb2-a-backup-lacked-the-current-runs-blob.md), [yb3](bug-yb3-the-inputs-of-a-table-were-not-repaired.md), [yb4](bug-yb4-older-edges-replaced-a-run-of-0.3.md), [yb5](bug-yb5-a-revived-runs-vectors-were-not-repaired.md), [yb6](bug-yb6-a-reader-exported-other-vectors.md), [yc1](bug-yc1-a-reader-opened-without-a-hold.md), [yc2](bug-yc2-a-refresh-depended-on-which-stores-answered.md), [yc3](bug-yc3-a-slightly-distant-leader.md), [za2](bug-za2-za6-more-half-written-lists.md), [za3](bug-za3-a-hung-worker-kept-a-new-server-unready.md), [za4](bug-za4-todays-write-refused-last-night.md), [za5](bug-za5-a-harmless-restore-failed-a-retry.md), [zc1](bug-zc1-one-rollback-locked-the-others-out.md), [zc2](bug-zc2-no-export-behind-a-proxy.md), [zc3](bug-zc3-a-late-table-of-biases.md), [zd1](bug-zd1-a-revived-nights-shared-vectors.md), [zd2](bug-zd2-a-flapping-link-left-no-hold.md), [zd3](bug-zd3-a-resumed-refresh-lacked-a-shared-blob.md), [ze2](bug-ze2-a-write-after-the-window-refuses-the-run.md) |

## Bugs of 3bd8dba

Each file says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost. See also
[the recorded histories](checking-the-frozen-list.md), [the home of 0.1](bug-home-of-0.1-gave-a-traceback.md), [what they cost together](what-the-fixes-cost.md), [relieving a leader](relieving-a-leader.md), [the holds on sound nights](holds-on-sound-nights.md), [which table is outdated](which-table-is-outdated.md), [two weakened tests](two-weakened-tests.md).

| Area | Bugs |
|---|---|
| The method | [m1](bug-m1-the-space-turned.md), [m2](bug-m2-a-wrong-date.md), [m2b](bug-m2b-many-dates-in-the-future.md), [m3](bug-m3-a-new-market-was-refused.md), [m4](bug-m4-a-hub-fled-its-visitors.md), [m5](bug-m5-new-nodes-adrift.md), [m6](bug-m6-incremental-missed-changes.md), [m7](bug-m7-published-untested.md), [m8](bug-m8-no-retry-after-the-stitch.md), [m9](bug-m9-few-anchors.md), [m9b](bug-m9b-few-landmarks-refused-sound-nights.md), [m10](bug-m10-sound-graphs-refused.md), [m10b](bug-m10b-a-crowd-was-refused.md), [m11](bug-m11-long-names.md), [m12](bug-m12-very-small-weights.md), [m13](bug-m13-leaves-that-form-communities.md) |
| The estimate | [e1](bug-e1-plan-on-one-machine.md) |
| The driver | [d1](bug-d1-cut-off-leader-retrained.md), [d1b](bug-d1b-cut-off-leader-remakes-scratch.md), [d2](bug-d2-a-disputed-result.md), [d3](bug-d3-one-worker-refused-the-night.md), [d4](bug-d4-thread-dies-unnoticed.md), [d5](bug-d5-retries-stay-on-one-worker.md), [d6](bug-d6-straggler-never-raced-again.md), [d7](bug-d7-blocked-leader.md), [d8](bug-d8-spinning-scheduler.md), [d9](bug-d9-leader-without-stores.md), [d10](bug-d10-leader-short-of-memory.md), [d11](bug-d11-new-version-discards-saved-partitions.md), [d11b](bug-d11b-old-leader-restarts-a-newer-run.md), [d12](bug-d12-a-late-loss-of-last-night.md), [d13](bug-d13-late-commit.md), [d14](bug-d14-looping-task.md), [d15](bug-d15-remake-was-not-called-off.md), [d16](bug-d16-long-remake-gives-up.md), [d17](bug-d17-zombies.md), [d18](bug-d18-silent-stores-blame-workers.md) |
| Found in recorded histories | [p1](bug-p1-leader-without-workers.md), [p1b](bug-p1b-leader-with-few-workers.md), [p1c](bug-p1c-slow-job-relieves-a-sound-leader.md), [p1d](bug-p1d-waits-in-series.md), [p1e](bug-p1e-lossy-machine.md), [p2](bug-p2-a-rollback-across-a-cut-link.md), [p3](bug-p3-a-leader-that-loses-large-packets.md), [p4](bug-p4-a-pause-put-off-the-scrub.md) |
| Storage nodes | [s1](bug-s1-verify-covered-one-run.md), [s1b](bug-s1b-verify-passed-over-lost-blobs.md), [s2](bug-s2-upload-with-lost-blobs.md), [s2b](bug-s2b-partition-saved-with-no-copy.md), [s3](bug-s3-requeued-run-was-not-repaired.md), [s4](bug-s4-late-sweep-of-a-snapshot.md), [s5](bug-s5-busy-stores-taken-for-lost.md), [s5b](bug-s5b-vanished-volume.md), [s6](bug-s6-dead-disk-counted.md), [s7](bug-s7-verify-read-the-cache.md), [s8](bug-s8-one-lost-part.md), [s9](bug-s9-silent-stores-hung-a-read.md), [s10](bug-s10-scrub-multiplied-copies.md), [s11](bug-s11-surplus-copies.md), [s12](bug-s12-another-catalog-took-a-store.md), [s13](bug-s13-removed-graph-stayed.md), [s14](bug-s14-unsynced-copy-counted.md), [s15](bug-s15-slow-disk-held-up-repairs.md) |
| The catalog, and security | [x1](bug-x1-iceberg-runs-code.md), [x1b](bug-x1b-a-planted-token-server.md), [x1c](bug-x1c-a-manifest-outside.md), [x2](bug-x2-current-folder.md), [x2b](bug-x2b-numba-overwrites-a-file.md), [x2c](bug-x2c-a-planted-cache.md), [x3](bug-x3-dasks-folder.md), [x3b](bug-x3b-the-lock-for-compiling.md), [x4](bug-x4-a-flipped-bit-in-one-member.md), [x4b](bug-x4b-reads-failed-under-a-sick-leader.md), [x5](bug-x5-one-voter.md), [x6](bug-x6-two-voters.md), [x6b](bug-x6b-racing-rejoins.md), [x7](bug-x7-snapshot-of-a-stopped-machine.md), [x7b](bug-x7b-the-only-listener-is-lost.md), [x7c](bug-x7c-clients-that-reach-only-etcd.md), [x7d](bug-x7d-a-snapshot-with-memory.md), [x7e](bug-x7e-a-witness-from-another-cluster.md), [x7f](bug-x7f-two-clusters-with-the-same-witnesses.md), [x8](bug-x8-waiting-for-an-operator.md), [x9](bug-x9-idle-connections-kill-etcd.md), [x10](bug-x10-idle-connections-stall-dask.md), [x10b](bug-x10b-strangers-crowd-etcd.md), [x11](bug-x11-guest-scratch-folder.md), [x11b](bug-x11b-a-taken-name.md), [x12](bug-x12-secret-in-a-url.md), [x12b](bug-x12b-more-urls-with-secrets.md), [x12c](bug-x12c-a-reply-that-quotes-a-token.md), [x12d](bug-x12d-a-password-in-a-readers-home.md), [x13](bug-x13-readable-blobs.md), [x13b](bug-x13b-a-swapped-disk-was-open.md), [x14](bug-x14-a-stalled-leader-confirms-renewals.md), [x15](bug-x15-the-current-disk-passed-over.md), [x16](bug-x16-request-kills-a-store.md), [x16b](bug-x16b-a-listing-that-swelled.md) |
| Dask, Ray, buckets and folders | [g1](bug-g1-an-old-client-overwrites-a-new-catalog.md), [g2](bug-g2-other-driver-discards-saved-partitions.md), [g3](bug-g3-a-later-night-overtakes.md), [g4](bug-g4-a-distant-writer-never-wins.md), [g5](bug-g5-readers-starve-the-driver.md), [g6](bug-g6-a-slow-bucket-stops-the-run.md), [g7](bug-g7-a-paused-writer-locks-the-folder.md), [g8](bug-g8-a-folder-home-on-two-machines.md), [g8b](bug-g8b-the-move-strands-a-run.md), [g9](bug-g9-first-failure-is-final.md), [g9b](bug-g9b-no-process-for-a-task.md), [g10](bug-g10-paused-ray-driver-keeps-the-port.md), [g11](bug-g11-one-live-night-fails-another.md), [g12](bug-g12-copied-home.md), [g13](bug-g13-clock-steps-back.md), [g14](bug-g14-plugin-sent-once.md), [g15](bug-g15-one-store-of-two.md), [g16](bug-g16-rays-head-kills-the-driver.md), [g17](bug-g17-a-short-outage-ends-the-command.md), [g18](bug-g18-a-damaged-log-locks-the-home.md), [g19](bug-g19-read-error-taken-for-a-loss.md), [g20](bug-g20-killed-drivers-leftovers.md), [g21](bug-g21-a-reader-that-cannot-write.md), [g22](bug-g22-a-deposed-driver-commits-rosters.md), [g23](bug-g23-late-sweep-in-a-bucket.md), [g24](bug-g24-given-client.md), [g25](bug-g25-a-neighbour-under-catalog.md), [g26](bug-g26-workers-without-the-folder.md), [g27](bug-g27-ray-client-never-reconnects.md), [g28](bug-g28-saved-into-an-empty-mount-point.md), [g29](bug-g29-stamp-of-another-user.md), [g30](bug-g30-one-port-resumed-run.md), [g31](bug-g31-a-cluster-that-had-scaled-to-zero.md), [g32](bug-g32-hidden-processes.md) |
| Runs and exports | [r1](bug-r1-stale-input-replaced-a-newer-night.md), [r2](bug-r2-a-refused-upload-broke-later-nights.md), [r3](bug-r3-an-export-inside-an-export.md), [r4](bug-r4-rejected-input-returned-under-another-name.md), [r4b](bug-r4b-a-stamp-made-rejected-rows-new.md), [r5](bug-r5-a-repeat-ignored-changed-settings.md), [r6](bug-r6-a-rolled-back-night-was-delivered.md), [r6b](bug-r6b-a-store-that-will-not-copy.md), [r6c](bug-r6c-a-rollback-missed-an-earlier-place.md), [r7](bug-r7-an-export-was-forgotten.md), [r8](bug-r8-replaced-ids-were-published.md), [r8b](bug-r8b-a-halved-night-was-said-to-have-wrong-ids.md), [r8b](bug-r8b-guests-held-a-sound-night.md), [r9](bug-r9-partly-permuted-ids-were-published.md), [r10](bug-r10-a-lost-feed-was-excused.md), [r11](bug-r11-an-unanswered-rollback-went-back-twice.md), [r12](bug-r12-the-fleet-gave-up-an-export-in-seconds.md), [r13](bug-r13-an-upload-failed-on-one-lost-answer.md), [r14](bug-r14-paths-that-took-turns-were-held.md), [r15](bug-r15-a-damaged-export-was-marked-complete.md), [r16](bug-r16-a-child-ends-its-parents-hold.md), [r17](bug-r17-an-export-needed-hard-links.md), [r17b](bug-r17b-half-a-claim.md), [r18](bug-r18-a-resumed-run-missed-an-unknown-relation.md), [r19](bug-r19-settings-were-ignored-in-silence.md), [r20](bug-r20-status-warned-of-a-sound-queued-run.md), [r21](bug-r21-a-doubled-slash-crashed.md), [r22](bug-r22-queued-runs-go-in-any-order.md), [r23](bug-r23-another-spelling-of-an-old-path.md), [r24](bug-r24-a-backfill-became-current.md), [r24b](bug-r24b-a-fading-burst-was-held.md) |
| Inputs and readers | [i1](bug-i1-a-forked-reader-ruins-the-catalog.md), [i2](bug-i2-pandas-ids.md), [i3](bug-i3-series-of-exclusions.md), [i4](bug-i4-renamed-columns.md), [i5](bug-i5-ids-that-changed-kind-were-published.md), [i6](bug-i6-stray-quotes.md), [i6b](bug-i6b-a-quote-in-an-unread-column.md), [i7](bug-i7-exclude-edges.md), [i8](bug-i8-window-bounds.md), [i9](bug-i9-graph-without-edges.md), [i10](bug-i10-a-forked-reader-of-a-bucket-hangs.md), [i11](bug-i11-arrow-backed-times.md), [i12](bug-i12-newer-encodings.md), [i13](bug-i13-bad-row-not-skipped.md), [i14](bug-i14-iceberg-schema-change.md), [i15](bug-i15-times-of-spark-wrapped-around.md), [i16](bug-i16-two-odd-frames-were-refused.md) |
| Found by testers of the core | [k1](bug-k1-a-cancelled-runs-permits.md), [k2](bug-k2-a-late-removal.md), [k3](bug-k3-a-torn-file-of-compiled-code.md), [k4](bug-k4-a-reader-kept-its-first-stores.md), [k5](bug-k5-a-catalog-stayed-full.md), [k6](bug-k6-a-late-receipt.md), [k7](bug-k7-cancelled-runs-pushed-out-saved-partitions.md), [k8](bug-k8-a-leader-did-not-know-new-stores.md), [k8b](bug-k8b-a-new-node-left-scratch-behind.md), [k9](bug-k9-refreshes-hid-a-backfill.md), [k10](bug-k10-a-retry-was-not-counted.md), [k11](bug-k11-a-reader-let-go-before-it-held-again.md), [k12](bug-k12-old-pairs-were-scored-as-the-newest.md), [k13](bug-k13-turned-back-onto-noise.md), [k14](bug-k14-nights-forgotten-behind-refreshes.md), [k15](bug-k15-erased-pairs-stayed-in-the-record.md), [k16](bug-k16-the-record-of-pairs-took-too-much-memory.md), [k17](bug-k17-an-old-pair-in-another-relation.md), [k17b](bug-k17b-a-pair-that-tonight-trains-on.md), [k18](bug-k18-a-long-rollback.md) |
| Found by testers of the clients and connectors | [c1](bug-c1-an-undated-table-excused-a-backfill.md), [c2](bug-c2-equal-dates-turned-the-checks-off.md), [c3](bug-c3-a-killed-export-took-the-next-place.md), [c4](bug-c4-the-index-missed-scattered-answers.md), [c5](bug-c5-refreshes-had-sound-nights-held.md), [c6](bug-c6-a-paused-reader-lost-its-run.md), [c7](bug-c7-a-fresh-night-hid-a-backfill.md), [c8](bug-c8-a-corrected-delta-table-was-held.md), [c9](bug-c9-the-top-of-a-joined-file-became-a-row.md), [c10](bug-c10-exclude-edges-and-a-file-of-tables.md), [c11](bug-c11-an-empty-folder-on-each-worker.md), [c12](bug-c12-a-paused-verify-called-a-deleted-run-sound.md), [c13](bug-c13-ids-in-a-delta-partition.md), [c14](bug-c14-a-second-header.md), [c15](bug-c15-a-table-whose-bucket-is-away.md), [c16](bug-c16-tasks-left-on-a-users-client.md), [c17](bug-c17-very-small-weights.md), [c18](bug-c18-a-hint-that-lags.md), [c19](bug-c19-a-failing-disk-as-bad-input.md), [c20](bug-c20-two-spellings-of-a-table.md), [c21](bug-c21-a-compressed-iceberg-version-was-missed.md), [c22](bug-c22-a-time-beyond-the-calendar-failed-the-run.md), [c23](bug-c23-an-unfinished-folder-was-read.md), [c24](bug-c24-a-long-id-in-a-folders-name.md), [c25](bug-c25-strings-of-another-type-changed-a-csvs-ids.md), [c26](bug-c26-chunks-of-categories-were-refused.md), [c27](bug-c27-an-imported-iceberg-file-lost-its-partition.md), [c28](bug-c28-a-column-of-nulls-could-not-be-skipped.md), [c29](bug-c29-a-nanosecond-crossed-a-bound.md) |
| Found by testers of the operator's tools | [o1](bug-o1-a-blank-catalog-took-the-right-disks.md), [o2](bug-o2-members-that-moved-together.md), [o3](bug-o3-a-restored-catalog-deleted-a-later-graph.md), [o4](bug-o4-a-readers-mark-was-lost.md), [o5](bug-o5-a-former-store-kept-removed-runs.md), [o6](bug-o6-a-replaced-store-looked-whole.md), [o6b](bug-o6b-a-swapped-disk-looked-whole.md), [o6c](bug-o6c-no-warning-of-copies-beside-0-3.md), [o6d](bug-o6d-a-new-store-was-never-counted.md), [o6e](bug-o6e-no-leader-no-warning.md), [o6f](bug-o6f-a-moved-store-looked-whole.md), [o6g](bug-o6g-a-name-that-moved.md), [o6h](bug-o6h-an-outage-of-dns-cut-open-connections.md), [o6i](bug-o6i-an-upload-counted-on-old-machines.md), [o7](bug-o7-verify-passed-over-a-runs-snapshot.md), [o8](bug-o8-root-took-the-credentials.md), [o9](bug-o9-an-upload-beside-stores-that-were-taken-out.md), [o10](bug-o10-a-return-by-0-3.md), [o11](bug-o11-taking-a-store-out-turned-readers-away.md), [o12](bug-o12-workers-did-not-know-new-stores.md), [o13](bug-o13-verify-passed-over-far-copies.md), [o14](bug-o14-control-codes-in-metrics.md), [o15](bug-o15-one-lost-graph-hid-the-others.md), [o16](bug-o16-folders-that-were-copied-in-turn.md) |
| Found by testers of the promises | [h1](bug-h1-two-rollbacks-at-once.md), [h3](bug-h3-a-dead-link-to-the-catalogs-leader.md), [h4](bug-h4-corrupt-scratch-again-and-again.md), [h5](bug-h5-a-paused-dask-worker-kept-its-scratch.md), [h6](bug-h6-bad-input-waited-for-a-worker-that-was-cut-off.md) |
| Followed up from leads | [l1](bug-l1-a-graph-was-removed-under-a-submission.md), [l2](bug-l2-a-backup-from-during-an-upload.md), [l3](bug-l3-an-emptied-place-was-claimed-again.md), [l4](bug-l4-text-with-two-readings.md), [l5](bug-l5-a-store-emptied-under-its-stamp.md), [l6](bug-l6-a-failed-run-keeps-more-than-its-partitions.md), [l7](bug-l7-the-wrong-kernel-was-loaded.md), [l8](bug-l8-a-lost-rollback-took-anothers-for-its-own.md), [l9](bug-l9-a-reader-was-told-of-a-loss.md), [l10](bug-l10-one-lost-blob-ended-the-scores.md), [l11](bug-l11-a-deadline-waited-for-an-export.md), [l12](bug-l12-a-stream-was-empty-the-second-time.md) |
| Found by testers of the fixes | [f2](bug-f2-a-restored-catalog-took-the-later-disks.md), [f3](bug-f3-another-clusters-counts-condemned-disks.md), [f4](bug-f4-a-foreign-disk-counted-as-a-voter.md), [f5](bug-f5-a-hold-was-renewed-at-an-old-address.md), [f6](bug-f6-a-disk-of-0-3-was-set-aside.md), [f7](bug-f7-a-member-far-behind-could-not-move.md), [f8](bug-f8-later-disks-beside-a-restored-one.md), [f9](bug-f9-a-copy-joined-the-live-catalog.md), [f10](bug-f10-a-crash-forgot-the-doubt.md), [f11](bug-f11-a-reader-planted-an-address.md), [f12](bug-f12-a-hold-passed-for-an-era.md), [f13](bug-f13-a-member-that-was-passed-over-led-again.md), [f14](bug-f14-a-doubt-that-came-to-nothing.md), [f15](bug-f15-ready-before-its-witnesses-listened.md), [f16](bug-f16-a-disk-that-only-lagged-was-kept-out.md), [f17](bug-f17-only-the-restored-disk-knew.md), [f18](bug-f18-a-copy-is-ready-while-it-calls-its-original.md), [f19](bug-f19-a-join-waited-for-a-name.md), [f20](bug-f20-a-torn-record-was-taken-for-a-restore.md), [n1](bug-n1-deleted-rows-excused-a-backfill.md), [n2](bug-n2-wrong-dates-in-a-table-that-never-changes.md), [n3](bug-n3-an-escaped-quote-closed-a-field.md), [n4](bug-n4-a-refresh-that-moved-the-window-was-held.md), [n5](bug-n5-a-dated-table-excused-a-backfill.md), [n6](bug-n6-a-loose-crowd-was-refused.md), [n7](bug-n7-expiring-rows-had-every-night-held.md), [n8](bug-n8-placeholders-hid-a-relations-end.md), [n9](bug-n9-the-end-of-a-sale-was-held.md), [n10](bug-n10-a-log-whose-edges-recur.md), [n11](bug-n11-a-table-that-loses-its-newest-rows.md), [n12](bug-n12-several-runs-a-day-hid-a-daily-table.md), [n13](bug-n13-another-table-hid-a-backfill.md), [n14](bug-n14-refreshes-counted-as-nights.md), [n15](bug-n15-a-live-table-older-than-its-window.md), [n16](bug-n16-hourly-runs-and-an-old-file.md), [n17](bug-n17-the-end-of-a-wreck-excused-the-next.md), [n18](bug-n18-a-weekend-made-nights-of-refreshes.md), [n19](bug-n19-a-backfills-strays-reached-last-night.md), [n20](bug-n20-a-table-for-each-day.md), [n21](bug-n21-one-wrecked-refresh-in-a-window.md), [n22](bug-n22-a-second-table-hid-a-backfill.md), [n23](bug-n23-a-live-table-older-than-its-archive.md), [n24](bug-n24-orders-dated-ahead-in-a-live-table.md), [n25](bug-n25-a-small-relations-wreck.md), [n26](bug-n26-a-weekend-put-refreshes-out-of-turn.md), [n27](bug-n27-a-sale-ended-beside-a-late-feed.md), [n28](bug-n28-one-wrecked-full-night-among-refreshes.md), [n29](bug-n29-a-backfill-with-one-table-fewer.md), [n30](bug-n30-a-live-table-that-just-left-its-archive.md), [n31](bug-n31-returning-rows-excused-wrong-ids.md), [n32](bug-n32-a-table-for-each-week.md), [n33](bug-n33-growth-passed-for-a-flood.md), [n34](bug-n34-returning-edges-excused-another-space.md), [n35](bug-n35-a-refresh-went-back-to-yesterdays-window.md), [n36](bug-n36-a-weekend-gave-a-wreck-another-turn.md), [n37](bug-n37-growth-was-judged-for-the-whole-graph.md), [n38](bug-n38-a-wrecks-neighbours-drifted-back.md), [n39](bug-n39-refreshes-whose-rows-recur.md), [n40](bug-n40-a-refresh-that-starts-again.md), [n41](bug-n41-an-alternating-relation-was-held-for-good.md), [n42](bug-n42-a-rare-trim-was-held.md) |
