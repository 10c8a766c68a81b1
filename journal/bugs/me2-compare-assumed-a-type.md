# me2: `compare` assumed a type that only one run implied

**Found by** a reading of `Edges.also_for`.

**How it showed.** One run had shoppers and products, and the other shops too. With `--default src_type=shopper`, a table without types was read as edges to products, in silence, although it might be of shops.

**Cause.** A type was assumed unless the other run assumed another. One that left a choice had no say.

**Fix.** A type is assumed only if both runs would assume it, as a relation already was. Otherwise the table is refused, and the message names `--default`.

**Cost.** Such a command needs one more flag.

**Test.** `test_a_table_must_name_its_types_if_either_run_leaves_a_choice`.
