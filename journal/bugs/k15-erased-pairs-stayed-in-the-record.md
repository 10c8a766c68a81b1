# k15: an erased person's pairs stayed in every later run

**Who found it.** A tester of the fixes, in that of [k12](k12-old-pairs-were-scored-as-the-newest.md). No release had it.

**How it showed.** Six nights after a shopper left the input, the home's files, their id and the products' ids gave exactly what they had bought.

**The cause.** Each run handed on the union of last night's record of pairs and its own. An entry is a hash against which anyone can test a guess.

**The fix.** A run records only the pairs of its own input. That holds for sources and targets, and whether the node, all its edges or only some were removed.
Dropping only the entries of nodes that have no edge left would have kept the past of a person who shops again. A row that was erased cannot be told from one that a window dropped.

**The test.** `test_erased_pairs_leave_the_record_of_pairs`, in `tests/pipeline/test_time.py`.

**The cost.** A part of k12 is open again: a pair that is absent for a night and returns may be scored among the newest edges. k12's test now asks of a window only that last night's pairs are not scored,
and the rest of it is an expected failure.

**Open.** `Unseen.exceptions`, as in 0.3, keeps the ticket of a sampled pair that had to be trained on, until a fresh run. The manifest repeats up to 1,000 of them. A ticket too is a hash of the pair.
We tried to drop those whose pair has left the input. A pair that returned was then scored, and `test_no_night_is_asked_about_a_pair_that_an_earlier_night_trained_on` failed, which holds a promise.
Whatever recognises a returning pair also answers a guess. `test_an_erased_pair_that_was_sampled_and_had_to_be_trained_on_leaves_no_ticket` is expected to fail, and the steps for erasing a person say what stays.

The argument in [k12](k12-old-pairs-were-scored-as-the-newest.md) holds here too: without a trace, no sampled pair can be scored unless none is ever trained on. A node whose only edge is sampled would then get a random vector, which is worse.
Lowering the threshold to a ticket that leaves would keep that ticket, and soon leave no sample.

**Since then,** [reserved pairs](../reserved-pairs.md) have replaced the record, and closed what was open here.
