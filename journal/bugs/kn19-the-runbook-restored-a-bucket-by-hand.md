# kn19: the runbook advised restoring a bucket by hand

**Who found it.** An outside test of the known risks, at 9a4aec29.

**How it showed.** A delayed deletion arrived after the objects had been copied back to their old names, and the current run could not be read.

**Cause.** The runbook was older than [`restore`](../restoring-under-new-names.md), which exists because no client can recall such a request.

**Fix.** The runbook now names the command, and warns against the copy. A copy to the same names is as unsafe as before.

**Cost.** None.

**Test.** `test_a_process_from_before_a_restore_confirms_nothing_and_reaches_nothing_new` shows that the advised way is safe. No test reads the advice.

## A second attempt

The request deletes its object whatever we do, but it cannot delete a name that did not exist when it was sent.

| Option | Why not |
|---|---|
| Store every blob twice | It doubles the bill of every home |
| Copy each blob aside before deleting it, as a folder does | Each night would copy a whole run, and a versioned bucket would keep those copies too |
| Notice any copy by its timestamps, and move the home to a new generation | A plain move to another bucket looks the same, and would be copied once more by its first command |
| **Note each deletion first, and make a spare of a noted blob that turns out to be needed** | Chosen |

So once `verify` has passed with keys that may write, no earlier deletion can harm the home. A run and retention guard what they check or keep, too.

**Still open.** A request that arrives before any of those does its harm, which `verify` then finds, and another copy mends. If the home was emptied first, the notes have gone too.

**Cost.** In a bucket, one write and one listing for each space that a sweep deletes from, and one listing for each audit and each blob that is missed. Spares double the room of a run that came back, until it is deleted.

**Test.** `test_a_blob_that_was_seen_to_be_needed_outlasts_the_request_and_can_still_be_deleted`.

## A third attempt

We tried a deletion on the condition of the ETag, against SeaweedFS. An object that was deleted and put back had the same ETag, and no version. The late `DELETE` with `If-Match` got 204, and took it.
Overwriting the blob with a tombstone first only makes that write the late request.

No default of ours can come in between. The copy is made by another program, from a backup that is older than the decision to delete, and none of our code runs from the sending to the arrival.
So a blob outlasts the request only if the backup has it under a second name, which doubles every home. If the home is not emptied, a copy that is made before each deletion would do, but would keep erased vectors until the next sweep. Neither was built.

**Since 0.6,** [sealed backups and one check for a cut](../sealing-backups.md) settle this.
