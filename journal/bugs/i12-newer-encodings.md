# i12: a sound Parquet file was refused

**Who found it.** The outside review of 3bd8dba.

**How it showed.** "DecodeArrow of DictAccumulator", on nights when DuckDB gave a short row group a `DELTA_` encoding.

**Cause.** Arrow cannot read those encodings straight into a dictionary.

**Fix.** A label with such a chunk is read plainly, and encoded afterwards.

**Test.** `test_labels_may_have_parquets_newer_encodings`.

**Cost.** A task looks at the encodings of its row groups.
