# An export inside another mixed two runs

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `export vectors` and then `export 'vectors/{run}'` left 2,144 rows for 1,072 nodes under one `_SUCCESS`.

**Cause.** We looked for a claim in the place and below it, and never above it.

**Fix.** A place is refused if a parent has `_EXPORT`. We look before and after claiming, so of two that race, at least one sees the other. A parent
that may not be read is passed over.

**Test.** `test_no_export_is_made_inside_another`, in `tests/export/test_places.py`.

**Cost.** Three requests for each level of the path, once in an export.

**Found later.** Anything named `_EXPORT` counted. So a folder of that name refused every export beside it, and any user could refuse all those under `/tmp`. It must now be a file, and in a sticky folder it must be ours or the folder's owner's. `test_a_folder_that_is_named_like_a_claim_makes_no_export_of_its_parent` and `test_a_strangers_claim_in_a_shared_temporary_folder_stops_no_export` show both.
