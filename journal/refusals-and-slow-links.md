# A refusal is no outage, and slow is not stalled

**The problem.** Homes, inputs and exports each read a store's errors in their own way, and took whatever they did not know for an outage. An expired token (400),
a wrong region (301) and a forbidden deletion (an error inside a 200) were waited for, for 15 minutes and more. And one timeout covered a whole request, so 38 MB
at 1 MB/s were fetched again and again.

**Refusals.** One function, `refusal`, now serves all three, and Delta and Iceberg too. Its default is the other way round: a status of 4xx lasts, unless it is known
to pass, as `RequestTimeout` does. A list of lasting codes alone would not do, because the answer to a `HEAD` has no body and so no code.

**Downloads** have a timeout between two reads, and none on the whole.

**Uploads** were expected to follow, and did not. With `read_timeout` at 1 s, an upload that the server was steadily taking failed after 1.002 s: the clock
runs until the answer begins. The library shows no progress.

| Option | Verdict |
|---|---|
| One long timeout | Every connection that hangs costs it. |
| Watch the socket's counters | Only on Linux, and the sockets belong to the library. |
| Double the time after each timeout, while the store answers a small request | Chosen. The tries that are lost take less time than the last one is given. |

The doubling ends when the timeout would do for 4 KiB/s, or passes 15 minutes. If the store does not answer, it ends at once.
An export begins its file again, since the library's writer cannot repeat one part with another timeout.

**Parts.** S3 takes 10,000, which at 16 MiB limited a file to 156 GiB. A part now grows with the number of nodes, from 65 M on. At a billion it has 256 MB.
Only the arithmetic is tested.

**Ray.** `ray://` names Ray Client or, from one of Ray's nodes, the head, and port 10001 told which. Trying one and then the other would wait out Ray's
timeouts. Both speak gRPC, and only the head answers its standard check of health, so one request now tells them apart.
