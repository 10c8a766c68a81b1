# tc7: `verify` passed after one bad read

**Who found it.** An outside test of the operator's tools.

**How it showed.** A stored graph had a corrupt blob, and its list gave one passing I/O error. `verify` called the home sound.

**Cause.** What a list names was left out if the list could not be read, and the list itself was sound by the time that it was checked.

**Fix.** `verify` remembers each list that failed to read, be it a graph's, a snapshot's or a manifest, and reports it as a problem.

**Cost.** After such an error, `verify` must be repeated.

**Test.** `test_a_corrupt_graph_is_not_sound_because_its_list_failed_to_read_once`.
