# c25: strings of another type changed the ids of a CSV

**Found by** a tester of the clients and connectors.

**How it showed.** A CSV had its types in columns, and only integer ids. Beside a table with string ids of some other type, all its ids came back as strings. If that table shared a type with it, the graph was refused.

**Cause.** The types in a column were not known, so any type with strings was taken to be among them.

**Fix.** The scan of a text file notes the names in its columns of types. Such a column's ids become strings only if one of its own types has strings, and that reaches the other text of its types. Strings in a table whose own types are in a column still count for every type.

**Test.** `test_strings_of_another_type_leave_the_ids_of_a_csv_with_a_column_of_types_alone`, and the test after it.

**Cost.** The scan looks at two more columns. A home that has such ids as strings now gets integers, which are other nodes. `csv_ids = "string"` keeps the strings.

**Found later,** by a tester who tried to break the fix. The names went into the snapshot's listing, which workers of 0.3 then could not read. They now stay in the client: `test_a_listing_has_only_the_fields_that_workers_of_0_3_can_read`.

## What was still open

[The rule was later replaced](../integers-among-text.md), which closed these.

That tester also showed two cases that the fix leaves. Strings in any table whose types are in a column make all ids in text strings. And so do any strings, for ids in the folders' names of a Parquet table whose types are in a column.

The names in a Parquet column are known only by reading all of it, which the client of a large graph cannot do. For CSV they are known, but using them would change the ids of every home whose one file has types in a column and some strings, as the docs describe it.
`csv_ids = "int"` on the table gives integers. The test is `test_strings_among_types_in_a_column_leave_the_text_ids_of_other_types_alone`, which is expected to fail.
