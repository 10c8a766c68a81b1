# x12d: a password in etcd's endpoints was copied to readers

**Found by** a tester of security, as a suspicion.

**How it showed.** With `https://user:password@host` under `[etcd]`, `cluster reader` wrote the password into the reader's folder.

**Cause.** It copied `cluster.toml` as it was.

**Fix.** The copy leaves out any login. Readers never use the endpoints. Such an endpoint is not refused, since a home of 0.3 may have one.

**Test.** `test_a_readers_home_gets_no_password_of_etcd`.

**Cost.** None. Folders that were written earlier, and files that are copied by hand, still have it.

**Found later,** by a tester who tried to break the fix. When two members disagreed, a gateway's error named them to a reader by their whole URLs. Errors now leave the login out: `test_no_error_quotes_the_password_of_an_endpoint`.
