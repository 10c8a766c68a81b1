# jk11: an erased id stayed in the home as a folder's name

**Who found it.** An outside test of the connectors.

**How it showed.** The lake had folders such as `seller=ID/`. `erase --status` said finished, and each later night recorded the name again.

**Cause.** A snapshot, its roster and each step list the files' names.

**Fix.** A file whose folder gives an id column an erased id is read by the client. If it gives no row, neither the snapshot nor a step records it. Reading it settles the id's type, which may be in a column.
The first night after the erasure still needs the rows, by which the checks excuse their loss. So that night counts as holding the ids. Hashed names were the other option, but a task needs an object's URL.
The same mistake was in the remark on why a type's ids are strings, which quoted an id and a file. Once anything is erased it has neither.

**Cost.** With such folders an erasure takes one more night, and each night's client reads the erased nodes' files. An id in a file's own name is not recognised.

**Test.** `tests/runs/test_erased_folders.py`. The remark has no test.
