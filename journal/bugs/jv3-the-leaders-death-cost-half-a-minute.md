# jv3: the leader's death cost half a minute

**Who found it.** An outside test on 200 real machines.

**How it showed.** The first new leader began to drive after 11 s, and lost its term a second later. The second took 19 s more.

**Cause.** As far as stand-ins show it: all workers made new connections to the gateways, twice, and the leader's renewals waited behind them. Its own client waited behind their joins at the scheduler, timed out, and then the busy scheduler was taken for a dead one. Each join also compared all workers' packages.

**Fix.** Workers keep their connections, and ask a quorum only for a new leader. A standby's engine is connected before it is elected. A scheduler that gains workers counts as answering, and compares no packages. A standby that counts the workers asks 64 of them.

**Cost.** A standby looks at its idle scheduler ten times a second.

**Test.** `test_a_node_connects_to_each_gateway_about_twice_whatever_happens` and `test_a_standby_is_ready_for_workers_before_it_is_elected`.
