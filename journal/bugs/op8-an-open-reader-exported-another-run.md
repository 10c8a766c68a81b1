# op8: an open reader exported another run

**Who found it.** An outside test of the operator's tools.

**How it showed.** The catalog went back, and the dropped night was made again under its ID. An open reader's `export` wrote the new run's vectors.

**Cause.** The export looked the run up by its ID. So did a reader that took its hold again, and a table checked nothing.

**Fix.** `Ledger.find_again` compares the space, which is never reused, and the fleet's export or table is refused if it differs. `here=True` still exports the reader's own run. A hold is taken again on the space.

**Cost.** One more read of the catalog for each export.

**Test.** `test_a_restore_keeps_a_later_hold_and_its_reader_exports_no_other_run`, `test_a_hold_is_taken_again_on_the_same_run_though_its_id_is_anothers`.
