# A paused driver's actors kept the port from a second driver

**Who found it.** The outside review of 3bd8dba.

**How it showed.** On Ray with `ports = P`, a second driver had no worker while the first was paused, nor after it was killed.

**Cause.** Actors live as long as their driver, and had random names. The second driver's own were [never set up again](g9-first-failure-is-final.md).

**Fix.** Actors are named after the home. A driver lists the named actors, checks that it still leads, and kills those of the home's other drivers.

**Test.** `test_a_second_driver_kills_the_actors_of_a_paused_one_which_hold_the_stores_ports`, which needs Ray.

**Cost.** One request to Ray's head when a node joins, and at each look while a node has a problem. The actors of a driver of 0.3.0, or of one that spells the home differently, are not recognised.
