# A group of commits with a few failures outlasted its clients

**Who found it.** `test_commits_that_share_a_link_keep_their_own_outcomes`, on a busy machine. Version 0.6 fails it there too.

**How it showed.** Of 48 commits that came at once, seven expected wrongly. Sound ones then got `OutcomeUnknownError` after 5 s.

**Cause.** The gateway finds the failures by halving the group, and asked a quorum about one half after another: about 35 rounds.

**Fix.** It asks about both halves at once, which makes six rounds.

**Cost.** A few more threads, for a moment.

**Test.** That test, unchanged.
