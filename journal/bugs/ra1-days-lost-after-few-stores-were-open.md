# ra1: days that are lost after one with few open stores pass (open)

**Who found it.** An outside test of the fixes to the checks.

**How it showed.** A log of visits to 14 stores, of which 4 open on Sundays, lost an old Monday and Tuesday. It became current.

**Cause.** The 24 hours before a loss need six nodes at each end, so that one late basket does not pass for a day. [qd1's fix](qd1-a-sixth-store-let-lost-days-pass.md) waives that only for an end that is narrow in the whole table.

**Fix.** None was built. Judged on those hours alone, one basket is a narrow end too, and a rolling window with late rows would be held every night.

**Cost.** None.

**Test.** `test_a_lost_day_is_held_though_few_stores_were_open_on_its_eve`, an expected failure.
