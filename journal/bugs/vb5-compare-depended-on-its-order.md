# vb5: `compare a b` and `compare b a` gave opposite verdicts

**Who found it.** An outside test of the clients.

**How it showed.** The gain was +.034 in one order and -.069 in the other.

**Cause.** A table that names no relation was given the first run's only one.

**Fix.** The labels are assumed from both runs. If they would differ on the relation, the command asks for it.

**Cost.** Such a command needs `--default relation=NAME`.

**Test.** `test_a_table_must_name_its_relation_if_the_runs_would_assume_different_ones`.
