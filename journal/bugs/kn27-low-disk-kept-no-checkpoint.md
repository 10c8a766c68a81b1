# `low_disk` kept no checkpoint (kn27)

**Found by** an outside test of what the documents admitted.

**How it showed.** Both Dask workers were lost after the stitch, and the run went back to its first step.

**The cause.** `low_disk` freed each checkpoint once it had been read.

**The fix.** Checkpoints that lie in the home are kept, unless the run has had to wait for room. Each also has one cached copy on a worker, so `low_disk` spares less there. That was not measured.

**What that left.** On bare machines both copies are on the disks that `low_disk` must spare, and [the full size](../rehearsing-the-full-size.md) needed that room. `set_aside` reads the raw arcs after `pack`, which keeps them through the stitch.

We then tried the same rule there: keep them until the disks are full. These are the bytes for each edge that are needed at the last stitch, in one copy. They are summed from the outputs of real runs of 2 M edges in 32 partitions.

| Checkpoints | A fresh night | A continued one |
|---|---|---|
| None | 30.1 | 43.6 |
| All | 49.4 | 62.8 |
| All but the raw arcs, as if `set_aside` came before `pack` | 42.1 | 54.9 |

The fresh night's peak, 40.9 at `pack`, would hardly rise with that move. But a continued one needs a quarter more, so those who need `low_disk` would fill their disks every night.
Full disks [have no room for repairs](ta2-the-cache-took-the-room-for-repairs.md), which risks data to save time. So we took it out again.

**The second fix** lets them go long before the disks are full. Every 10 s the driver asks for the free room, and gives the checkpoints up for good once that is under 12 times their size, counted by the fullest disk.
That is the margin by which last night's cache gives way. So their two copies never take over a sixth of the free room. Those who really need `low_disk` still lose them, and then repeat finished tasks if all workers go. No full disk was tried with it.

**The tests** are `test_low_disk_repeats_no_step_before_a_checkpoint_that_it_keeps` and `test_under_low_disk_the_machines_keep_checkpoints_while_they_have_ample_room`.
