# f21: a fault test failed on a record that broke no rule

**Who found it.** A run of the whole suite, at e6d4078a.

**How it showed.** `test_every_promise_is_kept_while_machines_fail` failed once. Its message was not kept, and its record passes both of its assertions. That leaves a warning, since the tests take every one for an error.

**Cause.** Not proved. One such warning can come by chance in that test. Its readers run in the test's process, and a coordinator may be killed between their `connect` and their handshake.
Python 3.11.7 then raises from `wrap_socket` without closing the socket that it has just made, and warns when it collects it (gh-113280). A listener that was closed at that moment gave this warning through `Poster.post`. The request fails as it should, and no descriptor stays open.

**Fix.** On a Python before 3.11.8, the tests close that socket for it. At first they ignored the warning of any unclosed TLS socket without a peer, which also hid one that we leave open after a reset.

**Cost.** None. Every warning is an error again.

**Test.** `tests/test_tls_sockets.py`. Its first test fails without the fix, and its second with that filter.
