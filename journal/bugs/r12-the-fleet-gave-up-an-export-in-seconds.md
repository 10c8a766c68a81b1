# The fleet gave up an export after seconds of throttling

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Uploads got 503 for 40 s. The export failed for good after 8 s.

**Cause.** The uncaught `OSError` of [a refused upload](r2-a-refused-upload-broke-later-nights.md) counted as a crash, of which four are allowed.

**Fix.** It is now an outage, which the fleet waits out for ten minutes.

**Test.** `test_a_refused_upload_is_an_error_of_ours_that_does_not_quote_the_reply`, in `tests/export/test_places.py`.

**Cost.** None.
