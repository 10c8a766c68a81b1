# mb3: the folder of an erased attribute was not reported

**Who found it.** An outside test of erasing.

**How it showed.** The catalogue was partitioned as `seller=ID/`, with `attributes = ["seller"]`. After a seller was erased, every night recorded the folder's name, and `erase --status` said finished.

**Cause.** The attribute's table left the file out, but the table of nodes still reads its products. Only the newest erasures were looked for in the names that stayed.

**Fix.** If another table keeps a file that was left out, the night counts as holding the ids, from the first erasure that such a name has. The status says to move the files. A folder whose type is known to be another does not count.

**Cost.** The name stays until the user moves the files, since a task needs their URLs. Steps are judged by their night alone.

**Test.** `tests/runs/test_erased_folders.py`.
