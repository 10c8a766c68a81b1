# The fleet's table

**The questions.** On a lake with UUIDs and times, of which a thirtieth is new each night, where does a fleet's time go in 24dd1696? Are the machines busy, or do they wait,
and for what? One machine cannot say: its nodes share cores and a page cache, have equal speeds, and send over loopback. The tails of [earlier fleets](where-a-fleets-time-goes.md)
showed on 240 machines and not on 120, so about 200 are the fewest that answer it. Eight come first, to prove the scripts.

And would 250 machines of four cores hold such a lake of 40 B rows, and for how many core-hours? A few machines with the same load on each answer that.

## The answer: the machines are busy moving data

**This is a thirtieth of the full size:** 1.30 B rows and 68 M nodes, in 512 partitions. 192 virtual machines of one core and 4 GiB had the target's load for each core, and four more held the catalog.
The full size would have taken most of the round's budget. These are single runs of `python -m benchmarks fleet run --edges-each 6.7e6`, with default settings and no faults.
Traffic passes through tunnels that use the machines' own cores, so sending is dearer than on a real network. Processors differ too.

| | Fresh | The second night | The third |
|---|---|---|---|
| **Seconds** | **351** | **272** | **254** |
| **The limit** | **14** | **15** | **16** |
| This plan's own work, spread evenly and with no wait | 154 | 125 | 118 |
| Half of the machines had finished, summed over the phases | 219 | 171 | 168 |
| ... 90% | 276 | 211 | 198 |
| ... all | 343 | 260 | 245 |
| CPU µs an edge: computing; moving data | 6.1; 16.7 | 4.9; 13.6 | 4.7; 12.7 |
| Bytes sent for an edge | 697 | 465 | 406 |
| Splits read, of about 1,290 | All | 48 | 46 |
| Tasks raced; failed | 40; 2 | 31; 0 | 61; 0 |
| Own recall | .200 | .201 | .204 |

**How the limit is counted.** An edge needs 1.25 µs of a core for this version's arithmetic and memory traffic, by a count of its multiply-adds and cache misses at a core's measured peak rates.
It needs 64 bytes on the network, which is what a night that sends only what changed would take. Each costs the kernel and the tunnel what they were measured to spend on a byte in that night, 14 to 17 ns.
The sum is spread over all cores. Links of 1 Gbit/s would need 3.5 s, and the disks less. Both figures for an edge are arithmetic, and a fresh night must send more. So the third night takes **16 times its limit**.

**How to read the tables.** A phase ends with a step at whose end at most a quarter of the slots have work, and is named after its dearest steps. Phases under 1% of the night have no row.
`half`, `90%` and `all` are seconds from the phase's start until so many machines had finished. The ten columns after them are per cent of the cores' time up to the 90%, from each machine's own counters.
`sending` is the stores, and the tasks' calls to them. The tunnel is among the `other programs`, and `host` is time that was taken from the virtual machine. An idle core is charged to what its slot waited for.
The causes divide the time that the last tenth took beyond the middle half. A core is *slower* by the median of its tasks' CPU times over their steps' medians, and the rest of its extra computing is *more work*.

### The third night

