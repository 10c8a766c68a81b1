# One refused upload made every later night crash

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A bucket answered 403 to the PUT of a file. Each later `run` died on that old export, wrote none of its own, and freed nothing.

**Cause.** The library's writer raises a plain `OSError`, which we did not catch. An unknown error left the export open, and the oldest export goes
first.

**Fix.** That error is now a refusal or an outage, by its status, and the server's reply is left out. Any other crash of a task in the calling process
fails that export alone, as it does on a fleet.

**Test.** `test_a_refused_upload_is_an_error_of_ours_that_does_not_quote_the_reply`, in `tests/export/test_places.py`, and
`test_an_export_that_crashes_keeps_no_later_one_from_being_written`.

**Cost.** None.

**Found later.** A manifest that this version cannot parse still ended every later command in a traceback. It now fails only its own export (`test_a_manifest_that_cannot_be_read_keeps_no_later_export_from_being_written`).
