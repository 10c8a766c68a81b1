# An upgrade stopped a catalog that had one member down (zb2)

**Found by** an outside test of [the change that made workers witnesses](x7-kn16-only-stores-were-witnesses.md).

**How it showed.** Three members held the stores. C died, and A was restarted on the new version. It waited for workers that were up, even after an empty machine had replaced C.

**The cause.** The workers had never been witnesses, so they had no mark of A, and could get none until A ran. That A's disk named B as its only listener no longer counted.

**The fix.** It counts again, and so binds again: while a disk names one listener, that one must hear its marks. B would therefore know of a later disk, and workers without marks may vouch beside it.
Once it runs, the member names both others, by the rule for any change of listeners. The model finds no fault in that, and a stale answer if the former listener need not hear.

**The cost.** The only listener must stay up until it has heard that one mark. Most workers that witness must be up.
A snapshot names a listener that was not binding if its cluster once had three machines, and it was taken while a store was apart, or on a build between that change and this fix. It is believed only if that listener has heard nothing since, and every witness that has is silent or empty.

**The test** is `test_two_members_take_a_new_witness_while_the_third_is_down`. The original case passes.
