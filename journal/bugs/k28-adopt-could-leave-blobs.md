# k28: `adopt --delete-unknown` could exit 0 and leave blobs

**Who found it.** The project's own records.

**How it showed.** Once, after `cluster restore`. It was not reproduced.

**Cause.** It never looked again. A repair or a reader can put a copy back on a store that has been swept.

**Fix.** It sweeps until it finds none of those spaces, and fails after three rounds. A copy that arrives later still is among the `leftovers` of `erase --status`.

**Cost.** One more listing.

**Test.** `test_adopt_exits_0_only_if_nothing_has_put_a_blob_back`, in which the repair is played by the test.
