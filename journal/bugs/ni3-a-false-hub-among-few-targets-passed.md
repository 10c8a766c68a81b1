# A false hub among few targets became current (ni3)

**Found by** an outside test of many nights and refreshes.

**How it showed.** A broken join gave a new seller half of the edges of `sold_by`, in a market of 25 sellers.

**The cause.** Only the sum of all nodes' edges beyond 1% was compared, and that stays if the losers are hubs too.

**The fix.** Each shard looks up what its hubs had in the continued run, and the five largest gains count, beyond chance and the relation's growth. What other nodes gave up by expiry or by a declared turnover may be taken, or each deal of the day would hold its night.

**The cost.** Up to 200 pairs of numbers for each relation, in the census. A new store or region with over a twentieth of a relation now takes a `promote`.

**The test** is `test_a_false_hub_is_held_though_it_takes_from_other_hubs`.
