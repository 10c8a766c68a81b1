# lg3: nineteen best sellers escaped the bias's bound

**Who found it.** An outside test of the fix of [js3](js3-best-sellers-filled-every-list.md).

**How it showed.** They took two thirds of the places. Recall was .50, and .75 by plain cosines.

**Cause.** Only the 20th best seller's lead was bounded, and that was an ordinary product.

**Fix.** The 5th's is bounded too, more loosely. Up to four may still be in every list, unless the held-out edges show the harm.

**Cost.** None in time.

**Test.** `test_lists_do_not_lose_to_plain_cosines`.
