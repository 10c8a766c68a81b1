# One worker that trained wrongly got the night refused for good

**Who found it.** The outside review of 3bd8dba.

**How it showed.** One worker of three computed rubbish. The run was refused, a partition was blamed, and the ID stayed refused without that worker.

**Cause.** All three attempts at a partition run in one process, and the driver took a refusal or a replan from one machine.

**Fix.** Both need a second machine, and a third if those differ: see [the disputed result](d2-a-disputed-result.md). If only two differ, the one that passed is believed.
An installation of one machine is believed at once. If it has more and no other can be had in a minute, the run fails and can be resumed, and is not refused.

**Test.** `test_one_machine_does_not_end_a_run`, and the others in `tests/driver/test_opinions.py`.

**Cost.** One more task in a night that is refused or planned again.
