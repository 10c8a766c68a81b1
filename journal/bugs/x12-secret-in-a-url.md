# x12: a secret in an input's URL went to every reader

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `s3://KEY:SECRET@bucket/` and a presigned URL were refused, but only after they had been written to the catalog for good.

**Cause.** Only exports checked their URLs.

**Fix.** `paths.refuse_secrets` checks inputs, homes, exports and the files that a table's log names, and quotes nothing. It also catches a password with a slash in it.

**Test.** `test_a_url_with_a_secret_is_refused_before_anything_names_it`.

**Cost.** A source's URL may not contain `?`. What an older version recorded is not removed: change that key.

**Found later.** A URL that does not begin with its scheme, such as `jdbc:postgresql://user:SECRET@host`, was taken for a path. The same test now has it.
