# f15: a member was ready before its witnesses could vouch for it

**Who found it.** A tester of the fixes to the catalog's members.

**How it showed.** A member was restarted, and the power failed as soon as it was `ready`. One other member did not return. The restarted one waited for `cluster resume`, "since its own disk may be an old copy".

**The cause.** A new copy names its listeners only at its second heartbeat, and nobody can vouch for one that names none.

**The fix.** The member is not `ready` until its disk names them, or it has tried for five seconds. It votes and serves meanwhile.
A power cut that another member does not survive can still need an operator while this one is joining, as it always could: the catalog has a voter less for a moment then.

**The test.** `test_a_member_that_has_rejoined_is_ready_only_once_its_witnesses_could_vouch_for_it`.

**The cost.** A rolling restart takes about a second more for each member.
