# Any export ended a backfill's protection, and two smaller faults (tb11)

**Found by** reading, during an outside test of exports.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| Retention could delete a backfill whose own export had failed | Any complete export or table counted as its export | A table never counts, and nothing does while its own is unfinished | `test_only_its_own_export_ends_a_backfills_protection` |
| `export(format="csv")` raised pydantic's error | The options were not checked as a person's | They are | `test_an_unknown_format_or_precision_is_refused_by_name` |
| Repeating a finished `groups --out` exited 2 beside another file | It marked the place again | It leaves a mark that is there | `test_finished_groups_can_be_repeated_beside_another_file` |
