# A file excuses each of its rows once

A step must tell a compaction from edges that really happened again. It did so by shares: a repeat was a copy if it was over half of the old file or nine tenths of a part of the new one, or if the old file had gone.
Outside tests lost rows and doubled rows by each of those, in eight ways.

## The rule

Every known row belongs to a *piece*, and every piece to the file that has its rows now. A new file that has all of a known file's rows *inherits* its pieces.
Other copies of a file that has gone are recorded as a piece of copies, which uses up that much of its credit. What is left either repeats a file that is still there, and waits, or is new.
All of that is a function of the recorded pieces and the listing, so a follower that starts again comes to the same verdict. Only the 30 seconds are its own.

| What was considered | Why not |
|---|---|
| Record how many rows of a file were read | An erasure shifts them, and repeats that wait lie anywhere in it. Taking off the hashes that were recorded covers both |
| Record the hashes of every copy | A log that grows would write all its rows again at each look. An inheritance is one name |
| Keep inheritances in memory until a step has new rows | A second follower would have other ones. So a compaction takes an empty step |
| Let the whole file wait | With dates and no times, nearly every file has some repeat, and all rows would be 30 s late |
| Reckon the wait from the file's own time | A rename keeps that, and writers commit by renaming |
| Sample a piece's lowest hashes before reading it | It missed a quarter of a file once in a hundred, and with files of mixed sizes it read every piece for every file. The pieces now go into sorted runs, once |
| Have the snapshot read the times of INT96 files | One client would read a column of the whole lake. The night's tasks have read it anyway, so the manifest has each split's span |

## What stays a guess

Rows alone cannot tell a copy from a file that really repeats another. So a file with nine tenths repeats is left out while its originals stay, and so are the rows of a tiny file that a later one happens to have.
Where over 2 M of the night's rows share a few of a file's times, only those files are read that have gone, or that could be mostly in it.
