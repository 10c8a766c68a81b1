# What is private stays private

**The problem.** A file of mode 600 had a column `email` that the run did not read. Afterwards all 6,000 addresses lay in a blob of mode 644, since the cache keeps copies of local files (pu14).
And a server without a token answered every user of its machine (au12).

## The columns

| Option | |
|---|---|
| Decode each file, and write the columns that are read, as is done for deleted rows | The client would decode a whole graph and spool it on its disk. Blocks would move, and text would need a writer that repeats every bad row |
| **Overwrite the other bytes on their way into the blob** | Sizes, blocks, splits, checksums and fingerprints stay, so a run of 0.5 resumes and no bit changes. It saves no room, and the lengths of the values remain |

In Parquet only the chunks that are read stay, and the footer. That has the least and the greatest value of every chunk, which are two whole addresses, so those are overwritten too. Arrow does not say where they lie, so our reader of Thrift learnt lists.
In text the fields are found by Arrow's rules for quotes, and a test compares the two on odd files. On a busy machine that took a CPU second for 73 MB of plain text, or for about 30 MB with quotes. Tables in memory already left out most columns, but not one called `id` or `type` beside edges.

The copies of 0.5 are known by other keys, so the first run makes new ones and hands on none of the old. A test runs the real 0.5, and then finds no address after a night or a refresh.

**`upload` still stores whole files.** It is not told which columns will be read, and each later run may name others. Dropping them by guess would lose data that was confirmed as stored.

## The other users

A home that we make has the mode 700. One that the user made keeps its mode, since that was always how to share it, and closing it would shut out its readers.
But a plain `mkdir` opens it to everyone, so the blobs that hold input are closed to whoever may not write to `blobs/`. Closing their folders was tried first, and stopped a backup by a user who may only read. No reader of vectors needs them. A stored graph of 0.5 keeps the mode that it has.

## The server

A token by default would have broken every documented `curl`. So the server asks the kernel who owns the other end, once for each connection. `/proc/net/tcp` tells that too, but lists every socket of the machine for each question.
A closed socket passes for root's, and a missing one is answered with a listener, so the inode and both ports are checked. If the kernel does not tell, the request is refused.

## Tried by an outside test

42 files of pandas, Polars, DuckDB and Arrow, and 1,500 drawn files of odd text, gave the same rows or the same refusal as in 0.5. They had nested columns, page indexes, Bloom filters, empty row groups, and several encodings and compressions.

| Found | Now |
|---|---|
| The footer kept the bounds of an unread column of places, and the writer's notes, which repeat them | Both are overwritten. Arrow's own note stays, since it decides the types of the columns that are read |
| To a user who may only read, `verify` called the home sound and its cache gone, or a stored graph lost. `backup` said that it was waiting | Both refuse at once, and say why |

Two users of a group verified and backed up each other's blobs, and a third could read no stored graph.
