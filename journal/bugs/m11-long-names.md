# Many long names failed the run

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With 4,000 relations of 150 bytes, `census` failed four times: "its result has 1,259,190 bytes".

**Cause.** Facts go into the catalog, and may have 1 MB. The census has each relation twice and each type up to 33 times. The scores by relation
and the drift by type had no bound either.

**Fix.** A census of over 256 kB shortens each long name to its beginning and a hash, and nights are compared under the same names.
Each listing of scores keeps the largest relations that fit in 64 kB. The published run has every name whole.

**Test.** `test_every_result_fits_in_the_catalog_with_the_most_and_the_longest_names`, and `test_a_night_whose_names_were_shortened_is_compared_with_one_whose_names_were_not`.

**Cost.** For such a graph `status` shows shortened names. It gives recall for at most about 700 relations, and fewer if their names are long.
