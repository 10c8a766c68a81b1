# de2 and re14: an offer of HTTP/2 lost the request's body

**Who found it.** An outside review, and an outside test of the server.

**How it showed.** Every POST of Java's default client got 400.

**Cause.** httptools parses no body after an `Upgrade` header.

**Fix.** The server uses Uvicorn's other parser, h11.

**Cost.** That is written in Python, so a request takes more CPU time.

**Test.** `test_an_offer_of_http_2_is_declined_and_the_request_is_answered`.

**Timed.** Flat out, one worker gives 1,840 lookups or 840 recommendations for each CPU second, where it gave 2,480 or 950. Those are medians of three alternating runs each of dd7a0527 and 9a4aec29, on an idle machine of 32 cores, by `benchmarks serving` on a folder.
