# qd5: a sound gzip was taken for a half-written stock list

**Who found it.** An outside test of the server.

**How it showed.** A list of joined gzip parts, whose last had no rows, was refused. So the server went on offering what was sold out.

**Cause.** The check for a tail of zeros looked at the packed bytes, and an empty part ends in eight.

**Fix.** It looks at the text.

**Cost.** A compressed list is unpacked once more.

**Test.** `test_a_list_of_joined_gzip_parts_may_end_in_an_empty_one`.
