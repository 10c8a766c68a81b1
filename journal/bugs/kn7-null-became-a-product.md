# kn7: `NULL` among string ids became a product

**Who found it.** A reading of the project's own records, then shown on real processes.

**How it showed.** It was in the top 10 of 34 of 100 shoppers.

**Cause.** Only an empty field and `\N` were null, unless the ids were integers. The folders `relation=`, `relation=NULL` and `relation=__NULL__` became names in the same way.

**Fix.** `values.nulls_in_text` is the one list, for unquoted fields and for folders. It has `NULL` and the other spellings that only programs write, until `csv_ids` is `string`. As an id or a label that is a bad row, and as an attribute it gives no edge. `NA`, `None` and `nan` stay ids among strings: they are also a country, a value and a name.

**Cost.** Text in which `null` is a search term needs quotes or `csv_ids`.

**Test.** `test_a_word_for_null_among_strings_is_a_bad_row_until_it_is_declared_or_quoted`, `test_null_is_no_relation_and_no_brand`, `test_a_folder_for_nulls_names_no_relation`.
