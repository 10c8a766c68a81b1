# uc3: `adopt --delete-unknown` took what an open refresh shared

**Who found it.** An outside test of backups and retention.

**How it showed.** A reader had a refresh open while the catalog was restored to before it. After `adopt --delete-unknown`, its scan failed.

**Cause.** A hold spared the run's own spaces, and only records were asked what they share.

**Fix.** For a held run that the catalog has no manifest of, the manifest is found on the stores, and the spaces that it names stay. If it cannot be read, or too many stores are silent, every run's work stays.

**Cost.** Those spaces go only when the command is repeated after the reader has closed.

**Test.** `test_adopt_spares_what_a_held_refresh_that_the_catalog_has_dropped_shares`.
