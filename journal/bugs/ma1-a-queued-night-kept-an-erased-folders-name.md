# ma1: a queued night kept the name of an erased node's folder

**Who found it.** An outside test of erasing.

**How it showed.** A night was submitted while the first night after an erasure was running. It recorded the folder `src=ID/`, yet `erase --status` said finished. Repeating its ID exited 2, as if the input had changed.

**Cause.** The snapshot left out folders by `erased_before`. The status and the fingerprint read that field later, but it is overwritten when the run sets out from another night.

**Fix.** The snapshot records the digest by which it left out folders, and the last one under which no name has an erased id. Nothing overwrites those. A snapshot that is taken again uses the first.

**Cost.** Such a night still has the name, so the erasure takes one more night.

**Test.** `tests/runs/test_erased_folders.py`.
