# o3: a restored catalog deleted a later graph of the same name

**Who found it.** A tester of the operator's tools.

**How it showed.** The catalog was restored to a day before `store://latest` was stored. `upload` to that name, or `graphs --remove`, deleted the later graph's blobs.

**The cause.** Both swept every space with that name's prefix. Retention asks for a note first, and they did not.

**The fix.** They too sweep only the spaces that the catalog has a note for.

**The test.** `test_a_restored_catalog_spares_a_later_graph_whose_name_is_used_again`.

**The cost.** What a killed upload of 0.3 left behind has no note, and stays until `adopt --delete-unknown`.