| phase | tasks | a task: median, 99% | half | 90% | all | computing | sending | kernel, other programs | control | disk | host | idle: reads | idle: puts | idle: else | idle: no task | why the last tenth were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| identify, parse | 302 | 1.1, 7.8 | 2.4 | 4.0 | 8.3 | 10 | 15 | 21 | 2 | 0 | 7 | 5 | 10 | 0 | 29 | more work 56%, its core was taken 31% |
| survey_kept | 769 | 1.4, 3.7 | 5.0 | 6.4 | 7.5 | 24 | 15 | 21 | 2 | 0 | 7 | 5 | 9 | 1 | 16 | awaited reads 34%, more work 27%, got its work late 17%, awaited puts 15% |
| number | 761 | 0.5, 10.5 | 10.4 | 14.5 | 16.4 | 24 | 13 | 19 | 2 | 0 | 7 | 4 | 7 | 1 | 22 | its core was taken 33%, more work 28%, awaited puts 15%, got its work late 11% |
| forward, keep_frame | 768 | 0.7, 3.1 | 4.1 | 4.8 | 6.2 | 3 | 18 | 17 | 2 | 0 | 5 | 37 | 4 | 0 | 13 | awaited reads 78% |
| collect, revise | 1024 | 1.8, 6.6 | 11.9 | 14.8 | 18.2 | 10 | 17 | 22 | 2 | 0 | 7 | 12 | 12 | 1 | 16 | its core was taken 51%, got its work late 17% |
| pack, set_aside | 2037 | 0.8, 4.5 | 13.5 | 14.6 | 15.7 | 14 | 22 | 24 | 3 | 0 | 7 | 7 | 15 | 1 | 7 | its core was taken 68%, a slower core 16% |
| read_last_night, describe_ends | 1289 | 1.5, 4.7 | 12.3 | 12.6 | 13.5 | 2 | 23 | 22 | 2 | 0 | 6 | 27 | 8 | 0 | 9 | its core was taken 53%, more work 23%, got its work late 11% |
| find_neighbours, train | 1027 | 0.9, 2.8 | 7.0 | 8.2 | 10.1 | 12 | 17 | 22 | 3 | 0 | 7 | 7 | 11 | 0 | 21 | awaited reads 36%, got its work late 25%, its core was taken 25% |
| gather_halo, stitch-1 | 1024 | 2.5, 7.6 | 15.8 | 18.5 | 22.1 | 19 | 20 | 20 | 2 | 0 | 8 | 15 | 2 | 1 | 14 | its core was taken 78%, a slower core 20% |
| stitch-2 | 512 | 4.2, 12.1 | 13.0 | 16.0 | 20.8 | 23 | 21 | 21 | 2 | 0 | 10 | 6 | 2 | 1 | 14 | more work 27%, got its work late 24%, its core was taken 19%, awaited reads 16% |
| stitch-3 | 512 | 4.2, 10.7 | 12.3 | 15.2 | 20.9 | 24 | 20 | 21 | 2 | 0 | 10 | 6 | 2 | 1 | 13 | its core was taken 53%, more work 28% |
| last_stitch | 512 | 4.6, 13.2 | 14.3 | 16.3 | 20.6 | 25 | 19 | 20 | 2 | 0 | 9 | 8 | 3 | 1 | 12 | a slower core 32%, its core was taken 22%, awaited reads 18%, more work 13% |
| rank_targets-1, fold | 1026 | 1.5, 6.3 | 11.6 | 12.3 | 13.1 | 9 | 19 | 20 | 2 | 0 | 6 | 27 | 3 | 0 | 13 | its core was taken 52%, more work 23%, got its work late 20% |
| publish, rank_targets-2 | 1026 | 4.5, 12.2 | 25.9 | 28.2 | 32.2 | 14 | 24 | 24 | 2 | 0 | 9 | 11 | 8 | 1 | 8 | its core was taken 67%, got its work late 17%, a slower core 15% |
| write_directory | 768 | 0.5, 7.4 | 6.7 | 8.7 | 11.6 | 9 | 21 | 23 | 2 | 0 | 8 | 6 | 12 | 0 | 17 | its core was taken 44%, awaited reads 21%, awaited puts 19%, more work 15% |
| All 21 | 13927 | 1.5, 9.1 | 167.5 | 197.5 | 244.9 | 16 | 20 | 21 | 2 | 0 | 8 | 11 | 7 | 1 | 14 | its core was taken 38%, more work 17%, awaited reads 11%, got its work late 10% |

### The second night

