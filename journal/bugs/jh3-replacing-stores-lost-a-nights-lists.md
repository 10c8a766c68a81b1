# jh3: replacing stores lost a night's lists

**Who found it.** An outside test of the core under faults.

**How it showed.** Every kept night lost its listing and its list of erased nodes. Repeating its command exited 2, and after a rollback `follow` took no late file.

**Cause.** Retention kept those blobs, and the inventory did not list them.

**Fix.** Both go by `sharing.lists_of`. See [what is kept](../what-is-kept.md).

**Cost.** A home that has lost such a list already fails `verify` until that night goes.

**Test.** `test_a_nights_lists_are_verified_and_repaired`, and the seeded test of jo13.
