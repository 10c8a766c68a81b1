# jp16: attributes in a bucket came minutes late

**Who found it.** An outside test of the inputs.

**How it showed.** A change was served after 143 to 153 s.

**Cause.** The server rested a hundred times as long as a listing took, twice.

**Fix.** It rests three seconds at most, confirms a change at its next look, and looks around the table only once.

**Cost.** More listings of a large table.

**Test.** `test_a_slow_listing_brings_no_long_rest`.
