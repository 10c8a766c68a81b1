# A night that had lost a whole relation was excused for a week

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A relation was there for five nights, and its feed failed on the sixth. The edges fell by 60%, and the run exited 0.

**Cause.** Any one of seven earlier nights that was like tonight cleared every concern, however many unlike nights had followed it.

**Fix.** An excuse must now end a short spell, and the more is lost, the shorter. If a whole relation is gone, the spell may be one night. If edges
are fewer or worse, it may be as long as the nights like tonight are many. If only listed nodes or recall have fallen, it may be three nights in any
case. Drift is excused in the same way.

**Test.** `test_a_relation_that_was_there_for_two_nights_is_missed_though_the_week_before_lacked_it` and
`test_a_wreck_that_was_once_current_does_not_excuse_the_same_wreck`.

**Cost.** The end of a long flood of junk needs one `promote`.

**Found later.** One promoted wreck among sound nights excused the same wreck two nights later, because the sound night in between passed for the spell. The nights like tonight must now
outnumber those like last night that came before them (`test_one_wreck_among_sound_nights_does_not_excuse_the_same_two_nights_later`).

**Still open.** `test_a_relation_that_fails_on_its_second_night_is_missed` is expected to fail. A relation that came by mistake for one night, and a feed that fails on its second, give the
same inputs in the same order. One must pass and the other be held, so no rule can get both right.

We tried holding both, and undid that. Every night after one junk relation was then held until an operator came, which breaks the promise that a bad night does not hold the good ones after it.
Passing both does less harm: it only returns users to the graph that they had two nights ago.
