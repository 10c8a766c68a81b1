# o14: `metrics` printed the control codes of a name

**Found by** a tester of security, as a suspicion.

**How it showed.** A relation whose name held a terminal's escape sequence had it in a label, raw.

**Cause.** Prometheus's format escapes only quotes, backslashes and newlines.

**Fix.** A label spells the other control codes out, as in `\x1b`.

**Test.** `test_metrics_pass_on_no_control_code_of_a_name`.

**Cost.** The series of such a relation gets a new label.
