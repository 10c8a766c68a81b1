# A late commit stalled the next run and rewound a published run's progress

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Two commits that had timed out were applied during the next run. That run then waited for its permits, and the published one showed no tasks done. Within one run, the test shows that a late list permitted a saved partition again.

**Cause.** The list of permits and the progress were overwritten under the fence alone, which does not order one leader's own commits.

**Fix.** Each such commit also expects the revision that the key had before it (`driver/ordered_key.py`). So do the list of failing workers and a deadline's clock.

**Test.** `tests/driver/test_late_commits.py`.

**Cost.** One read at the start of a run, and one after each commit that got no answer.

**A twin.** The leader's pulse was overwritten in the same way. A call for relief that arrived after it had recovered had it relieved, with all its running tasks. The pulse is now ordered too:
`test_a_call_for_relief_that_arrives_after_the_leader_has_recovered_relieves_nobody`.
