# An export inside another mixed two runs

**How it showed.** `export vectors` and then `export 'vectors/{run}'` left 2,144 rows for 1,072 nodes under one `_SUCCESS`.

**Cause.** We looked for a claim in the place and below it, and never above it.

**Fix.** A place is refused if a parent has `_EXPORT`. We look before and after claiming, so of two that race, at least one sees the other. A parent
that may not be read is passed over.

**Test.** `test_no_export_is_made_inside_another`, in `tests/export/test_places.py`.

**Cost.** Three requests for each level of the path, once in an export.
