# A folder is read as its writer meant

**The problem.** A folder was the sum of its files, less those that begin with `.` or `_`. A failed Databricks write and its retry
gave 12,001 edges for 6,000, and published a node that was never committed. In the other direction, EMR's `day=2_$folder$`, an
emptied partition's marker, an empty part or a manifest had a sound table refused.

**Options.**

| Option | Verdict |
|---|---|
| Refuse every folder that has a writer's records | Safe, but Databricks leaves them in every folder that it writes. |
| Read only what a record lists | Loses rows in silence. Databricks vacuums its markers, and a daily Redshift `UNLOAD` into one prefix has a manifest of the last day alone. |
| Leave out what a record rules out, and refuse where it and the folder disagree | Chosen. |

**The design.** Two passes, both pure functions of the listing. `naming` says by name and size which files could be data.
`commits` reads the records. There are two kinds of those:

- *A commit* names its transaction, and so do its files. A file is out if its transaction began and did not commit, if the commit
  does not list it, or if a later commit removed it. With no marker left, it is in. A write that is committed in one partition and
  only started in another is refused.
- *A manifest* describes one write. An unlisted file is out only if it has that writer's kind of name, lies beside listed files,
  and is no newer than the manifest. Anything else could be an append, so the folder is refused. A copy may reorder the times, and
  then the folder is refused too. A first version of the test met that, when its upload crossed a second.

Athena's manifest is ignored, since it also lists what a failed query wrote.

**Empty parts.** Text and nameless parts of 0 bytes are how Hive and BigQuery write no rows. Parquet with no rows still has a footer, so
a `.parquet` file of 0 bytes is more likely one that a writer has just opened. It is left out only under a `_SUCCESS`, or by a manifest's word.

**Staged or unfinished.** Flink, Hive and Impala show nothing until they commit, so their staged files are left out. Hadoop's
`_temporary/` and Beam move files into view one by one, so those folders are still refused.

**Not tested against the writers.** Their files were rebuilt from knowledge of their layouts. Arrow and DuckDB wrote their own.

**Cost.** One request for each commit marker and manifest. Listing 5,000 plain files took 12.3 CPU seconds, and 13.4 before, on a busy machine.

## What a second reader found

Names were trusted too widely, in both directions. Rows in `b.parquet.done` or `b.pending`, which 0.4 read, were dropped in silence. Now only an empty `.done` is
a marker, and Flink's pending files need their `_`. And a pipeline's own `_manifest.json` or `_committed_offsets` had a sound folder refused as damaged. A manifest
now needs its `entries`, and a commit a digit in its name. The new guess of `|` as a delimiter read `auth0|1 tea` as the ids `auth0` and `1 tea`, so such a line now asks for the delimiter.
