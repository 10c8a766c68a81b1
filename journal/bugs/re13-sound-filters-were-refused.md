# re13: four sound filters were refused

**Who found it.** An outside test of the readers.

**How it showed.** A file of lines that began with `PAR1`, one in a home that names a column of types, an excluded id of 300 bytes, and the case of in8.

**Cause.** Four letters were taken for Parquet, the home's columns were sought in our own table of lines, and `Path.is_file` raises for a long name.

**Fix.** Parquet must go on with a byte that is no text. Lines and lists get their type outright. A name that no file can have is an id.

**Cost.** None.

**Test.** `test_a_file_of_lines_is_read_whatever_its_first_id_and_the_homes_columns`, `test_an_id_that_is_too_long_for_a_files_name_may_be_excluded`.
