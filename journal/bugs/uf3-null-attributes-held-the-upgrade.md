# uf3: `NULL` among attributes held the first night after the upgrade

**Who found it.** An outside test of the fixes to input.

**How it showed.** With 30% of the brands `NULL`, the same files exited 3, as `has_brand` had fallen by 30%.

**Cause.** Since kn7's fix such a value gives no edge. The graph really changes, so the hold is right, but no document told of it.

**Fix.** The changelog has the step: one `promote`.

**Cost.** None.

**Test.** None, as only a document changed.
