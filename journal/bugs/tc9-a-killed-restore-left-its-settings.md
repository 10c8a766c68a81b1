# tc9: a killed restore left the backup's settings in the home

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** The home got `keep_runs = 1`, and the next night deleted a run.

**Cause.** The settings were written to the home's top before the switch. After it, a kill would leave the restored runs without them.

**Fix.** They lie in the new generation, and count from the switch if the home has none. They then move to the top.

**Cost.** One more read in a restored home that has no settings.

**Test.** `test_a_backups_settings_count_from_the_switch`.