| phase | tasks | a task: median, 99% | half | 90% | all | computing | sending | kernel, other programs | control | disk | host | idle: reads | idle: puts | idle: else | idle: no task | why the last tenth were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| identify, parse | 304 | 1.8, 10.9 | 3.7 | 5.2 | 13.3 | 8 | 17 | 25 | 3 | 0 | 9 | 4 | 13 | 0 | 21 | more work 53%, its core was taken 36% |
| survey_kept | 513 | 1.9, 8.8 | 6.6 | 10.4 | 12.3 | 23 | 13 | 17 | 2 | 0 | 7 | 5 | 7 | 1 | 25 | awaited reads 41%, more work 20%, its core was taken 16%, awaited puts 16% |
| number | 766 | 1.1, 9.5 | 10.1 | 14.3 | 18.2 | 18 | 14 | 18 | 2 | 0 | 6 | 8 | 10 | 1 | 21 | its core was taken 36%, got its work late 30%, awaited puts 10% |
| route | 48 | 1.0, 2.0 | 0.0 | 5.0 | 6.1 | 1 | 2 | 7 | 2 | 0 | 2 | 0 | 2 | 0 | 84 | got its work late 73% |
| forward | 515 | 2.3, 9.9 | 7.6 | 10.8 | 15.2 | 10 | 19 | 23 | 2 | 0 | 8 | 9 | 10 | 0 | 18 | more work 31%, awaited puts 27%, its core was taken 25%, awaited reads 14% |
| collect, revise | 1024 | 2.2, 8.0 | 13.5 | 16.2 | 19.9 | 14 | 18 | 25 | 2 | 0 | 9 | 7 | 12 | 1 | 11 | its core was taken 41%, a fault or a lost race 22%, got its work late 19%, a slower core 11% |
| pack, set_aside | 2037 | 0.7, 4.1 | 12.8 | 14.1 | 14.5 | 13 | 22 | 22 | 3 | 0 | 7 | 7 | 14 | 0 | 11 | its core was taken 40%, awaited puts 26%, awaited reads 25% |
| read_last_night, describe_ends | 1288 | 1.2, 6.0 | 12.8 | 13.2 | 13.8 | 2 | 23 | 22 | 2 | 0 | 6 | 30 | 7 | 0 | 7 | its core was taken 52%, a fault or a lost race 37% |
| train, find_neighbours | 1028 | 0.9, 2.8 | 7.3 | 8.3 | 9.7 | 12 | 19 | 23 | 2 | 0 | 7 | 6 | 10 | 0 | 20 | awaited reads 47%, its core was taken 22%, got its work late 17% |
| stitch-1, gather_halo | 1024 | 2.3, 7.0 | 14.4 | 17.6 | 21.8 | 21 | 23 | 22 | 2 | 0 | 10 | 6 | 2 | 1 | 13 | its core was taken 59%, got its work late 21%, a slower core 16% |
| stitch-2 | 512 | 4.2, 10.1 | 12.8 | 15.1 | 18.0 | 24 | 20 | 21 | 2 | 0 | 10 | 6 | 2 | 1 | 14 | more work 30%, its core was taken 22%, awaited reads 20%, got its work late 15% |
| stitch-3 | 512 | 4.1, 10.1 | 12.2 | 15.2 | 19.1 | 23 | 20 | 21 | 2 | 0 | 10 | 5 | 2 | 1 | 15 | more work 30%, got its work late 28%, its core was taken 19%, awaited reads 15% |
| last_stitch | 512 | 4.7, 12.9 | 14.3 | 16.4 | 18.2 | 27 | 20 | 21 | 2 | 0 | 10 | 6 | 3 | 1 | 9 | its core was taken 39%, got its work late 27%, a slower core 20% |
| rank_targets-1, fold | 1027 | 1.2, 6.7 | 11.8 | 12.7 | 15.3 | 8 | 18 | 20 | 2 | 0 | 6 | 19 | 3 | 0 | 23 | its core was taken 49%, got its work late 23%, more work 20% |
| publish, rank_targets-2 | 1025 | 3.8, 10.8 | 23.0 | 25.6 | 27.4 | 15 | 26 | 25 | 2 | 0 | 10 | 6 | 8 | 1 | 8 | its core was taken 59%, got its work late 24%, a slower core 16% |
| write_directory | 768 | 0.4, 7.1 | 6.5 | 8.7 | 11.0 | 9 | 22 | 23 | 2 | 0 | 8 | 5 | 13 | 0 | 19 | its core was taken 51%, awaited puts 27%, more work 20% |
| All 21 | 13163 | 1.7, 9.0 | 170.6 | 210.6 | 259.7 | 16 | 20 | 22 | 2 | 0 | 8 | 9 | 7 | 1 | 16 | its core was taken 33%, more work 20%, got its work late 14% |

