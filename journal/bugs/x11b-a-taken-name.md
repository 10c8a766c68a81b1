# x11b: another local user could block a bucket home

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** They made `/tmp/graphquilt-UID-HASH` first. Every command and reader of that home then exited 2, and in a sticky `/tmp` only root could remove it.
Taking the name of the fallback cache for machine code made every process of a read-only installation compile for itself.

**Cause.** These two folders were refused if someone else could have prepared them, where all others take another name. The check could also be skipped: a name that vanished
just before it raised an error, which was taken for a reader without a disk.

**Fix.** Both use `paths.private_folder`. Its suffix is now the first free number, not a random one, since a driver and its task processes must agree on the folder.

**Test.** `test_a_local_folder_that_someone_else_could_have_prepared_is_passed_over` and `test_whoever_takes_that_folders_name_does_not_make_every_process_compile`.

**Found later.** If the parent was a link to a disk that is not mounted, every number looked taken, and the search never ended. The parent is now made first:
`test_a_link_to_a_disk_that_is_not_mounted_makes_no_reader_hang`.

**Cost.** One listing of the temporary folder.
