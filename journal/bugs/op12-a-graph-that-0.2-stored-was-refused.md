# op12: a graph with times that 0.2 had stored could not be run

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** The run exited 2: "column 'time' holds timestamp[ms]; expected timestamp or string".

**Cause.** 0.2 had no use for times, and stored Arrow's name for such a column. We believed it.

**Fix.** The footers of such files are read again.

**Cost.** One read of each footer.

**Test.** `test_a_stored_graph_with_times_is_run_as_its_files_are`.
