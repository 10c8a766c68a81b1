# Bugs found by fault tests

## A rotten last offset went unnoticed

Flipping each byte of a blob in turn (`test_no_flipped_byte_goes_unnoticed_by_a_reader`) showed that when the
last section's end pointed a little past the file, the read stopped at the file's end and passed its checksum.
The bytes returned were right, but a damaged copy was served as sound. A short read now counts as missing.
