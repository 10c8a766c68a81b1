# de6: one unreadable blob made `--allow-missing` save nothing

**Who found it.** An outside review of the design, at 9a4aec29.

**How it showed.** With EIO on one blob of an old run, `backup` and `restore` both failed.

**Cause.** They read a folder as they do a bucket, in which any such error is an outage.

**Fix.** The errors that a store's disk takes for damage now count as damage here too.

**Cost.** None.

**Test.** `test_a_blob_on_a_bad_sector_counts_as_damaged`.