### The fresh night

| phase | tasks | a task: median, 99% | half | 90% | all | computing | sending | kernel, other programs | control | disk | host | idle: reads | idle: puts | idle: else | idle: no task | why the last tenth were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| parse | 1289 | 5.0, 14.1 | 37.0 | 39.8 | 44.0 | 20 | 17 | 26 | 2 | 0 | 9 | 5 | 16 | 1 | 5 | its core was taken 58%, a slower core 21%, awaited puts 11% |
| number | 513 | 1.5, 29.7 | 25.4 | 37.6 | 48.5 | 18 | 13 | 23 | 2 | 0 | 10 | 6 | 3 | 1 | 25 | more work 48%, its core was taken 23%, got its work late 20% |
| route | 1289 | 1.2, 4.7 | 10.6 | 11.9 | 15.5 | 16 | 20 | 25 | 2 | 0 | 9 | 6 | 13 | 1 | 8 | its core was taken 58%, more work 21%, got its work late 13% |
| collect, weigh | 512 | 4.4, 13.1 | 12.7 | 18.1 | 31.2 | 14 | 15 | 22 | 2 | 0 | 9 | 6 | 10 | 1 | 21 | its core was taken 26%, awaited reads 19%, awaited puts 19%, got its work late 17% |
| start_piece, diffuse-1, blur-7 | 577 | 0.4, 1.0 | 0.0 | 16.8 | 16.9 | 1 | 3 | 7 | 2 | 0 | 3 | 2 | 1 | 0 | 82 | got its work late 48%, its core was taken 17%, awaited reads 14%, more work 13% |
| first_vote | 256 | 2.0, 4.3 | 2.9 | 4.0 | 5.9 | 26 | 13 | 16 | 2 | 0 | 7 | 6 | 4 | 1 | 24 | its core was taken 28%, awaited reads 26%, more work 22%, got its work late 13% |
| vote-1 | 256 | 3.0, 4.4 | 3.3 | 4.3 | 7.4 | 7 | 11 | 15 | 2 | 0 | 7 | 37 | 3 | 0 | 17 | its core was taken 38%, more work 25%, awaited puts 18% |
| vote-2 | 256 | 1.8, 3.8 | 2.5 | 3.8 | 6.2 | 8 | 14 | 19 | 2 | 0 | 8 | 17 | 4 | 0 | 27 | its core was taken 35%, more work 27%, awaited reads 13%, got its work late 12% |
| last_vote | 256 | 0.9, 1.7 | 1.4 | 2.2 | 4.1 | 7 | 13 | 18 | 2 | 0 | 7 | 16 | 5 | 0 | 30 | awaited reads 47%, its core was taken 16%, got its work late 16%, more work 15% |
| pack, set_aside, train | 2027 | 1.8, 6.8 | 23.8 | 25.8 | 26.6 | 22 | 19 | 22 | 2 | 0 | 9 | 5 | 11 | 1 | 8 | its core was taken 65%, awaited puts 27% |
| stitch-1, find_neighbours, describe_ends | 1537 | 1.6, 6.9 | 17.3 | 18.5 | 22.5 | 12 | 23 | 24 | 2 | 0 | 10 | 20 | 3 | 1 | 5 | its core was taken 64%, a fault or a lost race 18%, a slower core 13% |
| stitch-2 | 512 | 3.4, 9.7 | 10.0 | 11.0 | 13.4 | 14 | 24 | 23 | 2 | 0 | 11 | 14 | 4 | 1 | 8 | its core was taken 64%, more work 11%, got its work late 10% |
| stitch-3 | 512 | 3.6, 9.2 | 11.5 | 13.1 | 15.8 | 12 | 20 | 20 | 2 | 0 | 9 | 19 | 3 | 1 | 14 | its core was taken 53%, got its work late 25%, a slower core 17% |
| last_stitch | 512 | 4.0, 12.1 | 12.2 | 14.0 | 15.2 | 19 | 20 | 20 | 2 | 0 | 9 | 13 | 4 | 1 | 11 | its core was taken 38%, got its work late 32%, a slower core 17% |
| fold | 476 | 0.9, 2.0 | 4.4 | 5.0 | 5.2 | 2 | 15 | 18 | 2 | 0 | 5 | 15 | 9 | 0 | 35 | its core was taken 35%, awaited puts 35%, more work 19%, got its work late 11% |
| rank_targets-1 | 549 | 2.2, 5.8 | 9.0 | 9.8 | 10.7 | 10 | 14 | 18 | 2 | 0 | 6 | 26 | 0 | 1 | 23 | its core was taken 58%, got its work late 18%, a slower core 15% |
| publish, rank_targets-2 | 1025 | 4.1, 12.7 | 25.2 | 27.6 | 30.4 | 12 | 25 | 24 | 2 | 0 | 9 | 11 | 9 | 1 | 7 | its core was taken 69%, a slower core 16%, got its work late 14% |
| write_directory | 768 | 0.4, 8.2 | 7.0 | 9.1 | 11.7 | 10 | 22 | 22 | 2 | 0 | 8 | 4 | 13 | 0 | 20 | its core was taken 52%, awaited puts 25% |
| All 25 | 13661 | 2.1, 17.4 | 219.2 | 276.3 | 342.7 | 15 | 17 | 22 | 2 | 0 | 9 | 10 | 7 | 1 | 18 | its core was taken 37%, more work 16%, got its work late 13% |

