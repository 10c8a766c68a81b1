# f17: only the restored disk knew who had been passed over (open in part)

**Who found it.** A tester who tried to break the fixes of f9 and f13.

**How it showed.** A restored member and a sound one were resumed without the third, and an upload was confirmed. After a power cut the sound one and the third were up first. The catalog stalled, or lost the upload in a rolling restart.

**The cause.** Only a slot with the mark `restored` noted who was passed over.

**The fix.** The restored member says so in the catalog's key for each that it passed over, and every member notes those.

**The test.** `test_a_disk_that_was_passed_over_gives_way_to_the_sound_one_beside_a_restored_one`.

**The cost.** Until it has joined once, such a member makes a quorum with no other single one, unless an operator gives `cluster resume`. 0.3 ignores the key's value.

**Still open.** The sound member notes it up to five seconds after the restored one. And with [f16](bug-f16-a-disk-that-only-lagged-was-kept-out.md) an operator may let in a disk whose log has gone on.
To tell that from one that lags, members would have to compare their logs' last entries. That was not tried.
`test_a_disk_that_was_passed_over_never_votes_unless_its_log_is_known_to_fit` is expected to fail.

**Found later,** by a tester who tried to break the fix. A member that began to rejoin emptied the value of its own key. If it was then killed, nobody kept its old disk out, and the catalog stalled after a power cut.
It now keeps the value: `test_a_member_that_begins_to_join_leaves_the_reason_why_it_was_passed_over`.
