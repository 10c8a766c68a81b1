# uf5: counted parts outside the window stopped the night

**Who found it.** An outside test of the fixes to input.

**How it showed.** Two of the next day's four parts had come, and the night exited 2.

**Cause.** The fix of in13 counted parts while it listed them, before their times were known.

**Fix.** The listing only notes the flaw on each part of such a write. The night is refused if one of them has rows inside the window, or if none has any rows by which to place it. That excused too much (wa1).

**Cost.** None.

**Test.** `test_a_counted_write_must_be_whole_unless_it_is_of_a_day_outside`.
