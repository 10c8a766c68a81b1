# jn5: islands of logins jumped every night

**Who found it.** An outside test of continued nights.

**How it showed.** Of accounts that always use the same device, 31% got random vectors, and the night was held.

**Cause.** One login more or less changed a node, a changed node was wiped, and in a small component nothing was left to place it.

**Fix.** A changed node keeps its vector unless it is forgetting, or its neighbours lie elsewhere.

**Cost.** See [the decision](../a-vector-moves-with-its-evidence.md).

**Test.** `test_accounts_stay_put_however_often_they_log_in`.
