# A night that had lost a whole relation was excused for a week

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

**The second night.** A relation that came by mistake for one night, and a feed that fails on its second, give the same inputs in the same order, so no rule gets both right. We used to pass both, and now hold both:
a wreck that is published is a wrong answer, and a sound night that is held is only late. The cost is one `promote` after a night that had a relation by mistake, unless that night is rolled back.
A relation that was only misnamed for a night is still excused, since another returns in its place. `test_a_relation_that_fails_on_its_second_night_is_missed` and
`test_a_relation_that_was_misnamed_for_one_night_does_not_hold_the_next` show both.
