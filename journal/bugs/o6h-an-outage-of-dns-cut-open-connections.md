# o6h: an outage of DNS cut connections that were open

**Found by** a developer who doubted the second fix of [o6g](o6g-a-name-that-moved.md). Another reproduced it.

**How it showed.** The stores were listed by name, and no name resolved for over six minutes. An open reader failed once its connections were five minutes old, and so did the nights. Under 0.3 both went on.

**Cause.** A client gave up its connections for their age, or after a failed read, although it could make no others.

**Fix.** It first looks up the names of the stores that it is connected to. It keeps its connections if one of those fails, unless another is seen to have moved.
The lookups have a thread of their own, for which a request waits a second at most. In the same outage the reader and six nights now went on.

**Test.** `test_connections_are_kept_while_no_new_ones_could_be_made`.

**Cost.** One more lookup for each store, every five minutes and after each failed read. As in 0.3, a connection that breaks in an outage cannot be made again.
So if the catalog's members are listed by name too, runs wait for DNS in both versions.

## The catalog stopped too

**Found by** the second developer, in that experiment.

**How it showed.** With the members listed by name, their leader stopped its etcd about half a minute into the outage, and then the next one did. Under 0.3 the catalog went on serving clients that knew its addresses.

**Cause.** Since [p3](p3-a-leader-that-loses-large-packets.md), a leader stands down if it can pass no probe through another member. A name that does not resolve counts as that.

**Fix.** A probe that was never sent, because the name did not resolve, says nothing of the leader.

**Test.** `test_a_leader_does_not_stand_down_because_no_name_resolves`.

**Cost.** A leader that loses large packets stays while it can resolve no other member's name.
