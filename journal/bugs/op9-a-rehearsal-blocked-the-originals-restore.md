# op9: a rehearsal made the original refuse its own restore

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** The copy's `cluster.toml` still named one store of the original. From then on the original's `cluster restore` exited 3, and advised `--accept-loss`, which turns every check off.

**Cause.** That store recorded the marks of the copy's new epoch, and the check counted them.

**Fix.** It counts a later epoch's mark only if it came from our own member's address, as a witness does. A catalog that really moved is still known by the epoch that the stores have taken from it.

**Cost.** None.

**Test.** `test_only_the_marks_of_our_own_members_tell_of_a_later_epoch`.
