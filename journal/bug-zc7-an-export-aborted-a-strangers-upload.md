# zc7: an export aborted another program's upload (partly open)

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** An export to a prefix that looked empty aborted the upload of `orders/data/UUID.parquet` under it, and exited 0. The other program got NoSuchUpload.

**Cause.** The pattern of an export's names matched any Parquet file that ends in a UUID, at any depth, and any array in a folder.

**Fix.** It matches only the names that exports have.

**Still open.** A stranger's upload with just such a name, like `vectors.txt`. A listing of uploads shows no attributes. Left to try: refuse the place and name the upload, which would cost a step by hand after each killed writer of a large file.

**Cost.** None.

**Test.** `test_another_programs_upload_is_not_aborted`. `test_another_programs_upload_is_spared_though_it_has_the_name_of_an_exports_file` is expected to fail.
