# jp17: a struct that the catalogue gained froze the attributes

**Who found it.** An outside test of the inputs.

**How it showed.** Every later version was refused.

**Cause.** A missing column passed for integers, and a column was used if any one file's could be.

**Fix.** The table's schema decides. Without one, the column must be usable in every file.

**Cost.** None.

**Test.** `test_random_conditions.py`, whose tables gain a struct.
