# x12b: passwords in JDBC and chained URLs were recorded

**Found by** a tester of security.

**How it showed.** `jdbc:sqlserver://db;password=...` and three other forms were written to the catalog before they were refused.

**Cause.** [Only the first authority and a `?`](x12-secret-in-a-url.md) were looked at.

**Fix.** A URL of a scheme that we do not read is refused unquoted if it has any of `:;@=`.

**Test.** Four more cases of `test_a_url_with_a_secret_is_refused_before_anything_names_it`.

**Cost.** None: such a URL was refused anyway.
