# k16: the record of pairs took a run over the memory that `plan` gives

**Who found it.** A tester of the fixes, in that of [k12](k12-old-pairs-were-scored-as-the-newest.md). No release had it.

**How it showed.** The second night of 4 M dated edges between nodes of one type took 1.08 GiB with one worker, where `plan` said up to 1. It had taken 0.68.

**The cause.** One task merged two records of 8 M entries with `np.union1d`, which copies them several times and builds a hash table.

**The fix.** Since [k15](k15-erased-pairs-stayed-in-the-record.md) there is only tonight's to sort, and repeats are dropped by comparing neighbours.

**The test.** `test_making_the_record_of_pairs_takes_little_more_than_twice_its_size`, in `tests/pipeline/test_time.py`.

**The cost.** None. The same two nights now take 0.77 and 0.76 GiB. That is within the 1 GiB that `plan` prints, but above the 0.63 of `plan --json` before it is rounded up.
