# A search is exact unless the caller says otherwise

**The problem.** Among over 250,000 targets, and in every table, one list could lack 40% of the best targets, and nothing said so ([ks17](bugs/ks17-one-list-can-miss-much.md)).

**The options.**

| Option | Why not |
|---|---|
| Better rules for stopping | All left a tail |
| Bounds on cells | They left 11% to scan in one shape, and 98% in another |
| Exact, with a limit on the cost | Taken. Among 300,000 targets it takes 1.4 times the CPU |

**The limits.** These are for the top 50 of 4 M made vectors in a folder, on a busy AMD EPYC.

| Search | CPU |
|---|---|
| The first, which reads the type | 1.6 s |
| One query after that | 63 to 68 ms |
| Each of 1,000 in a batch | 3.7 ms, or 0.93 ns a pair |
| One approximate query | 4 to 62 ms |

A reader keeps 4 M nodes, so beyond that every call would read the type again. That is the limit of a search.
A table's is 10^13 pairs, or about three CPU hours. The graph of 20 M edges has 2 × 10^11, and that of 300 M has 4 × 10^13.
The top 50 of 200,000 sources among 378,000 targets took 85 CPU s exactly, which is 1.1 ns a pair for the whole command, and 30 s approximately. It took 160 s until the sources were scanned in blocks of 2,048.
`exact=True` lifts both limits, so a program that passed it gets what it got. So does one that passed `exact=False`.

**The overlap.** A table measured its own already. For a search:

- Measuring at every call costs the exact search that the caller wished to avoid. So Python measures when `overlap` is read, on the call's own queries.
- The server would slow some requests if it sampled its traffic, and its workers would disagree. It measures 100 random nodes once for each edition.
- Beyond 4 M targets only every nth cell is scanned. Counting each miss n times gave .42 for a true .67, because the misses also displace each other. Each is now ranked as if n − 1 more stood beside every better one.

**Tests.** The expected failure of ks17 became `test_every_search_is_exact_unless_it_is_told_otherwise`. The tests of the index and of wide searches keep their floors, and pass `approximate`.
