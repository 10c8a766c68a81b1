# x7b: a snapshot voted on the word of a listener that had died

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** On three machines, C was paused, and B was killed 10 s later. A's snapshot was taken 15 s after that. C woke, and A and C confirmed a commit.
Then A was rolled back, and restarted with B. They formed a quorum without that commit, and C rejoined it. Nothing had to happen within any second.

**The cause.** The snapshot named B as its only listener, so B could vouch for it ([x8](x8-waiting-for-an-operator.md)). But A had gone on with C, and B had never heard of that.
Those who vouch overlap with those who confirm only while the listeners stay the same.

**The fix.** A member keeps its *former* listeners on its disk until they have heard a later count. It confirms nothing unless both they and the present ones would expose an old disk.
Meanwhile it says whom it waits for, and `cluster resume` ends the wait. With a store on another machine as a witness, nothing changes.

**The test.** `test_a_member_whose_only_listener_is_lost_confirms_nothing_with_one_that_returns`.

**Tried since.** In 69 random rounds, on three and five machines, members were killed and paused, and one went back to a snapshot of its slot and of what it had witnessed.
No confirmed commit was lost or unread, and the catalog always returned unaided once every machine had.

**The cost.** On three machines alone: if one is lost while another is away, or within two seconds of its return, the remaining two serve reads, but record no run
until the lost one returns, is replaced by an empty one, or `cluster resume` is given. The other safe choice was to refuse every restart while one machine is down, which is far more common.
A slot has one more small file, which version 0.3 ignores.
