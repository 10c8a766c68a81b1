# g27: Ray Client never reconnected

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The head was back after 5 s, and the driver waited for ever.

**Cause.** We connected once, in the driver's own process.

**Fix.** `engines/ray_process.py` keeps the connection in a child, and starts another when it dies or has not seen the head for 30 s. The child runs in the root folder, because Ray lets its workers import from the driver's. A program that has called `ray.init` itself keeps its own connection, and what comes with it.

**Test.** `test_a_driver_outlasts_rays_head`, among the integration tests.

**Cost.** One more process, which loads Ray, and a pipe on the way of each call.
