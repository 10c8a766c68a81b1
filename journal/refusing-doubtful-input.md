# Refusing input that would be misread

Delta, Iceberg and Hive partitions have since become readable: see [Tables as they are](tables-as-they-are.md).

**Problem.** An outside test gave us three ordinary inputs, and each run succeeded with a wrong result. A Delta table
gave 199,871 rows where the table had 99,871. Spark's `partitionBy` of the type and relation columns gave every node
the type `node`. And `--home s3://retail/home` published into a local folder named `s3:`. The common cause was that
we had rules for what to skip and what to assume, and never looked at what we had skipped.

**Options.** We could read these formats, warn about them, or refuse them. Reading them is a feature of its own, and
each needs a library. A warning is lost in the log of a nightly job. So we refuse, and name what we found. Disks and
S3 now list all files, hidden ones included, and pass the names through one set of rules in `inputs/naming.py`.

**Other cases of the same kind**, found by reading the code for every skip and every default, are listed in
`docs/input.md`. One was our own. `synth` writes `edges.partial/` so that half a graph cannot be run, but a graph
with `nodes/` alone is valid, so that folder would have been run with no edges.

**What is still assumed.** A partition key that is not the name of a column we use, such as `event=view/`, is ignored
like any other unused column. A graph given as a single file is read as that file, even if it lies inside a table.
Two files with unrelated names and the same rows are read as duplicate edges.

**Long messages.** A 2 KB file with a type name of 9 MB made an error too large for the catalog. Names are now limited
to 256 bytes. Column names, header lines and Arrow's own messages can be long too, so instead of trimming each place
that quotes them, `UsageError` keeps the first and last 500 characters, which hold the file and the advice.

**Uploads.** A refused upload had already copied its files, and could not delete them: all uploads to a name shared a
space in which blobs are named by content, so some might have been the stored graph's. Checking the name first would
not help two uploads that race. Sweeping the space of all but the winner's blobs would be unsafe while other parts are
being written. So each attempt now has a space of its own, and whoever finds a part stored sweeps that part's other
spaces. The price is that repeating an upload no longer restores blobs of which every copy was lost.
