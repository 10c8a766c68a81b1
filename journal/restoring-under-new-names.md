# Restoring under new names

**The problem.** A folder or a bucket was restored by copying. A deletion that was [already on its way](bugs/g23-late-sweep-in-a-bucket.md) then took the blobs of a run that the restored catalog needed,
and two late deletions took both objects of a commit. Two tests were expected to fail.

## The options

| | Folder | Bucket |
|---|---|---|
| Check the catalog just before deleting (0.4) | A pause after the check defeats it | The same |
| A grace period | It only moves the pause | The same |
| Delete by ETag | Not offered | A copy has the same ETag |
| Set aside, check, and only then delete | **Safe** | There is no rename. Copy and delete still ends in a plain delete |
| Restore under new names | **Safe** | **Safe** |

None was timed, since they differ in what they allow. A bucket needs the last, since [no client can recall a late request](bugs/kn19-the-runbook-restored-a-bucket-by-hand.md).

## Generations

`restore` writes a whole home under `restored/NAME/`, with a random name. Its catalog is one checkpoint, with a new identity and no leases.

**The first plan was a pointer alone,** put if absent. But a driver that began earlier would then go on confirming runs that the restored home lacks, unless every commit also read the pointer.
So the write that decides is a *fence* at the end of the last generation's log. Every client lists that log after each commit anyway, so it sees the fence at no cost. Version 0.4 takes it for damage and stops too, instead of reading stale runs.
The pointer is only a second copy. It lets the old generation be deleted, and either may be lost.

Pointers name their predecessor, and not a number. With numbers, a late pointer from before the home was emptied would outrank a new restore.

A `Home` keeps the generation that it first saw. One that followed the pointer could pair a sweep that the old catalog decided with the new blobs. Tasks are told their driver's generation, so they ask nothing.
Any other process pays one listing and one read as it opens a home.

The old generation is never deleted by us. It may hold the only copy of later runs, and the operator may have chosen the wrong backup.

`backup` is the same copy, to a new place. A plain copy of a live home takes `blobs/` before `catalog/`, and so lacks the blobs of whatever was committed between.

## A folder, after a plain copy

A sweep renames each blob to a name with a random suffix, checks that the catalog has not gone back, and then unlinks those names, or else renames them back. Whoever misses a blob puts it back first, so a sweep may die at any step.
A trash folder was the first plan, but making one fails on a full disk, which is when a sweep is needed.

**The check had a hole.** A client that is over a checkpoint behind cannot tell whether the log still has what it read, and takes it that it does. So a sweeper that slept long enough would have passed its check in a restored home.
A client now counts such *leaps*, and a deletion that was decided before one is put off. Removing a stored graph had no check at all, and now has the same.

The log is pruned by renaming into a new folder inside `catalog/`, which a copy lacks. The open descriptor that did this before failed if the copy went into the same folder.

**The tests.** The old one restored the home just before the call of `sweep`, so one more check, or a wait, would have passed it. Now the bucket's very request is held back, and in a folder the restore comes before and after each rename and unlink, with up to five checkpoints after it, and with the sweeper dying.

## Version 0.3 no longer runs beside this one

The move from SQLite froze the old file, could thaw it to give the catalog back, and ran each step in a process that the kernel would kill if it was paused. It still waited for a paused process of 0.3 that held the lock.
Now the file is only read, which no lock holds up, and the first write moves it for good. In place of freezing, the move changes the identity of the catalog and its blobs, so such a process can neither save nor delete a blob when it wakes.
What it commits to the file that it has open is lost, which is why the upgrade says to stop it.

A kill just after the note had replaced the file left SQLite's write-ahead log, from which SQLite read the old catalog as if nothing had happened. The next process now removes it.

## A second look

Someone who wrote none of this found that the commands that copy can be late too. Each case failed a new test first.

| What woke | What it did | Now |
|---|---|---|
| A `backup` whose place had been deleted, and filled by a later one | In a bucket it wrote a second catalog there. If its source had lost a blob meanwhile, it tidied up, and so deleted every blob of the later backup | A backup goes under new names, and switches, as a restore does |
| A `restore`, after another had finished and the old generation was deleted | The fence had gone with that, so it won too, and hid the other | It loses to the other's pointer |
| A sweep from before a plain copy, during a sweep of the restored home | The second took the name that was set aside for a stranger, and deleted a blob that it was told to keep | It goes by the digest |

A home that lacked its `restored/` said that it held no run, and invited a first night. It is now refused. A copy that is deleted while it is written is no longer confirmed.
A `restore` that is paused just before its switch, while the folder is replaced by hand, still switches to a copy that has gone. Nothing is deleted, and the same refusal says so.
