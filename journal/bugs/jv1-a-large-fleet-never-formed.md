# jv1: a large fleet never formed

**Who found it.** An outside test on 200 real machines, then shown with stand-ins on one.

**How it showed.** Of 600 sound nodes, 53 were ready after 100 s. Each gateway used its core on handshakes with callers that had gone, and no leader kept its term.

**Cause.** A caller waited 2 s, dropped its connection and made another. The gateway served all in the order of one queue, the members' own calls included. Stores opened a new client for each try, each first write and each deletion.

**Fix.** Ranks take turns, a full gateway says "later" at once, connections last, and callers back off. A machine's tasks share one read of the permits. [The decision](../a-gateway-that-says-later.md) has the options and the figures.

**Cost.** A gateway keeps about two idle connections for each node. A call may wait five minutes for a busy catalog, where it failed after ten seconds. After a long outage a caller returns up to 2 s later, and a new store up to 8 s.

**Test.** `test_a_node_connects_to_each_gateway_about_twice_whatever_happens` (56 connections for each node before, and 8 after), `test_a_machines_tasks_ask_its_supervisor_for_permits_and_no_gateway` and `tests/cluster/test_endpoint.py`.
