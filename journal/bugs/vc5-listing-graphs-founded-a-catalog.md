# vc5: listing `graphs` founded a catalog

**Who found it.** An outside test of the operator's tools.

**How it showed.** On a volume that was not mounted, `backup` then succeeded with nothing.

**Cause.** The command opened the catalog as `upload` does.

**Fix.** Only a writer may found one.

**Cost.** None.

**Test.** `test_listing_the_graphs_founds_no_home`.
