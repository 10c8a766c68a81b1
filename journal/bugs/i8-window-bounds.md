# i8: a window's bound was misread

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A midnight in graph.toml lost its zone, and `--since 1791011200000` was a day in 1791. Times were also cut to seconds before they met a bound that was not, and a file without times escaped its table's window.

**Cause.** pydantic narrowed a midnight to a date, and `fromisoformat` takes any character after the day.

**Fix.** A table's bounds go unvalidated to the one parser, which demands a date followed by nothing, `T` or a space. Times keep their microseconds until the window has been applied. A window on a table in which only some files have times is refused.

**Test.** `test_a_bound_in_toml_keeps_its_hour_and_zone`, `test_a_bound_that_only_looks_like_a_time_is_refused`, `test_a_bound_within_a_second_is_exact`, `test_a_file_without_times_does_not_escape_its_tables_window`.

**Cost.** Week dates, and numbers as bounds in graph.toml, are refused.
