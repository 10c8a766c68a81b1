# jo6: `verify` passed though a kept step was lost

**Who found it.** An outside test of the operator's tools.

**How it showed.** A step of the night before was listed and could not be read. `verify` exited 0.

**Cause.** The inventory counted steps among the caches. Those with no copy were left out before anything counted them.

**Fix.** Only what is made again unaided may be left out. See [what is kept](../what-is-kept.md).

**Cost.** `verify` fails until that night goes.

**Test.** `test_verify_names_a_lost_blob_of_an_earlier_nights_step`.
