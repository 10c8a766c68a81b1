# The supervisor and the local cluster

**Finding a node.** A pid file lies after a pid is reused, or after a folder is restored. Each supervisor instead holds a
POSIX lock outside its data folder, and `F_GETLK` asks the kernel who holds it. Readiness is asked of the supervisor
itself, so `cluster status` needs etcd only to name the leader, and gives that two seconds.

**Stopping.** There is no orderly shutdown. Every role has to survive a power cut anyway, so `cluster down` kills the
process groups, and each `down` and `up` exercises the recovery.

**Ports.** A port that is free now may belong to a cluster that is just starting, or to a node that a test has killed. So
local clusters take ports in rotation from one cursor for the machine, outside [the ranges that others use](a-stock-engine.md#a-history-that-lost-a-port).

**Starting.** With no compiled kernels, `up` with four workers took 18 s, and every worker compiled them for itself. So workers
were started only once the coordinators were ready. That went when compiling got a lock, which has the same effect.

Measured once each, on a 32-core machine with a load of about 20, kernels compiled:

| | |
|---|---|
| `up`, 4 workers and 3 stores, before that change | 2.8 to 4.4 s |
| `up`, 32 workers and 4 stores (41 nodes) | 6.3 s |
| `status` of those; `down` | 1.1 s; 0.6 s |
| `status` with no quorum | 2.6 s |
| A supervisor | 25 MB (PSS), 0.4 CPU s to start |
| 41 idle supervisors; their roles | 0.02 CPU s in 10 s; 3.0 CPU s in 10 s |

**Under faults.** On the market graph at 2e6 edges with 8 partitions, 4 workers and 3 stores, we made one fault in each of
18 runs: each kind of node killed, paused and wiped, a store's and a catalog member's disk rolled back and corrupted,
and twice every node killed. All published the calm run's digest and passed `verify`. They took 6 to 15 s, and the calm
one 9 s; the machine was too busy for finer comparisons.
