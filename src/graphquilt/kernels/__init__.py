"""Low-level parts that know nothing of the method: SIMD, linear algebra, hashing, grouping and codecs."""
