# Bugs found by fault tests

## A rotten last offset went unnoticed

Flipping each byte of a blob in turn (`test_no_flipped_byte_goes_unnoticed_by_a_reader`) showed that when the
last section's end pointed a little past the file, the read stopped at the file's end and passed its checksum.
The bytes returned were right, but a damaged copy was served as sound. A short read now counts as missing.

## A catalog member's leftover learner locked out the next rejoin

`test_losing_another_disk_during_a_rejoin_falls_back_on_the_old_identity` hung. etcd allows one learner. A member
that crashed while rejoining, and then resumed its old identity, left its learner registered, and the others spared
it because its supervisor answered. They now spare it only while that supervisor says that it is catching up.

## A reader could write any key of the catalog

`test_a_reader_writes_nothing_to_the_catalog_but_its_holds` got a write through etcd's permissions inside a nested
transaction. Readers no longer reach etcd: see [reader-credentials.md](reader-credentials.md).

## A worker that woke up trained a partition that was already saved

An idle worker is paused, and is sent an order, which lies in its socket. The task is raced and the partition saved.
The worker wakes and obeys. Workers were made to decline orders older than 2 s, and
`test_a_worker_that_wakes_to_an_old_order_does_not_start_a_saved_partition` still failed: a straggler could be raced
after 1 s, so the order was 1.4 s old. A partition is now never raced before its order has expired.

## A coordinator that stood still raced every task

`test_a_coordinator_that_stood_still_blames_no_worker`: its own pause was not counted as the workers' silence, but was
counted in the age of their attempts.

## A reader was turned away when one catalog member failed

The [checker](the-checker.md)'s first two long runs each saw `graphquilt.open` raise `OutcomeUnknownError`: once as
a member was paused, once as one was killed. Opening a run commits a hold, and a commit that gets no answer is
never repeated. A hold can safely be written twice, so it now goes to the next member.

## A reader was told that its data was gone while the stores were only starting

After a power loss on every [real machine](faults-on-real-machines.md), four lookups said "no sound copy" of a blob
that had two: other stores were up before its holders. The error now says how many stores gave no answer, and names one
(`test_a_reader_can_tell_copies_that_are_out_of_reach_from_copies_that_are_gone`). Not run again on those machines.

## Open: two catalog members that elected nobody

On real machines the catalog twice had no leader for as long as one member was away, and readers were turned away. A
dead link in the test network is the likely cause, and is not proven: see
[faults-on-real-machines.md](faults-on-real-machines.md).

## `verify` said nothing for minutes when a store was silent

It waited 60 s for a store that did not answer, in each of its two passes, and printed nothing meanwhile. It now names
the store after 1 s, and gives it 10 (`test_verify_names_the_stores_that_do_not_answer`).

## 737 workers could not join a new leader

On [1,000 machines](scaling.md), the leader lost power and a standby took over. Minutes later the run was still "waiting for
a worker". The new leader's accept queue was full, with 2,051 connections that their workers had already given up. We had
set Dask's connect timeout to 3 s, of which a first attempt gets a fifth, so once the queue was 3 s long every handshake was
wasted, and each failure added more. The first leader had been spared because workers came up at different times.
Workers now spread their joins at 50 a second over the fleet, and wait for their turn in the queue.
Tried again on the same machines, all 733 live workers had joined the next leader within 32 s, and the run was published.
The suite has no test of it, since it takes hundreds of machines to show.
