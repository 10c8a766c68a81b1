# The server without a token answers every user of its machine (au12, open)

**Found by** [an outside reading of the promises](../settling-the-promises.md): contradiction 21.

**How it shows.** It binds only to loopback, and demands nothing there. The promise that every port demands credentials had been cut down to fit.

**The cause.** It was designed so. It could make a token that only its owner can read, which every local client would then have to send.

**The fix.** None was tried.

**The test** is the expected failure `test_a_server_without_a_token_answers_nobody`.
