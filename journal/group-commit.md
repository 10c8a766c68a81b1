# Group commit

**The problem.** When 240 machines stored the parts of a graph at once, [497 attempts failed](where-a-fleets-time-goes.md#uploads-from-every-machine-swamp-the-catalog).
A link of the chain takes 40 ms, a gateway made one at a time, and a commit that had waited for 2 s was turned away.

`python -m benchmarks catalog --uploads N` stores empty parts, all from the same instant. These are single runs, with everything on one machine at a load of 45 to 110.

| | 240 uploads, four members: failed | The last ended after | 600 uploads, six members: failed |
|---|---|---|---|
| One commit to a link | 143 | 41 s | 359 |
| Waiting commits share a link | 0, and in another run 4 | 20 s | |
| ... an upload waits 120 s for the catalog, and makes two scans fewer | 0 | 18 s | 41 |
| ... and a patient client also waits longer for each request | | | **0**, in 60 s |

The 41 had sent a commit three times, and given each up after 5 s. A crowd that abandons its requests keeps the gateways busy with answers that nobody reads.

**The rule.** A group has no two commits of which one writes a key that the other uses, so every order of them has the same outcome. It is one transaction and one link, and so one commit of the model, whose invariants stand.
Its commits share a revision. Nothing compares the revisions of different keys.

If a group's expectations fail, or a lease has ended, it is halved until the culprits are found. etcd's nested transactions would give each verdict at once, but a verdict must come from a quorum's reads, and not from one member's transaction.
Readers' holds have groups of their own, or a reader that sent failing holds could keep an election waiting.

**Not built.** Sending every commit to one gateway would end the race for the head, but needs an election. With groups, the loser of a race only has a larger group next time. What is left is the reads: 58 CPU seconds of the gateways for 240 uploads.
