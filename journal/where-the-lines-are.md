# Where the lines are

The source had 78,236 lines at 2f57ed43, and was to end under 68,817. This pass left the behaviour alone, and
looked for what could simply go. It aimed at 4,000 lines and **took out 493.** The rest takes decisions
about features, which are listed below. [A second pass](#a-second-pass) found no more.

| Kind of line, at 2f57ed43 | Lines |
|---|---|
| Code | 49,748 |
| Blank | 12,274 |
| Docstrings | 8,823 |
| Imports | 6,887 |
| Comments | 504 |

## What each change gained

| Change | Lines |
|---|---|
| 51 small modules folded into the concepts that they serve | 393 |
| The options for reading files, declared once for eight commands | 64 |
| One way to open a descriptor, lock a folder, give a file away, batch keys and encode for etcd | 25 |
| A parameter of the generator that nothing passed | 11 |

A fold gains under eight lines, and not the twenty that its header takes: the docstring is still needed, and so are most
imports. Folds that would have made a circle, or brought NumPy or Arrow into a light process, were undone.

The word *mark* no longer means a reader's lock on a folder (`Holds.lock`), a hash of a run's input
(`input_hashes`) or a disk's identity (`disk_id`).

## What gained nothing

- **Dead code.** Outside `pipeline/`, vulture named only callbacks of libraries and public methods. A second search
  resolved every attribute through mypy's types, so that a common name could hide nothing. What it found unread is
  stored, served as JSON, unpacked or reached through a protocol.
- **Code written twice.** With all variables renamed alike, 15 groups of statements are equal in the whole source.
  Nearly all are single calls.
- **Wrappers.** Outside `pipeline/`, `dataflow/`, `following/` and `kernels/`, 30 short one-line functions without a
  docstring have one caller or none. They name a condition or implement a protocol.
- **One `Files` for folders and buckets,** estimated at 400. The log already has one. An export's `Folder` and `Bucket`
  share the names of its methods, and not their rules: a partial file and a claim, a copy that a store may refuse,
  uploads in parts, and errors that send the work to another machine. Only the few lines that read, list and delete
  are alike.
- **One loop that keeps processes alive,** estimated at 300. Starting, the pause between tries and the detection of hangs
  are shared already (`children`, `processes.attempts`, `hangs`). What is left in each keeper is its own sign of
  life and its own way of starting again: on demand, by a pipe, by a greeting, or by a stopped process's status.
- **Fewer lines for the same code.** Wrapped signatures take 2,200 lines and wrapped imports 667. Shorter names for
  types, or importing modules in place of names, would change the count and help no reader. So they stay.

## What could still go

These are the sizes of today's modules, or rough shares of them. None was built. **Each withdraws something that
the manual offers,** or is a redesign that needs the fault tests.

| Would go | Lines | What it costs |
|---|---|---|
| A cluster on bare machines: `cluster/` but its fork server, and etcd's client | 6,800 | Users need Dask or Ray, and a bucket or a shared folder |
| Running etcd ourselves: `membership/`, marks, the chain, `cluster restore` (part of the above) | 3,200 | A cluster needs an etcd of the user's own |
| The HTTP server | 2,300 | Users put the reader behind their own |
| The generator, `evaluate`, `report` and `demo` | 1,700 | The first thing that a new user runs |
| `analysis/` | 1,100 | `groups`, `explain` and `compare` |
| Catalogs of 0.4 and earlier: most of `upgrade/`, the barrier, the decoys and the bolt | 700 | Such homes go through 0.6 first |
| One way to write an export, in place of the fleet's, the client's and a reader's | 550 | A redesign |
| Ray | 550 | Users need Dask |
| One leader's loop for callers and coordinators | 500 | A redesign of what the promises rest on |
| No `_SUCCESS` after a rollback | 300 | A promise |
| Telling a plain copy that was cut short, or put back | 300 | A promise |
| Ordering runs that have neither dates nor times (`undated`, and its sketches) | 250 | Such runs need `--date` |
| The remaining small modules, mostly in `pipeline/` | 200 | Nothing, once no other change is under way there |

Without a choice among the first six, the source cannot return to 68,817 lines.

## A second pass

At a831d925 the source had 80,955 lines. This pass read the largest modules of `cli/`, `home/`, `inputs/`, `published/`,
`serving/` and `runs/`, about a sixth of the source, and searched all of it by program. It hoped for leftovers of the
removed designs, and found none. So it made the source easier to follow, and **78 lines longer.**

| Change | Lines |
|---|---|
| The commit log, `log_catalog`, knows no leader, release, restore or copy. `bucket_catalog` adds those, in 112 lines | +44 |
| `cli.runs`, `runs.submission` and `inputs.text` each lost a second job, and the maps of three packages name more of their modules | +54 |
| One class is called `Mark`: a catalog member's. The others are `Flag`, `Milestones` and `Finish`. The gate's witnesses are *sentinels* | +2 |
| Two small modules folded, and imports that a command repeated for no gain at its start | -22 |

| Search | Found |
|---|---|
| vulture | Only names that libraries call, annotations, fields of tuples that are unpacked or compared whole, and public methods |
| Optional parameters that no call in the source passes | Two with no use. The others are public, clocks that tests replace, or passed by `partial` and `super` |
| Functions with equal bodies, once their variables are renamed alike | Eleven groups, nearly all of a few lines, and alike by chance |
| Places that share six lines | 183 pairs. Of the 60 longest, nearly all are lists of constants or arguments, and the signatures of protocols |
| The words refresh, twin, listener, heir and steady | Each now means something else, or reads what 0.5 stored |
| Mentions of earlier versions | Over a hundred, nearly all for reading stored data or shutting an old release out |

What was read is nearly all features and guards: `inputs.text` is mostly refusals of files that have two readings.
Of the remaining small modules, most are one concept or have several users, and a fold gains under ten lines.

Two stored names still say *mark*: the output `Numbered.marked`, and the field `marks` of a split's labels. Rename them
when `CODE_VERSION` is next raised.

The checks still have two places, and the outputs several, since each spans layers. `runs.checks` and `runs.recall` need
a run's record, which lies above the pipeline, and the pipeline calls `checks/`. Likewise tasks write an output's bytes
(`published.export`), the catalog records it (`runs.exporting`), and a driver deals it out (`driver.exports`). One package
for either would break the rule that imports point downward, and would save no line. `runs.ledger`, at over 800 lines, is the
longest module. Its rollback would make a module, but needs the ledger's keys moved out first, or the two form a circle.
