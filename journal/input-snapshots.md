# Fixing the input: copy bytes, decode in tasks

**Problem.** Workers share no disk, and a retry must read exactly what the first attempt read. The snapshot is
serial, in the client, and ahead of everything else.

**Choice.** The client reads only footers, and copies files undecoded into 16 MiB blobs of 256 KiB sections. A split
names byte ranges, so one reader serves blobs and S3 (with `If-Match`) and cannot tell them apart. Splits follow from
row counts alone. Re-encoding in the client was not built: at the decoding cost below it would add about 20 CPU
seconds at 300 M edges, before any encoding, on one machine.

Single runs, into a folder of blobs, on a shared 32-core machine with the files in the page cache:

| Input | Snapshot, wall | CPU | Fingerprint alone | Reading a split, CPU a row |
|---|---|---|---|---|
| Market, 20 M edges | 0.5 s | 1.2 s | 0.06 s | 50 ns |
| Market, 300 M edges, 3.4 GB | 5.0 s | 17 s | 0.5 s | 63 ns |
| 20 M edges in one CSV file, 0.9 GB | 8.0 s | 10 s | 0.06 s | 315 ns |
| 20 M edges in one row group | 0.3 s | 0.7 s | 0.04 s | 812 ns |

The last two rows are known limits. Text is scanned once in the client, a thread to a file, because the row count
decides the layout and one `007` anywhere decides the ids' type. Arrow cannot seek within a row group, so a giant one
costs time that grows with its square; we kept memory bounded and accepted that.

**What fuzzing found.** Changing one byte of a small Parquet file at a time:

- A damaged footer made `RowGroupMetaData.column` **abort the process** (PyArrow 27), which no `except` can catch.
  A buffered read reports the same damage as an error, so `parquet._check_chunks` begins one first and stops it.
- A damaged page gave dictionary indices outside the dictionary, and a later use of them was a segmentation fault.
  Arrow does not check them, and our check had a shortcut for a dictionary of one name. The shortcut is gone.

After both fixes, each of the file's 4,018 bytes gave either `BadInputError` (2,720) or rows (1,298). The file had no
page checksums, so some of those rows will have been wrong; `synth` writes checksums, and the docs ask for them.
