# zc2: no export reached a store that only the library could

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** With a range in `NO_PROXY`, or a certificate that the library was told to accept, every export failed.

**Cause.** The fix of tb1 lists uploads through another HTTP client, and waited for its answer.

**Fix.** If the store itself never answers that request, we go on as keys do that may not list uploads. A large file of our own is then refused.

**Cost.** Such an export waits for five tries, and has what is left of tb1.

**Test.** `test_a_store_that_only_the_library_reaches_takes_exports`.
