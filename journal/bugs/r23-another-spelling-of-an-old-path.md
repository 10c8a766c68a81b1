# An old night replaced a later one if its path was spelled another way

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Monday was completed in place after Tuesday, and run by a relative path. It became current.

**Cause.** Paths were compared as they were typed.

**Fix.** A snapshot records its `place`: absolute, with links followed, and with `s3a://` as `s3://`. The typed path is compared too, for older
records and for a link that moves every night.

**Test.** `test_a_night_that_is_completed_in_place_is_known_however_its_path_is_spelled`, in `tests/runs/test_known_input.py`.

**Cost.** One more field in the snapshot.

**Found later.** With `cd /data/NIGHT; graphquilt run edges`, every night was typed like the current one, so Monday, completed in place, still replaced Tuesday. The typed path now counts
only if it goes through a link, or if the current run is of 0.3. `test_a_night_that_is_completed_in_place_is_known_though_every_night_is_typed_alike` shows it.
