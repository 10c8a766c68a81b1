# jo7: no export of changes named an erased node

**Who found it.** An outside test of the operator's tools. That of the clients found it too, as jc5.

**How it showed.** A step was dropped and made again under its ID, and its loader kept the shopper for good.

**Cause.** The new step's list was taken for what the old one's readers had lacked.

**Fix.** A step that was made after its line had turned vouches for nothing beyond its night. A restore turns the line too. Putting the list into the ID would not have covered steps that are given their IDs.

**Cost.** For the rest of that night, each export of changes names the erased nodes again.

**Test.** `test_a_step_that_is_made_again_names_the_erased_as_removed`.
