# c24: a long id in a folder's name made its type's ids strings

**Found by** a tester of the clients and connectors.

**How it showed.** A table was partitioned by an int64 id, one of which had 19 digits. All ids of that type came back as strings.

**Cause.** A folder's name counted as an integer only up to 18 digits.

**Fix.** It counts if it fits 64 bits, as a field of CSV does.

**Test.** `test_an_id_in_a_folders_name_is_an_integer_if_it_fits_64_bits`.

**Cost.** A home that has such ids as strings now gets integers, which are other nodes. `csv_ids = "string"` keeps the strings.
