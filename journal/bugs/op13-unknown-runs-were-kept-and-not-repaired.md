# op13: unknown runs were kept, and not repaired

**Who found it.** An outside test of the operator's tools.

**How it showed.** After a restore, two stores were replaced in turn, each after `verify` had passed. After the undo, the current run was lost.

**Cause.** Repair and `verify` took their list of blobs from the catalog alone.

**Fix.** A store lists a space on `/contents`. The leader and `verify` add the blobs of unknown and preserved spaces to those that the catalog names.

**Cost.** Each full check asks every store for its spaces. A listing does not say where a blob belongs, so every store may be asked about such a blob.

**Test.** `test_what_no_record_names_outlasts_the_replacement_of_every_store`, `test_verify_reads_what_stays_for_an_unknown_run`.
