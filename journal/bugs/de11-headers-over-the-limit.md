# de11: headers of over 64 KiB were accepted

**Who found it.** An outside review of the design.

**How it showed.** 100 KB of them got 200.

**Cause.** The allowance was renewed before it was checked.

**Fix.** The parser bounds unfinished headers, and we measure the finished ones.

**Cost.** None.

**Test.** `test_headers_over_the_limit_close_the_connection_though_they_are_complete`.
