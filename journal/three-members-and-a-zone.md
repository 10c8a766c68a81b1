# Three members cannot outlast every loss of a zone and a store

**The problem.** With three catalog members and `copies = 3`, the blobs outlast a zone and one more store. The catalog stops if that store was a witness ([seed 12](checking-zones-and-the-server.md)). Could other rules for witnesses go on?

**No, unless a promise goes.** The premise is [the catalog's own](../docs/catalog.md): no answer is stale if one member is resumed from a snapshot with its memory, and no answer depends on clocks.
The proof says nothing about old disks alone, since a member that has restarted knows that it has.

## The two histories

The members are A, B and C, and the stores a1, a2, b1, b2, c1 and c2. Suppose that a design goes on after every such loss.

1. At time t, zone a and b1 are lost. B, C, b2, c1 and c2 are left, and must answer a new client with the state of t.
2. At t, B is snapshotted with its memory, and zone c and b2 are suspended with their clocks. The others cannot tell that from a loss, so they must confirm a commit. Then zone a and b1 are cut off, B is resumed from the snapshot, and the suspended machines wake. Packets in flight are dropped.

B, C, b2, c1 and c2 have the same state and inputs in both. So in the second they answer without a confirmed commit, though only one member went back.

The cause is that the two sets of survivors share only B. The twelve losses form six such pairs, so a safe design goes on after six at most. Ours goes on after exactly six: those in which the store is no witness.
`test_three_members_go_on_after_as_many_losses_of_a_zone_and_a_store_as_is_safe` counts them with the members' own rules. Someone who did not write the proof has checked it.

| Option | Verdict |
|---|---|
| Every store is a witness | The two sets still share only B |
| Drop a witness that has been silent for some time | The suspended machines see no time pass |
| Give up the promise about memory | It would trade a wait for a stale answer |
| Wait, and lose nothing. Six members go on after all twelve | **Kept.** `cluster up --zones 3` makes six |

After seed 12 failed, its layout had been given six members (K43). The original is back, as `--layout thin`.
