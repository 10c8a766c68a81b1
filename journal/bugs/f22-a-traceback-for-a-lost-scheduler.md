# f22: a lost scheduler printed a traceback

**Who found it.** A run of the whole suite, at c42a065b.

**How it showed.** The run outlasted its scheduler and exited 0, but printed a traceback of Dask's.

**Cause.** Dask's client logs one if it has a message to send just as its connection closes.

**Fix.** That record is dropped, since the command says by itself that the connection broke.

**Cost.** A program that has used our engine no longer gets that record for its own clients either.

**Test.** `test_a_run_outlasts_the_scheduler`, which meets that moment only now and then. `test_dask_prints_no_traceback_if_it_sends_just_as_the_scheduler_goes` forces it.
