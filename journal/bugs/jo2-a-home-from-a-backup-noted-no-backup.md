# jo2: a home that came from a backup noted no later backup

**Who found it.** An outside test of the operator's tools.

**How it showed.** `erase --status` said finished while a backup had the person.

**Cause.** The note was skipped if the home had a `seal.json`, however long void.

**Fix.** It is skipped only while the seal holds, with a warning.

**Cost.** None.

**Test.** `test_a_home_that_came_from_a_backup_notes_its_own_once_its_seal_is_void`.
