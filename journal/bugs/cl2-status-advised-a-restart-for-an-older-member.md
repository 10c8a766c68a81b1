# cl2: status advised a mere restart for a member of an older version

**Who found it.** An outside test of a rolling upgrade, with [zb2](zb2-an-upgrade-with-a-member-down.md).

**How it showed.** `cluster status` said that a member had the witnesses of an earlier `cluster.toml`, and asked for a restart. The file had not changed, and a restart does not change those witnesses.

**Cause.** Since workers and coordinators can be witnesses, two versions choose different ones from one file.

**Fix.** The warning names both causes, and asks for a restart on the version that all are to have.

**Cost.** None.

**Test.** `test_a_member_with_an_earlier_versions_witnesses_is_told_to_be_upgraded`.
