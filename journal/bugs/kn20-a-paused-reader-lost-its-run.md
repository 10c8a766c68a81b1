# kn20: a paused reader lost its open run

**Who found it.** It was a stated limit, and an outside test showed it on real processes.

**How it showed.** After a pause of 125 s and two nights, its scan raised `BlobLostError`.

**Cause.** A hold that had lapsed left the same catalog as one that was released.

**Fix.** It no longer does, for readers, uploads and snapshots. See [Holds that lapse](../holds-that-lapse.md). `cluster restore` also carries over the holds that were taken after its backup.

**Cost.** A killed reader's run stays for a day longer.

**Test.** `tests/runs/test_lapsed_holds.py`.
