# Shares follow speed

One link of 20 Mbit/s among eight made a night of 10 s take 96, and a store that was paused nine tenths of the time made it 41. Neither was ever *late*, so nobody avoided it.
A slow processor was found anew each night, and was then either rested or given a full share. Every output had two copies, even if only its own partition read it.

## Where a partition lives

| Option | Why not |
|---|---|
| A roster with weights, for each run | Every client would need it to find or delete a blob, and a new roster moves nearly every partition |
| Hashing with weights | At 14 partitions a machine, chance is as uneven as the speeds |
| **Fixed holders, in an order that speeds decide** | Chosen |

The ring gives a partition four likely holders, which for scratch and the cache now depend on its number alone. Speeds only reorder them. So a client that knows no speeds still finds and deletes every blob,
and only the slow machines' partitions move, each to one of its other three holders.

- **Shares were first made even at each power of two.** A step of 12 tasks then had 5, 4 and 3, and took a quarter longer. They are now dealt lap by lap.
- **A share is a whole number of tasks for each slot.** The full size has 8,192 partitions on 4,800 slots, so a step is over after two turns. A machine at 0.3 must get nothing, and one at 0.75 half.
- **The layout stays.** The full size has 14 partitions for each of 600 machines, and 300 M edges have 128. On 192 machines with 1.3 B rows there were under three, and 1.3 shards, so there a share is all or nothing.
  More tasks would not pay: every exchange costs 4 to 10 s there, by the number of its requests.
- A machine that holds a waiting task's inputs takes it at once. Any other still waits for half a usual task.

## Measuring

- A machine's speed is its tasks' time over their steps' medians, for the whole night, without its worst partition. Waits for storage count, so that a slow link does, except those for a store that lagged.
- A store *lags* if it takes three times as long for each byte as the others of the same reading. The reader shuns it after a second of that. The driver believes a third of the machines, in two steps.
  Comparing with earlier readings was dropped: every blob that the whole fleet reads at once would make its store look slow.
- **That alone left the first night at 26 s,** since the first step's puts met the slow link before any reading had. So the driver sends up to 16 idle stores a megabyte each as the night begins.
  The same probe ends a rest that was remembered. Without it, a slow link was tried with real tasks every third night, at a cost of 5 s.
- A duplicate that lost a race at first counted against its machine. With one large partition that rested two sound machines.
