# Timing `hold_hours` and `keep_hours`

A step of the leader's clock ended a paused reader's hold at once (jg8), and `keep_hours` had the same flaw.

Adding up each leader's own time, as the scrub does, suits only a cluster. A folder's or a bucket's leader lives for the minutes of a night, so a day would take hundreds of nights.
The time since boot carries over from one process to the next, and covers one machine. It fails if each night has a new pod on another node.

So a gap between two boots counts by the clock of the store, which already ends leases there. One gap counts for at most half of the wait, so no single wrong reading ends it. The price is at most one more night of a run's room.

The counts have a key of their own, and the notes keep their format. So a leader of 0.6 can still take its turn during an upgrade.
