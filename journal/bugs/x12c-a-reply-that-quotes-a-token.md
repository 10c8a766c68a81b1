# x12c: a bucket's reply brought a worker's token into the catalog

**Found by** a tester of security.

**How it showed.** A server refused a session token, and quoted it. That became the run's reason for waiting, which every reader could see.

**Cause.** Exports dropped a server's reply for this reason, but inputs and homes did not.

**Fix.** Only the reply's code is passed on.

**Test.** `test_a_buckets_reply_is_not_quoted_since_it_may_have_our_token`.

**Cost.** Messages say less of what a server answered.
