# jc18: a type without nodes crashed a table

**Who found it.** An outside test of the clients.

**How it showed.** `ZeroDivisionError`.

**Cause.** A step added the types of rows that it then dropped.

**Fix.** A type comes with its first node.

**Cost.** None.

**Test.** `test_a_type_comes_only_with_its_first_node`.
