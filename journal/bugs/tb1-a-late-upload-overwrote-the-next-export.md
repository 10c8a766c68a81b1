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

**What that left.** S3 copies at most 5 GB in a request, and a conditional create must fit in memory, which we limit to 512 MB. A file that can take neither way is uploaded as before. If the claim has changed afterwards, its writer removes `_SUCCESS` and the file, so that no wrong export stands unless it dies just then. Closing this takes a copy in parts, or a conditional completion. obstore 0.12 has neither.

**The cost.** In a bucket, a copy, a delete and a look for each file. A file of over 5 GB has its first 5 GB uploaded twice. Without the right to delete, an export takes twice the room. None of this was timed.

**The tests** are in `tests/export/test_reused_places.py`.

## Large files

An upload in parts that is still open is as good as a hidden file: it was begun before the writer's last look at the claim, and fails once it is aborted. So whoever claims a place now lists and aborts those that have an export's names.

| Option | What we found |
|---|---|
| A conditional completion, or a copy in parts | The library has neither. Our own upload would lose its settings for encryption, and a condition stops no added file |
| Signing requests ourselves | The library does not give out the credentials that it has found |
| **Having the library sign them** | It signs all of an endpoint's URL, with a query. SeaweedFS then listed and aborted the upload, and the writer got `NoSuchUpload`. AWS was not tried |

A writer looks whether the store shows its hidden upload. If not, it tries the copy whatever the size. If that fails too, the export is refused, unless the place has the run's ID in its name.

**A second bug.** A writer whose file had come in time, and who was paused before its look afterwards, took back the next export's file of that name. Files that are not copied now carry their claim's tag as an attribute. A writer takes back only its own, and no export accepts another's.

**The cost.** One request for each claim on S3, and one for each large file.

## Keys that may not list uploads

If the paused writer's keys may list uploads and the next one's may not, the next sees nothing. Since zc7, an upload that is seen is no longer aborted, and keeps the next export out.

| Option | What it would refuse |
|---|---|
| Refuse such keys any place without the run's ID in its name | Every small export by such keys, though only a large file of an earlier one can harm it |
| **Refuse a file that is too large to copy any such place, whatever the keys** | Only the exports that can do the harm. Chosen |

**The cost.** Such a file can no longer go to a place like `latest`, and the refusal comes after its first 5 GB were uploaded.

**The test** is `test_a_file_that_is_too_large_to_copy_needs_a_place_of_the_runs_own`.

**Still open.** A place that has one run's ID in its name may still be emptied, and given to another export by keys that cannot list. Neither option sees that, since the place looks like a new one.
It would take a name that no other export can be given, such as one with the claim's tag, and users choose the names.
