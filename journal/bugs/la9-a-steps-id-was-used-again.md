# la9: a step's ID was used again once its night had gone

**Who found it.** An outside test of long histories.

**How it showed.** An old hourly job was repeated, and published another step under the same ID.

**Cause.** Retention left no note of a step's ID, as it does of a night's.

**Fix.** It leaves one, and the ID is refused.

**Cost.** One small key in the catalog for each named step, for good. Nothing scans them.

**Test.** `test_the_id_of_a_step_is_not_used_again_once_its_night_has_gone`.
