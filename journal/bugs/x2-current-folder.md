# x2: a file in the current folder was run

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `cd /tmp; graphquilt run ...` executed another user's `secrets.py`, in task processes and in every node of `cluster up`.

**Cause.** Children were started with `python -m` or `-c`, which put the current folder first on the path.

**Fix.** Every child is started through `paths.PYTHON`, which has `-P`.

**Test.** `test_a_run_imports_nothing_from_the_current_folder`, `test_every_child_is_started_without_the_current_folder_on_its_path`.

**Cost.** graphquilt must be installed or on `PYTHONPATH`; lying in the current folder is not enough.

**Found later.** Numba obeys a `.numba_config.yaml` in the current folder, which can name the cache from which it unpickles and loads machine code. We now turn that file off, by a private name of Numba's, for the whole process: `test_numbas_settings_in_the_current_folder_are_not_obeyed`.
