# Freed scratch stalled the repair of published blobs (ta1)

**Found by** an outside test that looked for the cause of [the blob that was lost at the full size](../the-full-size.md#the-second-night-did-not-finish).

**How it showed.** A store vanished during a night, and its address was silent. After 67 s, 47 of its 72 published blobs were still on one copy. A second store then went, and 26 had none.

**The cause.** The repair listed the night's scratch with the published blobs, and the night then freed that scratch. Each freed blob was sought on every node, which cost 15 s for the silent one, on four threads.

**The fix.** A repair reads a blob only from the nodes on which it has just found a copy. Published blobs also [go first](ta2-the-cache-took-the-room-for-repairs.md). The same scene is now repaired in 6 s.

**The test** is `test_blobs_that_are_freed_during_a_repair_make_it_wait_for_no_silent_node`.

## What it says of the loss at the full size

There, two machines in different zones vanished with their disks, seven seconds apart, with `copies = 2`. The next night waited for one blob. Nobody ran `verify`, so that loss is still unproved.

| Scene, once each, with 2 MB | Before this fix |
|---|---|
| Two stores seven seconds apart, with two copies or three | The repair came in between, and nothing was lost |
| Two stores at once, with two copies | Five published blobs were lost, and the night waited for "1 blob(s)", just as at the full size. `verify` exited 1 |

At the full size a store had over 4 GB of published blobs, and a silent one is not even noticed for some seconds. So two disks in seven seconds explain that loss without this bug, and its fix would not have prevented it.
Two copies outlast one disk at a time. `copies = 3` outlasts two.
