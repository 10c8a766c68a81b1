# wc5: the server took a failed writer's stock list

**Who found it.** An outside test of the fixes to stock lists.

**How it showed.** Ten of 1,000 products were served, if more numbers followed the error, or if that was one word.

**Cause.** The fix of vb2 looked only for a sentence at the end.

**Fix.** A file of lines is refused for a sentence anywhere, or any word at its end.

**Cost.** A sorted list that ends in a word needs a second column.

**Test.** `test_the_server_takes_no_list_of_a_writer_that_failed`.
