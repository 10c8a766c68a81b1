# i7: `--exclude-edges` misread the file that the run was made from

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Following sellers 1 to 40 excluded products 1 to 40, and shopper `007` was offered what it had bought.

**Cause.** The command had a reader of its own, which knew two columns and compared them as text.

**Fix.** It uses the run's reader, keeps the rows of the two types, and gives integers their one spelling.

**Test.** `test_the_command_excludes_only_edges_of_the_right_types_however_an_id_is_padded`.

**Cost.** Text is scanned twice. The home's `[input]` now applies to that file.
