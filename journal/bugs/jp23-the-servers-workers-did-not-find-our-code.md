# jp23: the server's workers did not find our code

**Who found it.** An outside test of the inputs.

**How it showed.** `graphquilt.serve` failed in a program that had added our folders to `sys.path`.

**Cause.** Only some children were given our imports.

**Fix.** All are.

**Cost.** None.

**Test.** `test_a_program_that_has_added_our_folders_itself_can_serve`.
