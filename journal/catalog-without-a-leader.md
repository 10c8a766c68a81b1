# The catalog without a leader

[One history on real machines](faults-on-real-machines.md#the-checker-under-load) broke two rules. Twice, with etcd's leader
deaf and later paused, the other two members elected nobody for 25 and 20 s. We guessed that the link between those two
was dead as well, but nobody had probed it. This entry repeats the history with probes, and then tests each explanation.

A *deaf* machine receives no packets, and a *mute* one gets none through to the others.

## How it was measured

Commit `5e38b48` with etcd 3.4.23, on 36 virtual machines of one core: three were catalog and coordinator, and the rest
were store and worker. The recorder had a machine of its own. Processors differ by up to a factor of 2, and the network is
tunnelled. From before the first election, each member:

- sent the other two a UDP packet five times a second, which shows the direction of a dead link;
- opened a new TCP connection to each of them about three times a second;
- asked its own etcd who leads, and kept etcd's log at the level `info`, which has every vote.

Times to a new leader run from the start of the fault to the line "became leader" in those logs. Nothing was repeated.

## The same history again

The recorder had the same arguments, `--no-nemesis --edges 5e5 --seed 1` for 14 minutes, and the same 18 faults came in the
order that the first entry lists for each kind of machine. That entry gives neither the victims nor the moments, nor how
the two lists were interleaved, so we chose those. We kept the two intervals that it does give, and handed etcd's leadership
to the intended victim beforehand.

**All 13 rules were kept**, over 100 runs, 4,420 opens and 16,557 lookups. The checker was told of the loss of all machines,
and of the store that lost power, during which one `verify` failed. Every link answered again within a second of its
partition's end.

| etcd's leader | A new one after |
|---|---|
| Deaf for 25 s, 8 s after another member had been mute | 1.5 s |
| Paused for 20 s, 81 s after another member had been deaf | 1.7 s |
| Paused again | 1.1 s |
| Lost power | 1.0 s |
| Cut off | 1.2 s |

## Each explanation in turn

The same cluster, under the recorder's load for 8 more minutes.

| Explanation | What we did | A new leader after | Failed calls |
|---|---|---|---|
| A survivor's connections are stale | Cut one off for 10 s, and paused the leader 0.5 s after the heal | 1.6 s | none |
| | Made one mute for 40 s, and the leader deaf 1 s after | 1.6 s | none |
| | Made one deaf for 40 s, and paused the leader 2 s after | 1.3 s | none |
| | Made one mute for 4 s, and paused the leader 0.5 s after | 1.8 s | none |
| | Cut the survivors' link for 70 s, and paused the leader 1 s after | 1.3 s | none |
| A deaf leader's heartbeats hold off an election | Made it deaf to the other two, while clients could still reach it | 1.3 s | none |
| One bad link unsettles the leader | Cut its link to one follower, both ways and then one way, for 20 s each | it stayed | none |
| **The survivors' link is dead** | Cut that link, and 15 s later paused the leader for 20 s | **none until it woke** | 3 |
| | Cut that link one way, and 15 s later made the leader deaf to both for 25 s | **none until 2 s after that** | 9 |

Only the last explanation gives what the first history showed, and it gives all of it. Nobody led for as long as the old
leader was away, calls failed with "waiting for a majority of the catalog", and the same two rules broke,
`readers_are_served` and `two_copies`. The other 11 held. Each survivor asked for votes 14 to 20 times, and got only its own.

## What we conclude

The two spells were two faults at once: a dead link between the survivors, and the loss of the leader. No two members could
then reach each other, so no system could have had a quorum. We changed nothing in how members elect or rejoin.

This is an inference. The first history's link cannot be probed now, and this time the test network left no link dead.
It rests on the other explanations failing when tried, on this one matching, and on the dead links that were seen between
other machines on that day.

## What it showed besides

A dead link between two followers does no harm until the leader fails, so it can last unseen. At `5e38b48`,
`cluster status` called all three members ready while that link was cut, although both ends had logged "peer became
inactive". Our wrong guess was that "every member is ready" meant "any one may fail".
