# in13: parts such as `00003-of-00005` were read short, or twice

**Who found it.** An outside test of the input connectors.

**How it showed.** Four parts of five gave 320 of 400 nodes. A write of three parts and its repeat in two gave 6,000 edges for 3,000.

**Cause.** Nothing read the count in the names.

**Fix.** `naming.refuse_miscounted_parts` groups such parts by the rest of their path, and requires one total and each number once. They may count from 0 or from 1.

**Cost.** A writer that omits its empty parts, or a sample of a data set, needs other names.

**Test.** `test_parts_that_count_themselves_must_be_those_of_one_whole_write`.
