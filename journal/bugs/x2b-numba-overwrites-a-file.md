# x2b: a file in the current folder made Numba overwrite any other

**Found by** a tester of security.

**How it showed.** Another user wrote `chrome_trace: PATH` to `.numba_config.yaml`. `run`, given from that folder, exited with 0 and left `[]` in the cluster's key, or in a published blob.

**Cause.** [The first fix](x2-current-folder.md) turned the file off after Numba's import, which had already obeyed it.

**Fix.** `kernels/unconfigured.py` hides the file during that import. A program that imports Numba before it uses graphquilt has made its own choice.

**Test.** `test_numbas_settings_in_the_current_folder_are_not_obeyed_while_it_is_imported`.

**Cost.** `os.path.isfile` is wrapped while Numba is imported.
