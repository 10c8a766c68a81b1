# Two exports to one place

**Problem.** An outside test paused one export, ran another to the same place, and resumed the first. The first noticed
the second only after it had written its files, so `_SUCCESS` stood over files of two runs.

**Options.**

- Check `_EXPORT` before each file. A process can be paused between the check and the write, so this only narrows the gap.
- Take a lock that expires. A paused process outlives any expiry, and then writes anyway.
- Use S3's conditional writes. They guard one object, and cannot make a new Parquet file depend on `_EXPORT`.
- Put each export under a prefix of its own, with a pointer to it. That is safe, but other tools could no longer read the folder as it is.
- Let each writer leave a marker and then look for the markers of others. Of two that overlap, at least one sees the other. This needs only that a listing shows what was written before it, which S3 promises.

We chose the last. What remains is what to do about another writer's marker, since we cannot tell a dead process from
a paused one. In a folder we need not: the marker is a directory, every change is a rename into or out of it, and so
removing it stops its writer for good. S3 has nothing like that, so there the second export is refused, and after a
kill someone must delete the marker before a different export can use that prefix. We preferred that to wrong files.

Writers of the same export may overlap, because parts must, and because a killed export should be repeatable. That
needed two changes to how an older export is cleared. Its part markers go before its files, or a repeated part would
find all the markers and vouch for files that are gone. And a name that both exports use is overwritten instead of
deleted, or a slow writer could delete what its twin had just written.

**How it is tested.** `tests/reading/test_export_races.py` runs a second export before each request or file operation
of a first, for five pairs of exports in three kinds of place, and checks the place before every later operation.

**What is not covered.** If an upload times out and S3 applies it much later, after its export has failed and another
has finished, the late object is not noticed.
