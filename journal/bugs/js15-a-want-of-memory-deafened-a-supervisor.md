# js15: a moment's want of memory deafened a supervisor for good

**Who found it.** An outside test at the limits.

**How it showed.** After 3 s in which it could map no memory, a supervisor never answered again, and did not end.

**Cause.** A new thread that meets `MemoryError` before it has reported ends in silence, and CPython's `Thread.start` then waits for ever.

**Fix.** The servers of supervisors and stores, and the catalog's client, start threads without waiting for them. Any error in the supervisor's event loop ends the process. So does a thread of any role that has not begun after 20 s.

**Cost.** Such a moment may restart the node.

**Test.** `test_after_a_want_of_memory_it_answers_again_or_has_ended` and `test_a_process_ends_if_one_of_its_threads_never_begins`.
