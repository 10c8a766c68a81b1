# x16b: one request of a reader took a store to 2.4 GB

**Found by** a tester of security.

**How it showed.** A listing of 64 MB held one string of control codes with one emoji. The store refused it, but its memory peaked at 2.0 to 2.5 GB.

**Cause.** The error quoted all of the string before it was cut short. A control code is quoted as four letters, and one wide letter makes each take four bytes.

**Fix.** The listing of a read must be plain ASCII with no escapes, as every name is. That is checked before it is parsed. The worst of eleven such requests now peaks at 0.32 GB.

**Test.** `test_a_listing_whose_text_would_swell_is_refused_unparsed`.

**Cost.** One more pass over each listing. Requests that come at once still add up, since reads have no rate limit.
