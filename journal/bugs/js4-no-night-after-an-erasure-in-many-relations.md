# js4: no night could be made after an erasure in thousands of relations

**Who found it.** An outside test of the limits.

**How it showed.** The result of `census` had 1.2 MB, and may have 1. So did that of every later night.

**Cause.** Each table listed its erased rows by each relation's whole name, and `Census.fitting` left that alone.

**Fix.** A large census sums them over the tables, by short names. If it is still over 512 kB, it lists the distinct edges of only the largest relations.

**Cost.** The smallest of thousands of relations may then lack the check of distinct rows.

**Test.** `test_an_erasure_in_every_relation_of_several_tables_fits_and_still_excuses`.
