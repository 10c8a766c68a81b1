# jp1, jp21, ju4: `erase` exited 0 and erased nobody

**Who found it.** Outside tests of the inputs, and of two weeks of a team's work.

**How it showed.** A CSV with `customer_id,asked_on`, or with no header, put each whole line on the list. UUIDs in capitals went on it as they stood, and a repeat said that they had been erased already, with no warning.

**Cause.** The file was read as a stock list, with that list's one guard turned off, since a request often comes from someone whom the run no longer has.

**Fix.** A file is refused if none of its ids is known or erased, or if a line that the run lacks leads to a node that is served. `near_ids` tries each of its fields, and their other spellings. `--allow-unknown` says that the ids are meant. The warning counts every id that the run lacks.

Lookups cannot find `McCoy` from `mccoy`, so up to 20 M nodes the run's ids are also read and compared. At the full size that would be 80 GB for each command.

An outside test of the fix found three gaps. A header that had been erased with one file excused every later file (ld1), so the first line alone no longer counts as erased before. The ids of steps were not compared (ld4).
A rightly erased `xAb` was refused in a repeat beside a living `xAB` (ld5), so an erasure now records that it was understood. One known id still lets a file's other lines pass, with the warning, unless one is near an id.

**Cost.** A job that may send only ids which the run lacks needs the flag. The outside scripts js2 and js5 are such jobs.

**Tests.** tests/runs/test_lists_to_erase.py.