## What follows

- **The tail is a fifth of the night, and we had guessed most of it.** Up to the 90%, cores compute for 16% of the time, move data for 41%, and are idle for 33%. So give each machine less to do, and above all less to send.
- **A step that reads from every store takes 4 to 10 s, however little it computes.** A local one takes 1 s. Six such steps between `pack` and `train` take about 20 s, and compute for 0.6.
- **The last machines were mostly not the slow ones.** Their own store and tunnel had taken their core. A tenth of the cores were at least 1.3 times as slow as the median, and the worst 2.4.
  That lasts: the correlation between one night's speeds and the next's is 0.8.
- **With one slot, a core idles while its task awaits a store**, for 18% of the time.
- **The new day is only 46 tasks,** so three quarters of the fleet wait about 8 s for them.
- **Two tasks of the fresh night's `collect` were killed for want of memory,** one at 2.7 GB. Their retries passed. The benchmark itself then still held 0.6 GB on each worker, which it no longer does.

## The full size's load, on eight machines

Eight machines of two cores, 8 GiB and 24.7 GB of free disk had 40 M rows for each core, as 40 B would on 1,000. The fleet above had used 520 bytes of disk for an edge, which would be 42 GB here.
So this lake had integer ids, and the home had two copies and `keep_runs = 1`.

| | Fresh | The second night | The third |
|---|---|---|---|
| Seconds, beside a limit of 66 | 515 | 463 | 468 |
| CPU µs an edge: computing; moving data | 4.0; 5.3 | 3.7; 4.4 | 3.7; 4.3 |
| Bytes sent for an edge | 410 | 316 | 274 |
| The fullest disk, GB | 14.6 | 22.4 | 22.3 |
| The fullest memory, GB | 3.5 | 3.4 | 3.6 |

So 500 such machines might just hold the full size, and 250 of four cores would not. A byte cost the system 6 ns here, against 17 on 192 machines of one core, where requests are far smaller.
[Last time](the-full-size.md), a fresh night took 4.7 times as long on 250 machines as on eight. By that, starting the machines, the lake and the fresh night alone would take 700 to 850 core-hours. That was not run.

## After the new night

**The question.** The new night computes about half as much, and has fewer steps that read from every store. Its twins, its kept halo and its shares by speed act only where the workers are the stores.
On the fleet above, moving data cost nearly three times the computing, which one machine does not show. How much of the gain reaches such a fleet, and where does its time go now? The same 192 machines' load gives an exact before and after.

