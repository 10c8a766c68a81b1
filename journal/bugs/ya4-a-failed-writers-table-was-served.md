# ya4: the server took a failed writer's table

**Who found it.** An outside test of the clients, at a16345f2.

**How it showed.** Ten of 1,000 products were served, from a table that ended in an error, or had one just under its header.

**Cause.** The fix of wc6 exempted every table, and a header was dropped twice.

**Fix.** A line without fields in a table of several columns is judged as a message.

**Cost.** A message that has the table's delimiters still looks like a row.

**Test.** `test_the_server_takes_no_table_of_a_writer_that_failed`.
