# Large baskets hid an old copy of a feed (ng2)

**Found by** `benchmarks replays` of Online Retail with `--window 7`.

**How it showed.** An old copy of a third of the users' rows was held in 6 of 10 nights. Version 0.4 held it in 9.

**The cause.** [The fix for an erased person](ni6-one-erased-person-held-the-night.md) also reckons a loss by whichever end of each row has lost more. For a row that stays, that is its item, if a lost basket had it too.
So a few dozen lost shoppers were set against hundreds of items.

**The fix.** They are set against no more nodes than either end has. That holds 9 of 10 again, and no sound night of 265.

**The test** is `test_an_old_copy_is_held_in_a_shop_of_few_and_large_baskets`.
