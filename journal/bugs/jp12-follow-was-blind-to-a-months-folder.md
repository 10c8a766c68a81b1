# jp12: `follow` was blind to this month's folder

**Who found it.** An outside test of the inputs, and another that had shops' numbers read as dates (lb8).

**How it showed.** Its rows were never taken, with no warning.

**Cause.** Any date in a path was taken for one day.

**Fix.** A lake of up to 10,000 files is listed whole. In a larger one, a folder is entered if rows of that time have been found in it, whatever its name.

**Cost.** Small lakes' old folders are listed too.

**Test.** `test_this_months_folder_is_listed_though_a_later_one_is_there`.
