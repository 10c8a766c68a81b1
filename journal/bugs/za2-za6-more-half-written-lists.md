# za2: the server took four more half-written stock lists

**Who found it.** An outside test of the fixes, at d3031cf2.

**How it showed.** Ten of 1,000 products were served. The list had tabs and an error with a comma, or the error first, or it ended in zeros or in half a row.

**Cause.** The fix of ya4 took any delimiter for the table's, that of ya3 excused every line without a letter, and any first line passed for a header.

**Fix.** Only the header's delimiters count, only blank lines and rules are excused, and a first line like `ERROR: why` is no header.

**Cost.** None. Text that is cut at the end of a row still cannot be told from a shorter list.

**Test.** `test_the_server_takes_no_list_that_is_plainly_half_written`. Its first case of zeros was refused by another rule too, so a second has them inside a row.
