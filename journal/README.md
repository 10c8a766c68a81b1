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
| Followed up from leads | [a backup that retention overtook was not repeated](bugs/a-backup-that-retention-overtook-was-not-repeated.md), [a lost manifest stopped retention](bugs/a-lost-manifest-stopped-retention.md), [input that 0.2 rolled back returned](bugs/input-that-0.2-rolled-back-returned.md), [a dead multiplexer was not replaced](bugs/a-dead-multiplexer-was-not-replaced.md), [a number among times was a time](bugs/a-number-among-times-was-a-time.md), [a server ended as it became ready](bugs/a-server-ended-as-it-became-ready.md), [a lost blob was met after a partition was saved](bugs/a-lost-blob-was-met-after-a-partition-was-saved.md) |
| Found by reading | [de1](bugs/de1-a-reader-renamed-any-file.md), [de2](bugs/de2-an-offer-of-http-2.md), [de3](bugs/de3-the-runs-id-without-the-token.md), [de4](bugs/de4-a-cluster-backup-went-to-another-user.md), [de5](bugs/de5-a-cleaned-temporary-folder.md), [de6](bugs/de6-a-bad-sector-defeated-allow-missing.md), [de7](bugs/de7-a-stuck-successor.md), [de8](bugs/de8-a-deletion-vector-outside-its-table.md), [de9](bugs/de9-a-409-was-taken-for-success.md), [de10](bugs/de10-the-endpoints-password-was-recorded.md), [de11](bugs/de11-headers-over-the-limit.md) |
| Found by testers of the fixes | [uc1](bugs/uc1-an-upgraded-reader-held-nothing.md), [uc4](bugs/uc4-a-backup-needed-the-right-to-delete.md), [uc5](bugs/uc5-a-readers-table-shut-the-nightly-job-out.md), [uc6](bugs/uc6-an-older-reader-could-not-close.md), [ud4](bugs/ud4-empty-stores-vouched-for-a-snapshot.md), [ub1](bugs/ub1-the-server-did-not-start-on-condas-python.md), [ub2](bugs/ub2-a-large-stock-that-shrank-in-an-outage-failed-searches.md), [ub3](bugs/ub3-a-run-with-new-ids-was-served-with-the-old-stock-list.md), [ub4](bugs/ub4-a-withdrawn-stock-list-was-served-later.md), [ub5](bugs/ub5-a-stock-table-with-only-its-header-was-accepted.md), [wa1](bugs/wa1-old-parts-excused-the-missing-ones.md), [wa2](bugs/wa2-a-half-written-gzip-stopped-the-night.md), [wa3](bugs/wa3-one-part-condemned-every-day.md), [wa4](bugs/wa4-a-driver-gave-way-to-a-dead-one.md), [wa5](bugs/wa5-parked-scratch-outlasted-its-run.md), [wa6](bugs/wa6-giving-way-left-processes.md), [wa7](bugs/wa7-an-expired-part-stood-in.md), [wa8](bugs/wa8-a-denied-read-dropped-late-rows.md), [wb1](bugs/wb1-a-write-off-took-an-unreadable-copy.md), [wb3](bugs/wb3-a-restart-deleted-published-vectors.md), [wb4](bugs/wb4-a-repeated-rehearsal-exported.md), [wc14](bugs/wc14-compare-dropped-an-unnamed-history.md), [wc5](bugs/wc5-a-failed-writers-list-was-served.md), [wc6](bugs/wc6-a-tables-last-id-froze-the-stock.md), [wc7](bugs/wc7-a-footer-hid-a-table.md), [we3](bugs/we3-a-tokyo-day-lacked-its-first-part.md), [we4](bugs/we4-two-writes-completed-each-other.md) |
| Input | [in1](bugs/in1-two-windows-shared-one-entry.md), [in2](bugs/in2-an-until-doubled-the-attributes.md), [in3](bugs/in3-a-new-day-stopped-the-retry.md), [in4](bugs/in4-files-outside-stopped-the-night.md), [in5](bugs/in5-wrong-exclusions-passed-without-all.md), [in6](bugs/in6-a-shops-own-type-column.md), [in8](bugs/in8-the-graphs-own-file-was-refused.md), [in9](bugs/in9-cut-at-a-decimal-comma.md), [in10](bugs/in10-a-catalogues-time-was-ignored.md), [in11](bugs/in11-delta-lost-a-column-by-its-case.md), [in12](bugs/in12-deleted-rows-stayed-in-the-copy.md), [in13](bugs/in13-counted-parts-were-not-counted.md), [in14](bugs/in14-too-many-mappings.md), [in15](bugs/in15-ordinary-tables-were-refused.md), [in16](bugs/in16-a-named-iceberg-hint-lagged.md), [uf1](bugs/uf1-late-rows-were-dropped-for-their-folder.md), [uf2](bugs/uf2-no-upgrade-step-for-the-term-null.md), [uf3](bugs/uf3-null-attributes-held-the-upgrade.md), [uf5](bugs/uf5-counted-parts-outside-stopped-the-night.md), [uf6](bugs/uf6-three-sound-inputs-were-refused.md) |
| The method | [k6](bugs/k6-a-late-result-was-never-compared.md), [k14](bugs/k14-a-partly-wrecked-partition-was-published.md), [k20](bugs/k20-refreshes-handed-on-erased-rows.md), [the lift's worst seed](the-lift-and-the-worst-seed.md), [ue1](bugs/ue1-many-private-neighbours-handed-a-history-back.md), [wd1](bugs/wd1-a-devices-sessions-handed-a-history-back.md), [wd7](bugs/wd7-a-refresh-missed-private-nodes-two-hops-away.md), [ni14](bugs/ni14-deep-or-divided-private-groups-keep-a-history.md) |
| Readers and the server | [re1](bugs/re1-an-empty-among-ignored-the-stock.md), [re2](bugs/re2-newcomers-got-only-unsold-products.md), [re3](bugs/re3-a-refresh-made-a-small-search-inexact.md), [re4](bugs/re4-one-tables-times-vouched-for-all.md), [re5](bugs/re5-compare-guessed-from-degrees.md), [re6](bugs/re6-an-unreadable-run-froze-the-stock.md), [re7](bugs/re7-a-busy-stock-list-was-never-read.md), [re8](bugs/re8-only-ten-lone-seeds-were-named.md), [re9](bugs/re9-a-busy-worker-was-killed.md), [re10](bugs/re10-a-weight-or-time-dropped-an-exclusion.md), [re11](bugs/re11-a-new-best-seller-was-called-rare.md), [re13](bugs/re13-sound-filters-were-refused.md), [re15](bugs/re15-a-switch-to-an-unreadable-run.md), [re16](bugs/re16-a-near-miss-column-in-a-filter.md), [re17](bugs/re17-a-large-graph-was-refused-as-exclusions.md), [re18](bugs/re18-unknown-ids-made-a-stock-inexact.md), [re19](bugs/re19-a-dead-worker-froze-the-stock.md), [re20](bugs/re20-compare-overlooked-edges-after-a-pause.md), [re21](bugs/re21-ids-in-other-forms-matched-nothing.md), [tb2](bugs/tb2-compare-dropped-a-type.md), [tb3](bugs/tb3-groups-marked-an-emptied-place.md), [tb4](bugs/tb4-a-removed-tls-key.md), [tb5](bugs/tb5-a-core-hid-its-ring.md), [tb6](bugs/tb6-sold-out-while-the-bucket-was-away.md), [tb7](bugs/tb7-a-window-dropped-other-exclusions.md), [tb8](bugs/tb8-groups-believed-a-409.md), [vb1](bugs/vb1-a-table-was-read-as-its-blank-rows.md), [vb2](bugs/vb2-one-word-froze-the-stock.md), [vb3](bugs/vb3-padded-ids-in-parquet.md), [vb4](bugs/vb4-analyses-judged-ids-anew.md), [vb5](bugs/vb5-compare-depended-on-its-order.md), [vb6](bugs/vb6-a-header-became-the-stock.md), [vb7](bugs/vb7-compare-left-a-type-out.md) |
| The catalog and the stores | [st1](bugs/st1-a-paused-catalog-leader-ended-a-hold.md), [st2](bugs/st2-surplus-copies-stalled-the-night.md), [st3](bugs/st3-a-killed-uploads-leftovers-stalled-the-night.md), [st5](bugs/st5-added-stores-hid-the-cache.md), [st7](bugs/st7-a-pause-of-under-two-minutes-lost-a-run.md), [st9](bugs/st9-a-member-ran-beneath-its-volume.md), [st10](bugs/st10-stores-that-were-down-changed-the-ids.md), [ta1](bugs/ta1-freed-scratch-stalled-the-repair.md), [ta2](bugs/ta2-the-cache-took-the-room-for-repairs.md) |
| Members, disks and write-offs | [kn13](bugs/kn13-a-restart-undid-a-write-off.md), [op3](bugs/op3-a-write-off-wanted-three-holders.md), [op4](bugs/op4-a-write-off-could-not-be-repeated.md), [op14](bugs/op14-a-dead-member-raised-no-warning.md), [st4](bugs/st4-a-full-zone-stopped-the-night.md), [st8](bugs/st8-a-bad-sector-killed-its-store.md), [ta3](bugs/ta3-a-replaced-holder-was-awaited.md), [ud1](bugs/ud1-a-replaced-machine-stopped-three.md), [ud2](bugs/ud2-a-paused-member-vouched-for-a-snapshot.md), [va3](bugs/va3-a-distant-member-kept-leading.md) |
| The driver and the nights | [dr1](bugs/dr1-another-spelling-lost-a-failed-run.md), [dr8](bugs/dr8-many-partitions-starved-unsold-products.md), [ni1](bugs/ni1-a-refresh-kept-erased-purchases.md), [ni2](bugs/ni2-an-address-handed-an-erased-history-back.md), [ni3](bugs/ni3-a-false-hub-among-few-targets-passed.md), [ni4](bugs/ni4-a-window-held-a-small-type.md), [ni5](bugs/ni5-an-old-copy-of-five-stores-passed.md), [ni6](bugs/ni6-one-erased-person-held-the-night.md), [ni7](bugs/ni7-a-market-that-came-by-refreshes-held-the-night.md), [ni8](bugs/ni8-a-small-relation-loaded-twice-passed.md), [ni9](bugs/ni9-a-listed-node-kept-a-random-start.md), [ni10](bugs/ni10-a-product-of-guests-had-a-false-bias.md), [ni11](bugs/ni11-closed-stores-were-taken-for-a-hub.md), [ni12](bugs/ni12-refreshes-kept-a-hash-of-an-erased-pair.md), [us1](bugs/us1-midnights-refresh-held-the-night.md), [us7](bugs/us7-a-table-lay-on-a-workers-disk.md), [us9](bugs/us9-a-new-day-in-delta-stopped-the-retry.md), [us10](bugs/us10-minutes-were-read-as-a-zone.md), [us11](bugs/us11-waiting-lookups-stalled-searches.md), [us12](bugs/us12-a-refresh-undid-a-night.md), [ng1](bugs/ng1-late-rows-were-taken-for-other-ids.md), [ng2](bugs/ng2-baskets-hid-an-old-copy.md), [ue2](bugs/ue2-a-deal-of-the-day-held-every-night.md), [ue3](bugs/ue3-days-after-an-import-were-thin.md), [ue4](bugs/ue4-a-delivery-was-taken-for-a-hub.md), [uf4](bugs/uf4-erasing-the-last-buyer-held-the-night.md), [uf7](bugs/uf7-a-run-lost-its-date.md), [wd2](bugs/wd2-an-import-with-other-ids-passed.md), [wd3](bugs/wd3-wrong-times-passed-in-a-short-log.md), [wd4](bugs/wd4-three-late-rows-held-a-night.md), [wd5](bugs/wd5-a-sale-hid-a-stopped-feed.md), [wd6](bugs/wd6-an-undated-refresh-failed-the-dag.md), [de12](bugs/de12-a-multiplexer-outlived-its-node.md), [dr2](bugs/dr2-a-paused-writer-hung-an-export.md), [dr3](bugs/dr3-a-paused-fetch-blocked-the-next-command.md), [dr6](bugs/dr6-a-killed-fork-server-stalled-its-machine.md), [dr7](bugs/dr7-a-large-request-to-a-stopped-process.md), [hi1](bugs/hi1-one-cut-off-store-stopped-the-others.md), [hi2](bugs/hi2-a-driver-without-workers-kept-the-run.md), [hi3](bugs/hi3-a-rejoining-driver-gave-up.md), [k21](bugs/k21-the-cache-did-not-give-way.md), [k36](bugs/k36-a-power-cut-took-a-checkpoint.md), [kn8](bugs/kn8-a-drain-of-all-workers-repeated-tasks.md), [kn9](bugs/kn9-a-drain-while-the-driver-was-away.md), [us2](bugs/us2-an-adaptive-dask-scaled-to-zero.md), [us3](bugs/us3-zombies-in-a-workers-container.md), [us6](bugs/us6-a-full-worker-did-not-leave.md), [us8](bugs/us8-a-job-without-input-blocked-the-home.md) |
| The operator's tools | [op1](bugs/op1-an-old-run-deleted-the-current-refresh.md), [op2](bugs/op2-a-forked-child-lost-its-run-to-a-restore.md), [op5](bugs/op5-a-restored-catalog-deleted-a-later-refresh.md), [op6](bugs/op6-a-copy-that-was-cut-short-was-restored.md), [op7](bugs/op7-a-second-catalog-beside-a-restored-home.md), [op8](bugs/op8-an-open-reader-exported-another-run.md), [op10](bugs/op10-a-lost-pointer-emptied-a-restored-home.md), [op11](bugs/op11-a-repeated-upload-disowned-a-folder.md), [op12](bugs/op12-a-graph-that-0.2-stored-was-refused.md), [op13](bugs/op13-unknown-runs-were-kept-and-not-repaired.md), [op15](bugs/op15-an-old-client-deleted-from-upgraded-stores.md), [tc1](bugs/tc1-one-bad-read-left-vectors-out-of-a-backup.md), [tc2](bugs/tc2-a-backup-from-mid-run-deleted-the-published-run.md), [tc3](bugs/tc3-a-table-waited-after-a-restore.md), [tc4](bugs/tc4-a-denied-rollback-had-taken-effect.md), [tc5](bugs/tc5-an-old-standby-deleted-the-current-run.md), [tc7](bugs/tc7-verify-passed-after-one-bad-read.md), [tc9](bugs/tc9-a-killed-restore-left-its-settings.md), [uc2](bugs/uc2-a-catalog-put-back-by-hand-deleted-a-published-run.md), [uc3](bugs/uc3-adopt-took-what-an-open-refresh-shared.md), [op9](bugs/op9-a-rehearsal-blocked-the-originals-restore.md), [tc8](bugs/tc8-upload-could-not-mend-an-older-graph.md), [uc7](bugs/uc7-a-cp-that-was-cut-short-was-restored.md), [uc9](bugs/uc9-one-lost-object-opened-the-barrier.md), [tc10](bugs/tc10-a-rehearsal-exported-a-cancelled-run.md), [vc2](bugs/vc2-a-power-cut-shut-an-old-fleet-out.md), [vc4](bugs/vc4-a-failed-night-lost-its-version.md), [vc7](bugs/vc7-one-lost-pointer-stopped-a-home-restored-twice.md), [a repeated removal](bugs/a-repeated-removal-took-a-new-graph.md), [an equal blob](bugs/a-backup-excused-an-equal-blob.md), [vc1](bugs/vc1-a-table-waited-for-itself.md), [vc5](bugs/vc5-listing-graphs-founded-a-catalog.md), [vc6](bugs/vc6-a-killed-tables-scratch-stalled-the-night.md) |
| Exports and scratch | [tb1](bugs/tb1-a-late-upload-overwrote-the-next-export.md), [tb9](bugs/tb9-another-homes-run-had-the-place.md), [tb10](bugs/tb10-promote-exported-beneath-a-missing-mount.md), [ud3](bugs/ud3-a-touched-folder-lost-its-stamp.md), [ud5](bugs/ud5-an-export-landed-on-another-server.md), [us13](bugs/us13-a-table-was-marked-after-a-rollback.md), [K40](bugs/K40-a-repeated-rollback-went-back-twice.md), [hi4](bugs/hi4-a-deadline-stood-still-in-an-outage.md), [va1](bugs/va1-a-late-request-reopened-an-export.md), [va2](bugs/va2-a-queued-export-was-written-twice.md), [vc3](bugs/vc3-an-older-clients-folder-had-no-stamp.md), [dr4](bugs/dr4-embedded-scratch-outlasted-its-run.md), [us4](bugs/us4-a-table-left-its-run-in-the-temporary-folder.md), [us5](bugs/us5-a-full-log-failed-a-published-night.md), [st6](bugs/st6-a-refresh-could-not-end-without-the-cache.md), [dr5](bugs/dr5-scratch-was-made-again-for-all-to-read.md), [kn27](bugs/kn27-low-disk-kept-no-checkpoint.md), [va4](bugs/va4-a-refresh-failed-for-two-unreached-stores.md), [tb11](bugs/tb11-any-export-ended-a-backfills-protection.md), [wc1](bugs/wc1-an-export-took-the-next-ones-mark.md), [wc2](bugs/wc2-a-finished-export-failed-every-rollback.md), [wc3](bugs/wc3-a-promotion-was-rolled-back-twice.md), [wc8](bugs/wc8-a-rollback-stopped-a-readers-groups.md), [wc11](bugs/wc11-a-late-tidying-failed-the-next-export.md), [wc16](bugs/wc16-a-retry-got-the-rest-of-a-passed-deadline.md) |
| Earlier promises that are not kept | [au1](bugs/au1-five-members-outlast-one-loss.md), [au2](bugs/au2-a-blocked-leader-gets-45-seconds.md), [au3](bugs/au3-a-slow-download-has-no-bound.md), [au4](bugs/au4-no-rolling-upgrade-from-0.4.0.md), [au5](bugs/au5-a-driver-does-not-wait-for-its-scheduler.md), [au6](bugs/au6-a-run-passes-an-older-one.md), [au7](bugs/au7-a-wrong-frame-gets-no-second-try.md), [au8](bugs/au8-plan-misses-a-measured-night.md), [au9](bugs/au9-a-later-rollback-only-warns.md), [au10](bugs/au10-verify-passes-without-the-cache.md), [au11](bugs/au11-a-slow-clock-holds-a-run.md), [au12](bugs/au12-the-server-needs-no-token-on-loopback.md) |
| What the limits admitted | [k5](bugs/k5-a-refresh-kept-outgrown-counts.md), [k17](bugs/k17-groups-of-centres-hid-the-best.md), [k31](bugs/k31-a-paused-restore-switched-to-a-copy-that-had-gone.md), [kn1](bugs/kn1-an-appended-part-was-left-out.md), [kn2](bugs/kn2-empty-text-parts-passed.md), [kn3](bugs/kn3-a-feed-stopped-beside-another.md), [kn4](bugs/kn4-a-lost-oldest-day-passed.md), [kn5](bugs/kn5-a-shuffled-day-passed.md), [kn6](bugs/kn6-wrong-times-blocked-the-sound-nights.md), [kn7](bugs/kn7-null-became-a-product.md), [kn11](bugs/kn11-no-worker-without-the-catalog.md), [kn12](bugs/kn12-a-server-cut-off-from-the-catalog-lost-its-run.md), [kn14](bugs/kn14-one-member-permitted-a-saved-partition.md), [kn15](bugs/kn15-an-empty-machine-vouched-for-a-snapshot.md), [kn17](bugs/kn17-a-large-catalogue-flooded-the-lists.md), [kn18](bugs/kn18-a-wrecked-refresh-passed.md), [kn19](bugs/kn19-the-runbook-restored-a-bucket-by-hand.md), [kn20](bugs/kn20-a-paused-reader-lost-its-run.md), [kn21](bugs/kn21-a-sound-store-lost-a-confirmed-upload.md), [kn22](bugs/kn22-an-export-landed-on-a-workers-disk.md), [kn23](bugs/kn23-a-ninth-relation-was-flooded.md), [kn24](bugs/kn24-the-judges-lists-were-not-real-ones.md), [kn25](bugs/kn25-verify-said-nothing-of-a-lost-cache.md), [kn26](bugs/kn26-idle-strangers.md), [kn28](bugs/kn28-a-rollback-of-0.3-was-confirmed-and-lost.md), [kn30](bugs/kn30-the-documents-differed-on-12.0.md), [kn31](bugs/kn31-one-reader-ended-anothers-hold.md), [kn34](bugs/kn34-a-lost-second-day-passed.md) |
| Found by an outside test | [A server stopped following, and a step became a night](bugs/a-server-stopped-following.md) |
| Found by the fault tests | [`verify` saw one copy, once](bugs/a-verify-saw-one-copy-once.md) |
| Found on the way to 0.5.1 | [rd3](bugs/rd3-an-unreadable-note-stopped-every-commit.md), [rd4](bugs/rd4-a-copy-without-its-restore-is-backed-up.md), [rd1](bugs/rd1-verify-filled-the-gap-that-it-refused.md), [rd2](bugs/rd2-an-opened-copy-cannot-be-finished.md), [rb7](bugs/rb7-advice-that-had-been-followed.md), [rb8](bugs/rb8-a-retry-exports-what-0-3-rolled-back.md), [rc1](bugs/rc1-a-moments-room-costs-a-member-its-vote.md), [qa1](bugs/qa1-one-failure-of-rays-client-server.md), [rb3](bugs/rb3-verify-made-no-spares.md), [rb4](bugs/rb4-verify-missed-a-lost-note.md), [rb6](bugs/rb6-a-readers-verify-failed.md), [ra1](bugs/ra1-days-lost-after-few-stores-were-open.md), [ra2](bugs/ra2-a-long-loss-after-a-quiet-day.md), [ra3](bugs/ra3-a-live-table-is-heir-to-any-archive.md), [ra4](bugs/ra4-an-archived-successor-was-no-heir.md), [ra5](bugs/ra5-a-zstd-list-with-a-tail-of-zeros.md), [qb2](bugs/qb2-an-interrupted-restore-is-not-repeated.md), [qb3](bugs/qb3-a-restore-dropped-a-readers-hold.md), [qb4](bugs/qb4-a-full-disk-cost-a-member-its-vote.md), [cl1](bugs/cl1-a-write-off-left-out-a-tables-inputs.md), [cl2](bugs/cl2-status-advised-a-restart-for-an-older-member.md), [hm1](bugs/hm1-groups-passed-over-an-error.md), [hm2](bugs/hm2-a-refused-restore-had-switched.md), [hm3](bugs/hm3-a-reader-made-a-cut-copy-look-whole.md), [k28](bugs/k28-a-slow-store.md), [k38](bugs/k38-growth-was-taken-for-erasure.md), [k38](bugs/k38-missed-floors.md), [qb1](bugs/qb1-witnesses-in-two-zones.md), [qc1](bugs/qc1-another-users-blobs-were-never-deleted.md), [qc2](bugs/qc2-a-restore-let-a-rolled-back-run-be-marked.md), [qc3](bugs/qc3-a-reader-lost-its-run-in-a-folder-of-0-3.md), [qc4](bugs/qc4-reduced-vectors-turned-after-an-upgrade.md), [qc5](bugs/qc5-a-night-exported-what-0-3-had-rolled-back.md), [qc6](bugs/qc6-a-restored-run-refused-its-own-export.md), [qc7](bugs/qc7-adopt-deleted-a-cache-that-was-handed-on.md), [qc8](bugs/qc8-a-backup-did-without-what-retention-took.md), [qc9](bugs/qc9-a-table-without-workers-kept-the-turn.md), [qd1](bugs/qd1-a-sixth-store-let-lost-days-pass.md), [qd2](bugs/qd2-a-live-table-hid-another-feeds-stop.md), [qd3](bugs/qd3-a-longer-loss-passed.md), [qd4](bugs/qd4-one-erased-person-was-a-lost-day.md), [qd5](bugs/qd5-a-sound-gzip-was-half-written.md), [qd6](bugs/qd6-orders-in-delivery-hide-an-heir.md), [qd7](bugs/qd7-a-large-list-hid-a-failed-writer.md), [qe2](bugs/qe2-an-exported-refresh-was-taken-for-a-night.md), [qe3](bugs/qe3-a-table-wiped-a-killed-nights-scratch.md), [qe4](bugs/qe4-tls-cut-a-slow-answer-short.md), [qe5](bugs/qe5-a-night-is-backfilled-only-once.md), [rb1](bugs/rb1-a-late-writer-deleted-its-repeats-mark.md), [rb2](bugs/rb2-a-restore-hid-a-nights-delivery.md), [f22](bugs/f22-a-traceback-for-a-lost-scheduler.md), [zb1](bugs/zb1-replaced-workers-stopped-the-catalog.md), [zb2](bugs/zb2-an-upgrade-with-a-member-down.md), [zb3](bugs/zb3-an-empty-worker-agrees-with-a-resumed-member.md), [zb4](bugs/zb4-the-fence-shuts-out-the-same-format.md), [zc4](bugs/zc4-a-folders-rehearsal-exported.md), [zc5](bugs/zc5-a-verified-backup-is-refused.md), [zc6](bugs/zc6-a-throttled-note.md), [zc7](bugs/zc7-an-export-aborted-a-strangers-upload.md), [zc8](bugs/zc8-a-fence-that-named-itself.md), [ze1](bugs/ze1-an-open-order-made-the-archive-a-stopped-feed.md), [ze3](bugs/ze3-lost-days-passed-with-five-stores.md), [ze4](bugs/ze4-max-turnover-did-not-settle-a-states-move.md), [ze5](bugs/ze5-a-coarsened-day-is-taken-for-a-lost-one.md), [ze6](bugs/ze6-an-early-row-hides-an-heir.md), [ck1](bugs/ck1-a-day-lost-in-the-middle-passed.md), [ck2](bugs/ck2-a-repeat-as-a-backfill-cleared-every-concern.md), [f21](bugs/f21-a-socket-that-python-left-open.md), [k17](bugs/k17-a-table-missed-the-best.md), [k25](bugs/k25-a-split-catalog-waited-for-an-operator.md), [k3](bugs/k3-a-resumed-leader-overwrote-the-last-copy.md), [k48](bugs/k48-the-full-size-needs-more-memory.md), [ks17](bugs/ks17-one-list-can-miss-much.md), [le1](bugs/le1-one-path-on-two-disks.md), [le2](bugs/le2-a-repeated-removal-kept-the-record.md), [le3](bugs/le3-a-returning-type-had-an-old-stock.md), [le4](bugs/le4-a-failed-read-left-a-late-mark.md), [le5](bugs/le5-a-partial-export-freed-a-backfill.md), [le6](bugs/le6-adopt-read-what-retention-freed.md), [le7](bugs/le7-a-table-never-asked-for-its-turn.md), [me1](bugs/me1-a-trimmed-group-kept-its-score.md), [me2](bugs/me2-compare-assumed-a-type.md), [ni13](bugs/ni13-the-graph-hands-a-trace-back.md), [sw4](bugs/sw4-a-drain-as-the-leader-died.md), [uc8](bugs/uc8-older-releases-got-past-the-fence.md), [wb2](bugs/wb2-wb5-k39-ended-runs-keep-their-room.md), [wb6](bugs/wb6-a-copy-lacked-its-homes-restore.md), [we1](bugs/we1-a-write-off-trusted-a-restarted-store.md), [we2](bugs/we2-a-rehearsal-forgot-that-it-was-one.md), [we5](bugs/we5-two-machines-wait-for-an-empty-third.md), [x7](bugs/x7-kn16-only-stores-were-witnesses.md), [ya1](bugs/ya1-a-late-row-excused-a-missing-part.md), [ya2](bugs/ya2-the-dags-counted-a-rolled-back-night.md), [ya3](bugs/ya3-a-null-froze-the-stock.md), [ya4](bugs/ya4-a-failed-writers-table-was-served.md), [ya5](bugs/ya5-a-worker-that-died-at-the-start-froze-the-server.md), [ya6](bugs/ya6-groups-exited-0-after-a-rollback.md), [ya7](bugs/ya7-the-hourly-dag-lost-a-days-export.md), [yb1](bugs/yb1-a-snapshot-outlived-the-restored-order.md), [yb2](bugs/yb2-a-backup-lacked-the-current-runs-blob.md), [yb3](bugs/yb3-the-inputs-of-a-table-were-not-repaired.md), [yb4](bugs/yb4-older-edges-replaced-a-run-of-0.3.md), [yb5](bugs/yb5-a-revived-runs-vectors-were-not-repaired.md), [yb6](bugs/yb6-a-reader-exported-other-vectors.md), [yc1](bugs/yc1-a-reader-opened-without-a-hold.md), [yc2](bugs/yc2-a-refresh-depended-on-which-stores-answered.md), [yc3](bugs/yc3-a-slightly-distant-leader.md), [za2](bugs/za2-za6-more-half-written-lists.md), [za3](bugs/za3-a-hung-worker-kept-a-new-server-unready.md), [za4](bugs/za4-todays-write-refused-last-night.md), [za5](bugs/za5-a-harmless-restore-failed-a-retry.md), [zc1](bugs/zc1-one-rollback-locked-the-others-out.md), [zc2](bugs/zc2-no-export-behind-a-proxy.md), [zc3](bugs/zc3-a-late-table-of-biases.md), [zd1](bugs/zd1-a-revived-nights-shared-vectors.md), [zd2](bugs/zd2-a-flapping-link-left-no-hold.md), [zd3](bugs/zd3-a-resumed-refresh-lacked-a-shared-blob.md), [ze2](bugs/ze2-a-write-after-the-window-refuses-the-run.md) |

## Bugs of 3bd8dba

Each file says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost. See also
[the recorded histories](checking-the-frozen-list.md), [the home of 0.1](bugs/home-of-0.1-gave-a-traceback.md), [what they cost together](what-the-fixes-cost.md), [relieving a leader](relieving-a-leader.md), [the holds on sound nights](holds-on-sound-nights.md), [which table is outdated](which-table-is-outdated.md), [two weakened tests](two-weakened-tests.md).

| Area | Bugs |
|---|---|
| The method | [m1](bugs/m1-the-space-turned.md), [m2](bugs/m2-a-wrong-date.md), [m2b](bugs/m2b-many-dates-in-the-future.md), [m3](bugs/m3-a-new-market-was-refused.md), [m4](bugs/m4-a-hub-fled-its-visitors.md), [m5](bugs/m5-new-nodes-adrift.md), [m6](bugs/m6-incremental-missed-changes.md), [m7](bugs/m7-published-untested.md), [m8](bugs/m8-no-retry-after-the-stitch.md), [m9](bugs/m9-few-anchors.md), [m9b](bugs/m9b-few-landmarks-refused-sound-nights.md), [m10](bugs/m10-sound-graphs-refused.md), [m10b](bugs/m10b-a-crowd-was-refused.md), [m11](bugs/m11-long-names.md), [m12](bugs/m12-very-small-weights.md), [m13](bugs/m13-leaves-that-form-communities.md) |
| The estimate | [e1](bugs/e1-plan-on-one-machine.md) |
| The driver | [d1](bugs/d1-cut-off-leader-retrained.md), [d1b](bugs/d1b-cut-off-leader-remakes-scratch.md), [d2](bugs/d2-a-disputed-result.md), [d3](bugs/d3-one-worker-refused-the-night.md), [d4](bugs/d4-thread-dies-unnoticed.md), [d5](bugs/d5-retries-stay-on-one-worker.md), [d6](bugs/d6-straggler-never-raced-again.md), [d7](bugs/d7-blocked-leader.md), [d8](bugs/d8-spinning-scheduler.md), [d9](bugs/d9-leader-without-stores.md), [d10](bugs/d10-leader-short-of-memory.md), [d11](bugs/d11-new-version-discards-saved-partitions.md), [d11b](bugs/d11b-old-leader-restarts-a-newer-run.md), [d12](bugs/d12-a-late-loss-of-last-night.md), [d13](bugs/d13-late-commit.md), [d14](bugs/d14-looping-task.md), [d15](bugs/d15-remake-was-not-called-off.md), [d16](bugs/d16-long-remake-gives-up.md), [d17](bugs/d17-zombies.md), [d18](bugs/d18-silent-stores-blame-workers.md) |
| Found in recorded histories | [p1](bugs/p1-leader-without-workers.md), [p1b](bugs/p1b-leader-with-few-workers.md), [p1c](bugs/p1c-slow-job-relieves-a-sound-leader.md), [p1d](bugs/p1d-waits-in-series.md), [p1e](bugs/p1e-lossy-machine.md), [p2](bugs/p2-a-rollback-across-a-cut-link.md), [p3](bugs/p3-a-leader-that-loses-large-packets.md), [p4](bugs/p4-a-pause-put-off-the-scrub.md) |
| Storage nodes | [s1](bugs/s1-verify-covered-one-run.md), [s1b](bugs/s1b-verify-passed-over-lost-blobs.md), [s2](bugs/s2-upload-with-lost-blobs.md), [s2b](bugs/s2b-partition-saved-with-no-copy.md), [s3](bugs/s3-requeued-run-was-not-repaired.md), [s4](bugs/s4-late-sweep-of-a-snapshot.md), [s5](bugs/s5-busy-stores-taken-for-lost.md), [s5b](bugs/s5b-vanished-volume.md), [s6](bugs/s6-dead-disk-counted.md), [s7](bugs/s7-verify-read-the-cache.md), [s8](bugs/s8-one-lost-part.md), [s9](bugs/s9-silent-stores-hung-a-read.md), [s10](bugs/s10-scrub-multiplied-copies.md), [s11](bugs/s11-surplus-copies.md), [s12](bugs/s12-another-catalog-took-a-store.md), [s13](bugs/s13-removed-graph-stayed.md), [s14](bugs/s14-unsynced-copy-counted.md), [s15](bugs/s15-slow-disk-held-up-repairs.md) |
| The catalog, and security | [x1](bugs/x1-iceberg-runs-code.md), [x1b](bugs/x1b-a-planted-token-server.md), [x1c](bugs/x1c-a-manifest-outside.md), [x2](bugs/x2-current-folder.md), [x2b](bugs/x2b-numba-overwrites-a-file.md), [x2c](bugs/x2c-a-planted-cache.md), [x3](bugs/x3-dasks-folder.md), [x3b](bugs/x3b-the-lock-for-compiling.md), [x4](bugs/x4-a-flipped-bit-in-one-member.md), [x4b](bugs/x4b-reads-failed-under-a-sick-leader.md), [x5](bugs/x5-one-voter.md), [x6](bugs/x6-two-voters.md), [x6b](bugs/x6b-racing-rejoins.md), [x7](bugs/x7-snapshot-of-a-stopped-machine.md), [x7b](bugs/x7b-the-only-listener-is-lost.md), [x7c](bugs/x7c-clients-that-reach-only-etcd.md), [x7d](bugs/x7d-a-snapshot-with-memory.md), [x7e](bugs/x7e-a-witness-from-another-cluster.md), [x7f](bugs/x7f-two-clusters-with-the-same-witnesses.md), [x8](bugs/x8-waiting-for-an-operator.md), [x9](bugs/x9-idle-connections-kill-etcd.md), [x10](bugs/x10-idle-connections-stall-dask.md), [x10b](bugs/x10b-strangers-crowd-etcd.md), [x11](bugs/x11-guest-scratch-folder.md), [x11b](bugs/x11b-a-taken-name.md), [x12](bugs/x12-secret-in-a-url.md), [x12b](bugs/x12b-more-urls-with-secrets.md), [x12c](bugs/x12c-a-reply-that-quotes-a-token.md), [x12d](bugs/x12d-a-password-in-a-readers-home.md), [x13](bugs/x13-readable-blobs.md), [x13b](bugs/x13b-a-swapped-disk-was-open.md), [x14](bugs/x14-a-stalled-leader-confirms-renewals.md), [x15](bugs/x15-the-current-disk-passed-over.md), [x16](bugs/x16-request-kills-a-store.md), [x16b](bugs/x16b-a-listing-that-swelled.md) |
| Dask, Ray, buckets and folders | [g1](bugs/g1-an-old-client-overwrites-a-new-catalog.md), [g2](bugs/g2-other-driver-discards-saved-partitions.md), [g3](bugs/g3-a-later-night-overtakes.md), [g4](bugs/g4-a-distant-writer-never-wins.md), [g5](bugs/g5-readers-starve-the-driver.md), [g6](bugs/g6-a-slow-bucket-stops-the-run.md), [g7](bugs/g7-a-paused-writer-locks-the-folder.md), [g8](bugs/g8-a-folder-home-on-two-machines.md), [g8b](bugs/g8b-the-move-strands-a-run.md), [g9](bugs/g9-first-failure-is-final.md), [g9b](bugs/g9b-no-process-for-a-task.md), [g10](bugs/g10-paused-ray-driver-keeps-the-port.md), [g11](bugs/g11-one-live-night-fails-another.md), [g12](bugs/g12-copied-home.md), [g13](bugs/g13-clock-steps-back.md), [g14](bugs/g14-plugin-sent-once.md), [g15](bugs/g15-one-store-of-two.md), [g16](bugs/g16-rays-head-kills-the-driver.md), [g17](bugs/g17-a-short-outage-ends-the-command.md), [g18](bugs/g18-a-damaged-log-locks-the-home.md), [g19](bugs/g19-read-error-taken-for-a-loss.md), [g20](bugs/g20-killed-drivers-leftovers.md), [g21](bugs/g21-a-reader-that-cannot-write.md), [g22](bugs/g22-a-deposed-driver-commits-rosters.md), [g23](bugs/g23-late-sweep-in-a-bucket.md), [g24](bugs/g24-given-client.md), [g25](bugs/g25-a-neighbour-under-catalog.md), [g26](bugs/g26-workers-without-the-folder.md), [g27](bugs/g27-ray-client-never-reconnects.md), [g28](bugs/g28-saved-into-an-empty-mount-point.md), [g29](bugs/g29-stamp-of-another-user.md), [g30](bugs/g30-one-port-resumed-run.md), [g31](bugs/g31-a-cluster-that-had-scaled-to-zero.md), [g32](bugs/g32-hidden-processes.md) |
| Runs and exports | [r1](bugs/r1-stale-input-replaced-a-newer-night.md), [r2](bugs/r2-a-refused-upload-broke-later-nights.md), [r3](bugs/r3-an-export-inside-an-export.md), [r4](bugs/r4-rejected-input-returned-under-another-name.md), [r4b](bugs/r4b-a-stamp-made-rejected-rows-new.md), [r5](bugs/r5-a-repeat-ignored-changed-settings.md), [r6](bugs/r6-a-rolled-back-night-was-delivered.md), [r6b](bugs/r6b-a-store-that-will-not-copy.md), [r6c](bugs/r6c-a-rollback-missed-an-earlier-place.md), [r7](bugs/r7-an-export-was-forgotten.md), [r8](bugs/r8-replaced-ids-were-published.md), [r8b](bugs/r8b-a-halved-night-was-said-to-have-wrong-ids.md), [r8b](bugs/r8b-guests-held-a-sound-night.md), [r9](bugs/r9-partly-permuted-ids-were-published.md), [r10](bugs/r10-a-lost-feed-was-excused.md), [r11](bugs/r11-an-unanswered-rollback-went-back-twice.md), [r12](bugs/r12-the-fleet-gave-up-an-export-in-seconds.md), [r13](bugs/r13-an-upload-failed-on-one-lost-answer.md), [r14](bugs/r14-paths-that-took-turns-were-held.md), [r15](bugs/r15-a-damaged-export-was-marked-complete.md), [r16](bugs/r16-a-child-ends-its-parents-hold.md), [r17](bugs/r17-an-export-needed-hard-links.md), [r17b](bugs/r17b-half-a-claim.md), [r18](bugs/r18-a-resumed-run-missed-an-unknown-relation.md), [r19](bugs/r19-settings-were-ignored-in-silence.md), [r20](bugs/r20-status-warned-of-a-sound-queued-run.md), [r21](bugs/r21-a-doubled-slash-crashed.md), [r22](bugs/r22-queued-runs-go-in-any-order.md), [r23](bugs/r23-another-spelling-of-an-old-path.md), [r24](bugs/r24-a-backfill-became-current.md), [r24b](bugs/r24b-a-fading-burst-was-held.md) |
| Inputs and readers | [i1](bugs/i1-a-forked-reader-ruins-the-catalog.md), [i2](bugs/i2-pandas-ids.md), [i3](bugs/i3-series-of-exclusions.md), [i4](bugs/i4-renamed-columns.md), [i5](bugs/i5-ids-that-changed-kind-were-published.md), [i6](bugs/i6-stray-quotes.md), [i6b](bugs/i6b-a-quote-in-an-unread-column.md), [i7](bugs/i7-exclude-edges.md), [i8](bugs/i8-window-bounds.md), [i9](bugs/i9-graph-without-edges.md), [i10](bugs/i10-a-forked-reader-of-a-bucket-hangs.md), [i11](bugs/i11-arrow-backed-times.md), [i12](bugs/i12-newer-encodings.md), [i13](bugs/i13-bad-row-not-skipped.md), [i14](bugs/i14-iceberg-schema-change.md), [i15](bugs/i15-times-of-spark-wrapped-around.md), [i16](bugs/i16-two-odd-frames-were-refused.md) |
| Found by testers of the core | [k1](bugs/k1-a-cancelled-runs-permits.md), [k2](bugs/k2-a-late-removal.md), [k3](bugs/k3-a-torn-file-of-compiled-code.md), [k4](bugs/k4-a-reader-kept-its-first-stores.md), [k5](bugs/k5-a-catalog-stayed-full.md), [k6](bugs/k6-a-late-receipt.md), [k7](bugs/k7-cancelled-runs-pushed-out-saved-partitions.md), [k8](bugs/k8-a-leader-did-not-know-new-stores.md), [k8b](bugs/k8b-a-new-node-left-scratch-behind.md), [k9](bugs/k9-refreshes-hid-a-backfill.md), [k10](bugs/k10-a-retry-was-not-counted.md), [k11](bugs/k11-a-reader-let-go-before-it-held-again.md), [k12](bugs/k12-old-pairs-were-scored-as-the-newest.md), [k13](bugs/k13-turned-back-onto-noise.md), [k14](bugs/k14-nights-forgotten-behind-refreshes.md), [k15](bugs/k15-erased-pairs-stayed-in-the-record.md), [k16](bugs/k16-the-record-of-pairs-took-too-much-memory.md), [k17](bugs/k17-an-old-pair-in-another-relation.md), [k17b](bugs/k17b-a-pair-that-tonight-trains-on.md), [k18](bugs/k18-a-long-rollback.md) |
| Found by testers of the clients and connectors | [c1](bugs/c1-an-undated-table-excused-a-backfill.md), [c2](bugs/c2-equal-dates-turned-the-checks-off.md), [c3](bugs/c3-a-killed-export-took-the-next-place.md), [c4](bugs/c4-the-index-missed-scattered-answers.md), [c5](bugs/c5-refreshes-had-sound-nights-held.md), [c6](bugs/c6-a-paused-reader-lost-its-run.md), [c7](bugs/c7-a-fresh-night-hid-a-backfill.md), [c8](bugs/c8-a-corrected-delta-table-was-held.md), [c9](bugs/c9-the-top-of-a-joined-file-became-a-row.md), [c10](bugs/c10-exclude-edges-and-a-file-of-tables.md), [c11](bugs/c11-an-empty-folder-on-each-worker.md), [c12](bugs/c12-a-paused-verify-called-a-deleted-run-sound.md), [c13](bugs/c13-ids-in-a-delta-partition.md), [c14](bugs/c14-a-second-header.md), [c15](bugs/c15-a-table-whose-bucket-is-away.md), [c16](bugs/c16-tasks-left-on-a-users-client.md), [c17](bugs/c17-very-small-weights.md), [c18](bugs/c18-a-hint-that-lags.md), [c19](bugs/c19-a-failing-disk-as-bad-input.md), [c20](bugs/c20-two-spellings-of-a-table.md), [c21](bugs/c21-a-compressed-iceberg-version-was-missed.md), [c22](bugs/c22-a-time-beyond-the-calendar-failed-the-run.md), [c23](bugs/c23-an-unfinished-folder-was-read.md), [c24](bugs/c24-a-long-id-in-a-folders-name.md), [c25](bugs/c25-strings-of-another-type-changed-a-csvs-ids.md), [c26](bugs/c26-chunks-of-categories-were-refused.md), [c27](bugs/c27-an-imported-iceberg-file-lost-its-partition.md), [c28](bugs/c28-a-column-of-nulls-could-not-be-skipped.md), [c29](bugs/c29-a-nanosecond-crossed-a-bound.md) |
| Found by testers of the operator's tools | [o1](bugs/o1-a-blank-catalog-took-the-right-disks.md), [o2](bugs/o2-members-that-moved-together.md), [o3](bugs/o3-a-restored-catalog-deleted-a-later-graph.md), [o4](bugs/o4-a-readers-mark-was-lost.md), [o5](bugs/o5-a-former-store-kept-removed-runs.md), [o6](bugs/o6-a-replaced-store-looked-whole.md), [o6b](bugs/o6b-a-swapped-disk-looked-whole.md), [o6c](bugs/o6c-no-warning-of-copies-beside-0-3.md), [o6d](bugs/o6d-a-new-store-was-never-counted.md), [o6e](bugs/o6e-no-leader-no-warning.md), [o6f](bugs/o6f-a-moved-store-looked-whole.md), [o6g](bugs/o6g-a-name-that-moved.md), [o6h](bugs/o6h-an-outage-of-dns-cut-open-connections.md), [o6i](bugs/o6i-an-upload-counted-on-old-machines.md), [o7](bugs/o7-verify-passed-over-a-runs-snapshot.md), [o8](bugs/o8-root-took-the-credentials.md), [o9](bugs/o9-an-upload-beside-stores-that-were-taken-out.md), [o10](bugs/o10-a-return-by-0-3.md), [o11](bugs/o11-taking-a-store-out-turned-readers-away.md), [o12](bugs/o12-workers-did-not-know-new-stores.md), [o13](bugs/o13-verify-passed-over-far-copies.md), [o14](bugs/o14-control-codes-in-metrics.md), [o15](bugs/o15-one-lost-graph-hid-the-others.md), [o16](bugs/o16-folders-that-were-copied-in-turn.md) |
| Found by testers of the promises | [h1](bugs/h1-two-rollbacks-at-once.md), [h3](bugs/h3-a-dead-link-to-the-catalogs-leader.md), [h4](bugs/h4-corrupt-scratch-again-and-again.md), [h5](bugs/h5-a-paused-dask-worker-kept-its-scratch.md), [h6](bugs/h6-bad-input-waited-for-a-worker-that-was-cut-off.md) |
| Followed up from leads | [l1](bugs/l1-a-graph-was-removed-under-a-submission.md), [l2](bugs/l2-a-backup-from-during-an-upload.md), [l3](bugs/l3-an-emptied-place-was-claimed-again.md), [l4](bugs/l4-text-with-two-readings.md), [l5](bugs/l5-a-store-emptied-under-its-stamp.md), [l6](bugs/l6-a-failed-run-keeps-more-than-its-partitions.md), [l7](bugs/l7-the-wrong-kernel-was-loaded.md), [l8](bugs/l8-a-lost-rollback-took-anothers-for-its-own.md), [l9](bugs/l9-a-reader-was-told-of-a-loss.md), [l10](bugs/l10-one-lost-blob-ended-the-scores.md), [l11](bugs/l11-a-deadline-waited-for-an-export.md), [l12](bugs/l12-a-stream-was-empty-the-second-time.md) |
| Found by testers of the fixes | [f2](bugs/f2-a-restored-catalog-took-the-later-disks.md), [f3](bugs/f3-another-clusters-counts-condemned-disks.md), [f4](bugs/f4-a-foreign-disk-counted-as-a-voter.md), [f5](bugs/f5-a-hold-was-renewed-at-an-old-address.md), [f6](bugs/f6-a-disk-of-0-3-was-set-aside.md), [f7](bugs/f7-a-member-far-behind-could-not-move.md), [f8](bugs/f8-later-disks-beside-a-restored-one.md), [f9](bugs/f9-a-copy-joined-the-live-catalog.md), [f10](bugs/f10-a-crash-forgot-the-doubt.md), [f11](bugs/f11-a-reader-planted-an-address.md), [f12](bugs/f12-a-hold-passed-for-an-era.md), [f13](bugs/f13-a-member-that-was-passed-over-led-again.md), [f14](bugs/f14-a-doubt-that-came-to-nothing.md), [f15](bugs/f15-ready-before-its-witnesses-listened.md), [f16](bugs/f16-a-disk-that-only-lagged-was-kept-out.md), [f17](bugs/f17-only-the-restored-disk-knew.md), [f18](bugs/f18-a-copy-is-ready-while-it-calls-its-original.md), [f19](bugs/f19-a-join-waited-for-a-name.md), [f20](bugs/f20-a-torn-record-was-taken-for-a-restore.md), [n1](bugs/n1-deleted-rows-excused-a-backfill.md), [n2](bugs/n2-wrong-dates-in-a-table-that-never-changes.md), [n3](bugs/n3-an-escaped-quote-closed-a-field.md), [n4](bugs/n4-a-refresh-that-moved-the-window-was-held.md), [n5](bugs/n5-a-dated-table-excused-a-backfill.md), [n6](bugs/n6-a-loose-crowd-was-refused.md), [n7](bugs/n7-expiring-rows-had-every-night-held.md), [n8](bugs/n8-placeholders-hid-a-relations-end.md), [n9](bugs/n9-the-end-of-a-sale-was-held.md), [n10](bugs/n10-a-log-whose-edges-recur.md), [n11](bugs/n11-a-table-that-loses-its-newest-rows.md), [n12](bugs/n12-several-runs-a-day-hid-a-daily-table.md), [n13](bugs/n13-another-table-hid-a-backfill.md), [n14](bugs/n14-refreshes-counted-as-nights.md), [n15](bugs/n15-a-live-table-older-than-its-window.md), [n16](bugs/n16-hourly-runs-and-an-old-file.md), [n17](bugs/n17-the-end-of-a-wreck-excused-the-next.md), [n18](bugs/n18-a-weekend-made-nights-of-refreshes.md), [n19](bugs/n19-a-backfills-strays-reached-last-night.md), [n20](bugs/n20-a-table-for-each-day.md), [n21](bugs/n21-one-wrecked-refresh-in-a-window.md), [n22](bugs/n22-a-second-table-hid-a-backfill.md), [n23](bugs/n23-a-live-table-older-than-its-archive.md), [n24](bugs/n24-orders-dated-ahead-in-a-live-table.md), [n25](bugs/n25-a-small-relations-wreck.md), [n26](bugs/n26-a-weekend-put-refreshes-out-of-turn.md), [n27](bugs/n27-a-sale-ended-beside-a-late-feed.md), [n28](bugs/n28-one-wrecked-full-night-among-refreshes.md), [n29](bugs/n29-a-backfill-with-one-table-fewer.md), [n30](bugs/n30-a-live-table-that-just-left-its-archive.md), [n31](bugs/n31-returning-rows-excused-wrong-ids.md), [n32](bugs/n32-a-table-for-each-week.md), [n33](bugs/n33-growth-passed-for-a-flood.md), [n34](bugs/n34-returning-edges-excused-another-space.md), [n35](bugs/n35-a-refresh-went-back-to-yesterdays-window.md), [n36](bugs/n36-a-weekend-gave-a-wreck-another-turn.md), [n37](bugs/n37-growth-was-judged-for-the-whole-graph.md), [n38](bugs/n38-a-wrecks-neighbours-drifted-back.md), [n39](bugs/n39-refreshes-whose-rows-recur.md), [n40](bugs/n40-a-refresh-that-starts-again.md), [n41](bugs/n41-an-alternating-relation-was-held-for-good.md), [n42](bugs/n42-a-rare-trim-was-held.md) |
