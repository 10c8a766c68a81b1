# jo18: an export was finished with a node that was erased meanwhile

**Who found it.** An outside test of the operator's tools. That of the clients found it too, as jc13.

**How it showed.** The export got its `_SUCCESS` after `erase` had exited 0, and was the one to load.

**Cause.** The writer read the list once.

**Fix.** Each commit expects the list to be unchanged. If it has gained nodes of the output's types, the command deletes the files and writes them again, and `erase` waits for that second try.

**Cost.** Such an output takes twice as long, and a second `erase` may wait for it.

**Test.** `test_an_export_is_written_again_without_one_who_is_erased_meanwhile`, `test_frequent_erasures_wait_for_the_second_try`.
