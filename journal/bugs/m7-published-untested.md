# A wrecked partition was published where it had too few probes

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With planted damage, exit code 0 for noise where every node has over 128 arcs, for noise in partitions of 100 nodes, and for a collapse where few edges leave.
A star and a clique reported an alignment error of 0.

**Cause.** The only test after the stitch needed 32 fair arcs, and both gates gave 0 for what they had not measured.

**Fix.** `method/witnesses.py` compares a sample of a partition's vectors with those of the round before, or with the mean of their neighbours' if that is nearer.
Each of the four rounds makes this test on the codes that it hands on, since damage in an early round would be in both sides of a later comparison. So does `train`, which covers
an incremental run. An error that was not measured is None, in the facts, in `status` and in the manifest. A half of a re-cut that is too small for probes is tested by its nodes' mean neighbours.

**Test.** `tests/pipeline/test_stitch_gate.py`, and `test_a_recut_does_not_pass_because_its_halves_are_too_small_to_probe`.

**Cost.** At most 2,048 vectors are compared in each round of a partition. `alignment_error` and the entries of `errors` may be null, which a command of version 0.3 cannot read in `status`.

**Limits.** Damage to a small part of a partition passes, as does a shuffle among vectors that are all alike. Between the last round and the published shards there are only the probes.
