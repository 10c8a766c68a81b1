# jc2: a second follower died once the first had stopped

**Who found it.** An outside test of the clients.

**How it showed.** It exited 1 at the next night.

**Cause.** The first deleted the folder in which the second made its temporary files.

**Fix.** One without the lock makes them in the folder above.

**Cost.** None.

**Test.** `test_a_second_follower_outlives_the_first`.
