# wb6: a copy that lacked its home's restore passed for whole

**Who found it.** An outside test of the fixes to restores.

**How it showed.** A plain copy lacked `pointers/`, `restored/` and the fence. `restore` exited 0, and all that came after the home's own restore was missing.

**Cause.** The first generation's [`last-commit`](uc7-a-cp-that-was-cut-short-was-restored.md) still named that log's last commit.

**Fix.** After the switch it names the fence, in each earlier generation. Every writer sees to that before its first change, since the restore may have been killed, or been an older release's. Writing it before the switch would let a last commit replace it.

**Cost.** A few requests before a process's first write to a restored home. Undoing a restore uses just such a copy, and now takes `--is-whole`.

**Test.** `test_a_copy_that_lacks_its_homes_last_restore_is_refused`.
