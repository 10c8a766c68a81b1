# re17: a large graph was refused as exclusions

**Who found it.** An outside test of the readers.

**How it showed.** A table said that "no row" led from a shopper to a seller, though 6,000 did, in one of 601 splits.

**Cause.** Only 256 splits were tried.

**Fix.** All are, in a random order, until one has such a row.

**Cost.** Huge exclusions with a wrong column are read whole by the client before they are refused. It reports its progress.

**Test.** `test_one_split_among_hundreds_makes_exclusions_sound`.
