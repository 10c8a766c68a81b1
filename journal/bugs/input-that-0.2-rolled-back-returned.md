# Input that 0.2 had rolled back became current again (tc6)

**Who found it.** It was a lead of an outside test of the operator's tools, at 9a4aec29.

**How it showed.** Under a new ID the rejected input was published. Under its own, it was refused as changed.

**Cause.** 0.2 knows a rejected input only by its fingerprint, and 0.3 changed how that is made.

**Fix.** A snapshot also has the fingerprint that 0.2 would have given it. Rejections are looked up by that too, and a repeated run is compared by it.

**Cost.** One more hash in each record.

**Test.** `test_input_that_it_rolled_back_does_not_return`.
