# zc7: an export aborted another program's upload

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** An export to a prefix that looked empty aborted the upload of `orders/data/UUID.parquet` under it, and exited 0. The other program got NoSuchUpload.

**Cause.** The pattern of an export's names matched any Parquet file that ends in a UUID, at any depth, and any array in a folder.

**Fix.** At first it matched only the names that exports have. That still aborted a stranger's `vectors.txt`, and a listing of uploads shows no attributes.
So an export now aborts nothing. It refuses a new place that has an unfinished upload with such a name, and names the upload. A marker beside our own uploads would not prove them ours for long, since whoever empties the place deletes it.

**Cost.** A step by hand if a killed writer left a large upload, and its place is emptied and used again. The right to abort is no longer needed.

**Test.** `test_another_programs_upload_is_not_aborted`.
