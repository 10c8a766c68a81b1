# c10: `--exclude-edges` failed on a file of tables that has a window

**Found by** a tester of the clients and connectors, as a lead that a developer followed.

**How it showed.** Given the `graph.toml` that the run was made from, `recommend` exited with 2: "a window needs a column of times". If the table named that column, the orders outside the window were recommended again.

**Cause.** The command reads orders with no window, weights or times. It turned those off in the home's settings, but each table's own keys turned them on again.

**Fix.** It drops those keys from each table too.

**Test.** `test_the_command_excludes_every_edge_of_a_file_of_tables`.

**Cost.** None.
