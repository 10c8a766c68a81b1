# A generator that holds no nodes

**Problem.** The referee's market keeps several arrays with an entry for every node, and draws each file from a
stream of random numbers. That cannot reach production's size, and it has no notion of "the same graph, a night later":
most nodes must keep exactly their edges, or drift cannot be measured.

**Choice.** Every random number is a hash of what it is for: (seed, node, relation, ordinal, question). A node is a
numbered seat whose community, niche and popularity follow from its number, so the only table has an entry for each
community. Sources emit their own edges, which makes any file computable alone, and makes churn a matter of changing
the hash's input for a few nodes. A pair is held out by its own hash, so no list of held-out pairs is consulted.

Products, terms and sellers turn over at 0.3% a night against shoppers' 1%, because a departing product changes the
edges of everyone who looked at it. The tests require 1.5 to 6% of edges to change and 70% of nodes to keep theirs.

Single runs on 6 threads of a shared machine, in plain NumPy:

| Graph | Wall | CPU | Peak RSS |
|---|---|---|---|
| 20 M edges, 1.06 M nodes | 2.3 s | 9.9 s | 0.69 GB |
| 300 M edges, a hub with 30 M distinct neighbours, 34.8 M nodes | 45 s | 149 s | 0.79 GB |

At 20 M edges the median product is the target of 28 edges, the busiest three after the hub of 16,000 to 39,000.

**Is it as hard as the referee's?** A little easier, so scores on the two are not interchangeable. Cleora at 16
iterations, 2 M edges, by the referee's scorer:

| Graph | community | department | link | fine_link |
|---|---|---|---|---|
| Referee's market | 0.855 | 0.939 | 0.442 | 0.590 |
| `synth` | 0.923 | 0.976 | 0.488 | 0.621 |

## Processes, and not threads

Sixteen threads used under four cores. A chunk makes about 4,600 NumPy calls, and after each a thread queued for the interpreter's lock. Keeping glibc from returning memory saved only a sixth.
With a forked process for each core, 300 M edges took 8.0 to 9.2 s against 53 to 59, alternating with 6f955a3 on 32 cores, three runs each. The files are the same to the byte.
That cost about a tenth more CPU time, and memory for 32 chunks in place of 16. The standard fork server was as fast, but imports from the current folder.
