# wa7: an expired part stood in for tonight's missing one

**Who found it.** An outside test of the fixes to input.

**How it showed.** A night had half of its newest day.

**Cause.** The fix of uf6 pooled the short writes of all days.

**Fix.** As for wa3.

**Cost.** None.

**Test.** `test_one_days_parts_do_not_complete_another_days`.
