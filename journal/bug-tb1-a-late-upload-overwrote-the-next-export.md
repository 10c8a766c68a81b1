# A late upload overwrote the next run's export (tb1)

**Found by** an outside test of exports.

**How it showed.** A writer was paused. Its place in a bucket was emptied, and took the next run's export. The writer woke, and replaced `vectors.npy` under the new `_SUCCESS`. In Parquet it added a file. A folder had the same hole after `rm -r place/*`, which spares hidden files.

**The cause.** The writer looked at the claim, and then uploaded with no condition.

**The fix.** Every file is written under a hidden name, the claim is checked, and a link or a copy gives it its name. Whoever claims a place first deletes the hidden files there. So a late writer either sees the new claim, or has nothing left to copy.

| Option | Why not |
|---|---|
| Only conditional creates | They stop the overwrite and not the added file, and our library has none for an upload in parts |
| A tag in every name | The names of `npy` and `word2vec` are documented, and a loader of Parquet reads every name |
| Without the right to delete, overwrite the hidden file with nothing | A delayed twin of the copy would then empty the real file |

A store that will not copy gets a conditional create, and the writer removes its file if the claim has changed meanwhile.

**What is left.** S3 copies at most 5 GB in a request, and a conditional create must fit in memory, which we limit to 512 MB. A file that can take neither way is uploaded as before. If the claim has changed afterwards, its writer removes `_SUCCESS` and the file, so that no wrong export stands unless it dies just then. Closing this takes a copy in parts, or a conditional completion. obstore 0.12 has neither.

**The cost.** In a bucket, a copy, a delete and a look for each file. A file of over 5 GB has its first 5 GB uploaded twice. Without the right to delete, an export takes twice the room. None of this was timed.

**The tests** are in `tests/export/test_reused_places.py`.
