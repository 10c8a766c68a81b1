# Sound nights were held when paths took turns

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With the paths `a`, `b`, `a`, `b`, `a`, the third and fifth nights were held.

**Cause.** Other bytes on a known path were always taken for that old night, corrected.

**Fix.** The edges decide (`checks.moves_on`). Each census has a MinHash of 256 bytes. A later night keeps what last night changed and changes more,
and a corrected old one undoes those changes. The guess from the path is dropped if the bytes that are kept, and those that are new, are each more
than twice those that are undone.

**Test.** `test_paths_may_take_turns` and `test_the_edges_of_a_corrected_night_do_not_pass_for_a_later_ones`, in `tests/runs/test_known_input.py`.

**Cost.** If too few edges change for the sketch to show it, the night is held as before. The rule can err both ways: [the sound
nights](../holds-on-sound-nights.md) have the counts.

**Found later.** A byte in which all three nights differ counted as new, though it shows nothing of their order. So an old night that was completed in place became current, if the
night before the current one was a small trial or a week old. Only a byte that both earlier nights had now counts. Of 7,700 nights given out of order, 1,058 passed, and now 10 do, all
with a week's window. As many sound nights pass as before: 366 of 370. `test_a_night_is_not_taken_for_a_later_one_because_the_first_was_a_small_trial` shows it.