**The answer: the work fell by three tenths, and the wall time did not fall.** These are single runs of acd9ba1e, with the same load and defaults, on another set of 192 machines, and with a reader beside them.
The old night was not run on these, which lost more of their time to their hosts: 11% to 13%, against 8% to 9%. So the seconds compare only roughly. The figures in brackets are the old night's, from above.

| | Fresh | The second night | The third |
|---|---|---|---|
| **Seconds** | **369** (351) | **293** (272) | **293** (254) |
| **The limit** | **14** | **16** | **17** |
| This plan's own work, spread evenly and with no wait | 144 (154) | 92 (125) | 83 (118) |
| Half of the machines had finished, summed over the phases | 213 (219) | 140 (171) | 124 (168) |
| ... 90% | 277 (276) | 176 (211) | 160 (198) |
| ... all | 357 (343) | 275 (260) | 272 (245) |
| CPU µs an edge: computing; moving data | 5.9; 15.4 | 2.8; 10.7 | 2.5; 9.8 |
| Bytes sent for an edge | 645 (697) | 346 (465) | 272 (406) |
| Tasks raced | 39 | 34 | 49 |
| Verdicts that a machine is slow; pings missed | 48; 10 | 35; 7 | 34; 7 |
| Own recall | .200 (.200) | .203 (.201) | .199 (.204) |

The reader made 2,850 lookups of 16 nodes, with no error and no changed answer. They took 71 to 82 ms at the median, and 0.3 to 0.4 s at the 99th percentile. `verify` then found three sound copies of all 280 GB, in 42 s.

### The new third night

