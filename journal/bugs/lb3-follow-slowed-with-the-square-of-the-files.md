# lb3: `follow` slowed with the square of a day's files

**Who found it.** An outside test of the limits of steps.

**How it showed.** With rows dated by the day, it took 700 rows a second after 4,400 files.

**Cause.** Each new file read every earlier piece from the home again.

**Fix.** A piece is read once, into sorted runs on the follower's disk.

**Cost.** 12 bytes of disk for each row whose times a later file shares.

**Test.** `test_an_earlier_steps_rows_are_read_from_the_home_only_once`.
