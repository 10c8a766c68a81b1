# What gives way on full disks

**The problem.** Eight machines, each a store and a worker with 24.7 GB free, held 640 M rows with `keep_runs = 1`. The second night filled every disk in `last_stitch`, and still stood there five minutes later.

## What the logs showed

Our first guess was that the third copies had never been removed, since one store had 7.1 GB of the first night. The samples speak against it, though nobody counted the copies.

- The leader takes the largest blobs first, and of the first night's it was down to the small ones of `write_directory`.
- Some disks won 10 GB at once while others won 2. A blob gives up only one copy, so the store that we looked at was left with copies that were needed.
- These file systems seem to report a size of about 258 GB. The margin was then 16 GiB, so extra copies went from 8.6 GB free, during the first night, and none could come back.

Two things were wrong.

1. **Nothing ever deleted a stash or a spare for its room.** That store had 5.2 GB of them, a fifth of its disk. After half a minute of waiting the driver gave up the caches, which freed 1.3 to 4 GB of each disk for a minute. It could not free tonight's arcs, since lost stashes are made from them.
2. **Moving an extra copy added copies to full disks.** The move asked only a blob's five likely holders. Full disks had passed copies on to the others, so the blob seemed to have one copy or none, and a needed copy ignores the margin. Of the leader's 114 lines of "cannot yet repair", 97 wanted two or three more copies.

## The order now

| What goes | When |
|---|---|
| Extra copies | A disk has under half of its margin left |
| Last night's cache | It has been read, and there is no room for twelve more |
| Tonight's spares, and then its stashes if that was not enough | The room that is left is under an eighth of their size. Both go at once if a put has been refused |
| Checkpoints, and tonight's cache where nothing needs it | The run has waited half a minute |

The room is what two copies could use, so one empty disk among full ones counts for nothing. One full disk among empty ones is no reason either: the first was full four minutes before any task failed.
The mark is a share of what would be freed, because a file system's size may say little. By the samples it would have been passed about 20 s before the first failure, and the driver looks every 10 s.

## What is left

- The mended night was not run on those machines. About 40 of their 195 GB would have been freed, by that store's share.
- All stashes go together, so each remaining task makes its partition's again. Deleting only some would cost less.
- Tonight's arcs keep both copies, which was 13 GB here. Dropping one needs the repairs to know that it is unwanted.
- A put still makes its third copy whatever the margin, and the leader takes it away within a minute or so.
- Scratch that full disks have passed on beyond its likely holders stays until its space is swept.
