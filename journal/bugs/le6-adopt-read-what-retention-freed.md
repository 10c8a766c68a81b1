# le6: `adopt` failed in a sound home

**Who found it.** An outside test saw it twice beside refreshes. Two ways to the same error were reproduced within one process.

**How it showed.** `adopt --delete-unknown` exited 1 with "no sound copy".

**Cause.** It reads what each run shares, and holds none. Retention may have freed that since the records were read, or may be halfway through a retired run.

**Fix.** It looks again if any record has changed, and does without a retired run that nobody needs, as retention does. A real loss still stops it.

**Cost.** One more scan after such an error.

**Test.** `tests/runs/test_adopting.py`
