# re3: a refresh made the search of a small type inexact

**Who found it.** An outside test of the readers.

**How it showed.** Among 247,000 products, 291 of 2,000 lists lacked a better target.

**Cause.** The limit for exact searches was compared with the cells' rows, which include the superseded ones.

**Fix.** A type's count of nodes bounds that number.

**Cost.** Such a search also passes over the superseded rows.

**Test.** `test_superseded_rows_do_not_make_the_search_of_a_small_type_inexact`.
