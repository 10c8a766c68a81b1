# tc8: `upload` could not mend a graph that an earlier release had stored

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** The graph's list of files was lost. `graphs` advised storing it again, which failed every time with "no sound copy".

**Cause.** The list has each file's metadata, which has gained fields. So the new list had another digest than the one that the catalog names.

**Fix.** The files are first read without being written. If they make the lost list, or exactly the blobs that the space still holds, they are stored, and the catalog gets the new list. Otherwise nothing is written, and the error says to remove the graph first. The files' names were only in the lost list, so those cannot be compared.

**Cost.** Such a mend reads its files twice.

**Test.** `test_only_the_same_files_mend_a_stored_graph_whose_list_is_lost`.