| phase | tasks | a task: median, 99% | half | 90% | all | computing | sending | kernel, other programs | control | disk | host | idle: reads | idle: puts | idle: else | idle: no task | why the last tenth were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| identify | 278 | 1.5, 5.2 | 3.0 | 4.7 | 5.5 | 9 | 17 | 19 | 3 | 0 | 12 | 12 | 7 | 0 | 20 | more work 53%, its core was taken 33%, awaited puts 11% |
| survey_kept | 536 | 1.5, 9.0 | 4.9 | 6.5 | 8.1 | 16 | 14 | 19 | 2 | 0 | 12 | 10 | 5 | 1 | 22 | its core was taken 45%, awaited reads 23%, got its work late 13% |
| check_stamps | 515 | 0.8, 4.3 | 3.5 | 5.2 | 8.0 | 2 | 16 | 21 | 3 | 1 | 13 | 4 | 12 | 0 | 29 | its core was taken 43%, awaited puts 23%, awaited reads 17%, more work 11% |
| number | 256 | 3.5, 8.6 | 7.0 | 8.8 | 12.1 | 10 | 14 | 17 | 2 | 0 | 11 | 8 | 6 | 1 | 31 | its core was taken 52%, awaited puts 14%, awaited reads 13%, more work 12% |
| forward, recall | 815 | 1.1, 3.6 | 5.4 | 6.6 | 8.1 | 4 | 20 | 19 | 3 | 0 | 13 | 22 | 3 | 0 | 16 | its core was taken 51%, awaited reads 24%, more work 18% |
| collect | 513 | 3.3, 8.8 | 11.7 | 14.1 | 19.5 | 11 | 15 | 19 | 2 | 0 | 11 | 6 | 11 | 1 | 23 | its core was taken 58%, a slower core 15%, awaited reads 14% |
| assign | 512 | 0.1, 0.9 | 1.1 | 1.4 | 3.2 | 9 | 9 | 8 | 3 | 0 | 6 | 1 | 5 | 0 | 57 | awaited reads 31%, got its work late 30%, its core was taken 18% |
| pack, read_last_night | 1025 | 2.8, 9.2 | 17.9 | 22.1 | 29.8 | 10 | 21 | 15 | 2 | 0 | 10 | 20 | 2 | 0 | 19 | its core was taken 55%, more work 19% |
| train, introduce | 768 | 1.0, 4.1 | 8.0 | 9.4 | 11.4 | 9 | 13 | 17 | 2 | 0 | 11 | 3 | 10 | 0 | 34 | its core was taken 47%, awaited reads 20%, got its work late 12%, a slower core 12% |
| describe_ends, find_neighbours | 1536 | 0.3, 3.2 | 6.0 | 7.3 | 9.9 | 10 | 21 | 19 | 3 | 0 | 12 | 14 | 5 | 0 | 16 | its core was taken 40%, more work 19%, awaited reads 16%, got its work late 14% |
| stitch-1 | 512 | 1.5, 5.5 | 5.3 | 6.9 | 13.7 | 10 | 21 | 16 | 2 | 0 | 10 | 17 | 1 | 0 | 22 | its core was taken 57%, more work 23% |
| stitch-2 | 512 | 1.2, 6.6 | 4.3 | 7.3 | 12.0 | 12 | 14 | 15 | 2 | 0 | 10 | 11 | 2 | 1 | 34 | its core was taken 30%, awaited reads 26%, more work 24% |
| last_stitch | 512 | 6.6, 22.3 | 21.5 | 29.0 | 44.9 | 13 | 17 | 20 | 2 | 0 | 12 | 7 | 7 | 1 | 21 | awaited puts 28%, awaited reads 26%, its core was taken 25% |
| pose_questions, choose_judges, turn_back | 3 | 1.6, 1.7 | 0.0 | 0.0 | 32.7 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | too few tasks 100% |
| rank_targets | 512 | 0.6, 4.1 | 4.6 | 5.6 | 8.6 | 15 | 8 | 9 | 2 | 0 | 9 | 19 | 1 | 1 | 36 | its core was taken 39%, awaited reads 19%, got its work late 17%, a slower core 13% |
| publish | 512 | 4.7, 13.4 | 15.1 | 17.8 | 28.3 | 10 | 21 | 22 | 2 | 0 | 14 | 7 | 12 | 0 | 12 | its core was taken 48%, awaited puts 23%, awaited reads 14% |
| write_directory | 768 | 0.1, 4.9 | 5.0 | 6.9 | 10.3 | 2 | 13 | 16 | 3 | 0 | 12 | 11 | 10 | 0 | 32 | got its work late 46%, its core was taken 15%, awaited puts 14%, more work 13% |
| write_manifest | 1 | 1.1, 1.1 | 0.0 | 0.0 | 2.8 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | too few tasks 100% |
| All 20 | 10088 | 1.4, 10.7 | 124.3 | 159.5 | 271.7 | 10 | 17 | 18 | 2 | 0 | 11 | 11 | 7 | 0 | 23 | too few tasks 34%, its core was taken 27%, awaited reads 10% |

### What follows now

- **It is the tail.** From the 90% to the last machine took 99 s and 112 s of the two continued nights, where it had taken 49 and 47. The half and the 90% each came about a fifth sooner.
- **33 s of the third night were a bug,** which the table charges to `pose_questions`. `last_stitch` left its halo in an order that showed whether it had been able to read last night's. A racer that could not read it so returned other bytes,
  the driver took that for a wrong result, and the task ran five more times. The vectors do not depend on that order. It is mended, but that was not run here again. Without it, the night would have taken about 260 s.
- **The last machines had their core taken** by their own store and tunnel, in most phases. Tasks run at a low priority, so a store that many read from starves its own task. That is our guess at the cause, and was not tested.
  About seven machines a minute were called slow and then cleared. Whether moving their partitions helped or made the tail is not known: the next trial should turn shares off for one night.
- **A byte now costs 36 ns in all,** against 31, since the requests are smaller. Computing is a tenth of the cores' time. So fewer steps that read from every store would gain more than any kernel.
- **16 s pass before the first task,** and 4 after the last. That is as much as the whole limit.
- The third night's own recall is 2% under the old night's, on one sample of held-out edges.

## Will the new night fit the full size?

**The question.** With the default of three copies, the new night's peak was 1.7 times the old one's, and has since been cut by an amount that is known only by arithmetic on small partitions.
Do machines of two cores, 8 GiB and 24.7 GB of free disk hold 80 M rows each for three nights, with a crash in the third? One machine here has neither the room nor such limits of memory. Eight are the fewest that spread three copies as a fleet does.

