# jk7: a read-only client's export got its `_SUCCESS` after a rollback

**Who found it.** An outside test of the connectors.

**How it showed.** The export exited 0 after `rollback` had.

**Cause.** It never looked at the catalog again.

**Fix.** It looks before and after the mark, and takes a late one back. It does not wait for a catalog that is down.

**Cost.** A few reads of the catalog.

**Test.** `test_a_client_that_may_only_read_takes_its_late_export_back_and_can_repeat_it`, which replaces a test of the old behaviour.
