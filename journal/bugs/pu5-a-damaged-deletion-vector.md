# pu5: a damaged deletion vector brought erased rows back

**Who found it.** An outside test of Iceberg's input.

**How it showed.** One flipped bit published an erased shopper in silence.

**Cause.** PyIceberg drops a vector's CRC-32, and reads manifests without the name of the vector's data file.

**Fix.** Each vector's length and checksum are checked. The footer has no checksum, so every vector that the manifests list must be found in it, for the right file and with the right count. Parquet's delete files have their pages' checksums verified, if they have any.

**Cost.** A table with vectors has its manifests read twice.

**Test.** `test_no_flipped_bit_of_icebergs_deletion_vector_brings_a_row_back`. `test_each_vector_that_a_manifest_of_format_3_names_must_be_in_its_file` has entries that name their data files.
