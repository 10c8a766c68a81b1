# g1: a reader of an emptied home overwrote the next home's catalog

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A bucket was emptied and a new night published. A reader of the old home renewed its hold, wrote a checkpoint, and deleted the new log.

**Cause.** An empty listing after our own revision was taken for "up to date". And no look before a request is enough, since a process can be paused between the two.

**Fix.** Every listing must show the last objects that the client believed. If it does not, the client reads the whole log, and fails with `CatalogReplacedError` unless that leads to its own state. A reader then connects afresh.
A client lists between any two writes that could do harm together, so only one of them can be late. With [two copies of everything](g18-a-damaged-log-locks-the-home.md), one is harmless:

| What arrives late | Why it does no harm |
|---|---|
| A commit, or its copy | It does not follow its parent, and is skipped. Beyond the log's end it is alone, while a commit that follows a lost one has a copy or a child |
| A checkpoint | It is believed only beside the commit whose nonce it has. Before, one that the new log had grown up to replaced that log |
| A deletion of originals | The copies stay |
| A deletion of copies | The originals stay. And no other log has those names, so an emptied home outlasts any number of deletions |

An emptying may also miss the commits that a driver makes meanwhile. That driver then went on, and its next checkpoint took the new home over. A checkpoint is now written only if the log still has its own start.
In a folder, a pruner deletes through a descriptor that it opened before its listing. So no deletion reaches a `catalog/` that was removed and put back.

Retention had a twin. It checked the catalog's identity before each sweep, but a restored catalog has the same one, so a pass that began before a restore went on deleting after it. It now also reads through the client that decided, which fails.

**Test.** `tests/storage/test_late_requests.py` lets each request of a history arrive late, in a new home and in one restored to each earlier moment. `test_replaced_and_damaged_logs.py` has a real bucket and folder.

**Cost.** That of g18, two more listings for each checkpoint, and one more read for each space that is swept.

**Open: two late requests in a restored home.** `test_two_late_deletions_do_no_harm_to_a_restored_catalog` is expected to fail. It takes two paused processes, or a request that the network holds while its repeat gets through.

- *Deletions.* A log that stays short deletes every object of an old backup at some time. A plain copy brings back the same names, bytes and ETags, so the same requests delete them again, whatever their conditions.
  No client can keep them all from being late, since a request that timed out may still arrive, and a paused pruner must not stop the others. More copies would only raise the number. Only a log that never deletes, or a restore that renames, is safe.
- *Writes.* A late commit with its late copy or child leaves just what a log leaves that has lost both copies of an earlier commit. We report that as damage, since passing over it could hide a loss.
  A late checkpoint beside a late copy of its own commit is believed, which undoes the restore.

A blob has only one object, so by the first argument one late sweep is enough to take it again: `test_a_sweep_that_is_on_its_way_takes_no_blob_from_a_restored_home` is expected to fail too. An emptied home is safe, since spaces have random names.

The backup itself is unharmed, and can be restored again. What 0.3 wrote or sends has one copy and no parent, so there one request is still enough.

**Tried before, and not kept.** A writer that deletes its own stray left a gap in a log that had already skipped it. A first checkpoint at a random revision let two first writers both win.
