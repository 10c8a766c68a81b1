# f15: a member was ready before its witnesses could vouch for it (open in part)

**Who found it.** A tester of the fixes to the catalog's members.

**How it showed.** A member was restarted, and the power failed as soon as it was `ready`. One other member did not return. The restarted one waited for `cluster resume`, "since its own disk may be an old copy".

**The cause.** A new copy names its listeners only at its second heartbeat, and nobody can vouch for one that names none.

**The fix.** The member is not `ready` until its disk names them, or it has tried for five seconds. It votes and serves meanwhile.

**The test.** `test_a_member_that_has_rejoined_is_ready_only_once_its_witnesses_could_vouch_for_it`.

**The cost.** A rolling restart takes about a second more for each member.

**Still open.** A power cut that another member does not survive needs an operator if it comes while this one is joining, as it always did. Nothing is lost.
Between the removal of the old identity and the promotion of the new one there are two voters, and both are needed. In the other order there would be four, of which the old identity and the lost member are two.
etcd 3.4 cannot make both changes in one step. Nor may the voter that is left go on alone, since the silent one may have promoted the third, and committed with it.
`test_a_power_cut_during_a_rejoin_needs_no_operator_though_another_member_does_not_survive_it` is expected to fail. It also checks that an empty machine in the lost one's place brings everything back.
