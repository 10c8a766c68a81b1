# de10: a password in `AWS_ENDPOINT_URL` reached the catalog and the log

**Who found it.** An outside review of the design, at 9a4aec29.

**How it showed.** After one refused export, `status --json` and `log.jsonl` had it.

**Cause.** The library quotes the whole URL, and we cut only the server's reply from its message.

**Fix.** The same function now removes the login too.

**Cost.** None.

**Test.** `test_an_error_does_not_quote_the_endpoints_password`.