**The answer is no.** This was 641fc022, with integer ids, three copies and `keep_runs = 1`: 645 M rows in 256 partitions.

- The fresh night took 761 s, against 515 for the old one with two copies on other machines. Its fullest disk had 4.5 GB left, and 612 blobs lacked their third copy. Memory peaked at 3.2 GB.
- Six of the eight machines were called slow within four minutes, and five were rested, though all their cores were within an eighth of the median. [That is mended](shares-follow-speed.md).
- **The second night filled every disk in `last_stitch`, and stalled.** We ended it after some minutes, so the third night and its crash were not run. [Two causes are mended](what-gives-way-on-full-disks.md), and whether it now fits is unproven.

So 300 bytes of disk an edge are too few for the defaults. The 192 machines above used about 700, with UUIDs, two runs and room to spare.

## The largest lake that fits

**The questions.** Do the mended stores hold a heavy load for three nights, with three copies? Twelve machines of two cores answer that, and rehearse the third night's crashes and the loss of two disks.
Then, at that load on as many machines as we can pay for: does this version finish a fresh night, the next, and a third with crashes and two disks destroyed together, with no wrong answer to a reader and no lost blob?
No continued night has run above 1.3 B rows, and one machine has neither the disk nor the number of stores to show what breaks there.

### The rehearsal

This was 80a570f3 on 12 machines of two cores, 8 GiB and 24.3 GB of free disk, with 665 M rows, integer ids, three copies and `keep_runs = 1`. The catalog's four machines had one core each.
The fresh night took 463 s and the second 358 s. The fullest disk then held 20.4 GB, so **370 bytes an edge do hold two nights.** These file systems reserve 200 of their 258 GB, which we had counted into the margin for extra copies. We no longer do.

In the third night two machines crashed, at no cost that we could see. Then two disks were destroyed together, and **that night did not finish:**

- Some scratch had both its copies there. The search for it waited 15 s for the two dead stores, four times over. It now leaves them out.
- To make that scratch again the night needed last night's cache, which had lost a part too. So it read all its input again, as designed, and kept its saved partitions.
- Taking its receipts back took 96 s, with a commit for each batch. At 4,096 partitions that might have been 25 minutes. It is now a commit for each hundred.
- **The scratch of the abandoned steps was never deleted,** and the disks filled. It is now deleted at once, as after a restart.
- The first night was still kept. We think that the reader had it open when retention passed.

So a fleet that must outlast two lost disks needs room for a fresh night beside two runs. We took 40 M rows a machine for that.

**Why not the full size.** Its fresh night alone [took 510 core-hours](the-full-size.md) with two copies, and we had 985 for three nights. At 600 bytes an edge it also needs 1,000 of these disks.
250 machines are the most whose network keeps every link open, and they hold a quarter of it.

### Does the cache work at this size?

**The question.** Both continued nights lost their cache and read all their input, for causes that are now mended. Only these machines can show whether that is so. So we keep them for one more night, with crashes and a reader.

### What is left of that record

The entry for these nights was on a branch that was lost, with their tables. These figures are from our notes. The lake had 10.1 B rows and 526 M nodes, on 250 machines of two cores.
Each night ran once, and none on released code, since four fixes were patched into the running fleet. The limit is about 44 s.

| Night | Seconds | |
|---|---|---|
| Fresh | 792 | Best sellers filled its lists |
| Second | 1,487 | It broke down in [a storm of handshakes](probes-that-kept-stores-silent.md). Every worker was restarted twice, and the reader got 55 errors |
| Third | 787 | Nine crashes, the leader's death, and two disks destroyed together. A hot spot had cost it its cache |
| Fourth | 539 | Eight crashes. The cache held, and no task failed. It had no new rows |

`verify` found three copies of everything, and the reader no wrong vector. That branch's [fix for the multiplexer](bugs/a-ping-held-the-multiplexer.md) was made again.
