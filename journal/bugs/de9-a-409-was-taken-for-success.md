# de9: a 409 was taken for a write that had succeeded

**Who found it.** An outside review of the design, at 9a4aec29.

**How it showed.** `backup` exited 0 without its settings, and `restore` without its pointer. Setting a log aside, beginning one, and an export's marks had the same mistake.

**Cause.** The library reports S3's 409, which means that writes collided, as "already exists".

**Fix.** `create_object` makes every conditional write. Unless the answer is a 412, it looks whether the object is there, and writes again if not. After six tries it reports an outage.

**Cost.** One more request after a 409, which on Azure is every lost race.

**Test.** `tests/storage/test_conflicts.py`.
