# Two sound machines of three wait until an empty third is started (we5)

**Found by** an outside test of replaced machines.

**How it shows.** C is down, B dies, and C returns. A has run throughout as B's only listener, and yet C waits until B, or an empty machine in its place, answers.

**The idea** was to let A answer for a silent B, as it does [for an empty one](ud1-a-replaced-machine-stopped-three.md). That trades the wait for a lost commit:

1. C is down. At time t B dies, and then C starts.
2. C is down. At t A is snapshotted with its memory. A and B confirm a commit, B stops, A is resumed, and C starts.

A and C have the same memories, disks and inputs in both, since a resumed clock need not jump. So if they go on in the first, they go on in the second, without a commit that B's disk still has.
Today they wait in both, and B's return saves it. An empty B differs, since no disk is then left to wait for.

It was built, and run in the second history on real processes. A and C both answered without the confirmed commit.

**So it stays open,** with its expected failure. [Any fourth machine](x7-kn16-only-stores-were-witnesses.md) ends the wait.

**The test** of the second history is `test_on_three_machines_a_member_does_not_answer_for_one_that_is_only_silent`.
