# A node that was a container's first process collected zombies

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Each change of leader left one more zombie under a worker's supervisor.

**Cause.** The first process inherits every orphan, such as the nursery of a worker that has ended, and the supervisor waited only for its own children.

**Fix.** A thread of the supervisor waits for every child that it did not start (`processes.reap_orphans`). Unlike an init in our image, that serves any image.

**Test.** `test_a_node_that_is_a_containers_first_process_leaves_no_zombies`.

**Cost.** One idle thread. Someone else's Dask worker that is a first process still needs an init of its own.
