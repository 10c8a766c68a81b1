# la2: a repeat without a flag replaced the night

**Who found it.** An outside test of the order of runs.

**How it showed.** Repeating a running night's ID without its `--where` failed that night, and published the rows that it had left out.

**Cause.** The fingerprint covers both the files and how they are read, and any difference was taken for other files.

**Fix.** A snapshot has a hash of how it reads its tables. A repeat that differs in it is refused, and the run goes on.

**Cost.** A run that 0.6 submitted has no such hash, so it needs a new ID if its files are rewritten.

**Test.** `test_a_repeat_without_the_condition_is_refused_and_leaves_the_run`.
