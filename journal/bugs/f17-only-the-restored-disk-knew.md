# f17: only the restored disk knew who had been passed over (open in part)

**Who found it.** A tester who tried to break the fixes of f9 and f13.

**How it showed.** A restored member and a sound one were resumed without the third, and an upload was confirmed. After a power cut the sound one and the third were up first. The catalog stalled, or lost the upload in a rolling restart.

**The cause.** Only a slot with the mark `restored` noted who was passed over.

**The fix.** The restored member says so in the catalog's key for each that it passed over, and every member notes those.

**The test.** `test_a_disk_that_was_passed_over_gives_way_to_the_sound_one_beside_a_restored_one`.

**The cost.** Until it has joined once, such a member makes a quorum with no other single one, unless an operator gives `cluster resume`. 0.3 ignores the key's value.

**What that left.** The sound member notes it up to five seconds after the restored one. And with [f16](f16-a-disk-that-only-lagged-was-kept-out.md) an operator could let in a disk whose log had gone on.

**The second fix.** A member without a quorum reads an outline of its log from etcd's files (`membership/logs.py`), and reports it. The last term and index would not do, since a restored catalog uses both again.
So the outline has the first two entries of each term, with a checksum, and how far the log is committed. The log says that only with the next entry, so we also read how far the database has applied it.
Two disks are of different histories if Raft would have to replace a committed entry of either. That needs no note. `cluster resume` lets in a disk that was passed over only if its log is known just to lag.
An end that was never committed, as that of a leader that was cut off, counts as lagging.

**Its tests.** `test_a_disk_whose_log_went_on_gives_way_before_it_is_noted_as_passed_over` and `test_an_operator_cannot_let_a_disk_whose_log_went_on_make_a_quorum`, with real members, and `test_a_disk_whose_log_went_on_never_votes`.

**Its cost.** A member without a quorum reads its log once more, and its report is up to 50 kB longer. 0.3 ignores that. We rely on etcd's formats; if they change, the tests fail.
A disk whose log has gone on now counts as lost. If another is lost too, the catalog stays down until a folder from before the parting is put back. It used to mix the two histories.

**Still open.** A member whose etcd runs reports no log until it has lacked a quorum for ten seconds. So if the restored member is lost before the sound one has taken its note, and the third starts just then, it votes.
The third could wait for every other's log, but each member that returns to a lone one would then wait that long, and for good if that one's etcd never finds itself alone.
`test_a_disk_that_was_passed_over_gives_way_to_one_that_still_runs_and_has_yet_to_note_it` is expected to fail.

**Found later,** by a tester who tried to break the fix. A member that began to rejoin emptied the value of its own key. If it was then killed, nobody kept its old disk out, and the catalog stalled after a power cut.
It now keeps the value: `test_a_member_that_begins_to_join_leaves_the_reason_why_it_was_passed_over`.
