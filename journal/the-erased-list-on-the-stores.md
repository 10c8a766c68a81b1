# The erased list lies on the stores

**The problem.** The catalog held 16 bytes for each erased id, and every open read them all through the gateways. With 150,000 ids half of 160 readers were refused, and the leader lost its term (js2).
`erase` read the list again after each 10,000 ids (js5). A catalog that was lost took the list with it (jg3).

| Option | Why or why not |
|---|---|
| A small record for each erasure in the catalog, naming a blob | A shop that erases on each request has 100,000 records, and the same bug |
| One blob, written again each time | 1,000 more ids copy 200 MB |
| A blob for each erasure | A lookup reads from all of them |
| **Segments that are merged eight at a time, up to 32 MB, each in buckets of 64** | The catalog has one key. An id costs one bucket a segment, and a reader looks only at the segments since its night |

Each entry has its erasure's number, so a merged segment still answers for any stretch of the list. The digests are those that 0.6 computed, so every record that names one stays true.

No segment is deleted. An open reader or a run may name one that has been merged, and the stores alone then have the whole list, which is how `adopt` and the restores carry it over. Each id is so stored a few times.
Only the segments that the catalog names are repaired.

**What it cost.** The format is 7, since 0.6 would take the new key for an empty list. An open reads one small section of each segment from the stores. A home that loses a segment serves nothing until it is restored.

**What is left.** Every task that reads input still loads the whole list, at 24 bytes a hash where it took 150. On 4,800 slots, 10 M ids would be a terabyte of reads. Dropping erased nodes in their shards would end that, and is what a night after an erasure needs in any case.
The target for 10 M ids, twice the cost of none, was not timed. A test counts the bytes at 600,000.
