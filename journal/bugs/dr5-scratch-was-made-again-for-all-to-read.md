# Scratch was made again for all to read (dr5)

**Found by** an outside test of the driver.

**How it showed.** The temporary folder was emptied during an embedded run on a bucket. Another user then read rows of the input from the new scratch.

**The cause.** Only the folder was private, and only when it was first made.

**The fix.** Every disk but a home's closes its folder whenever it makes it, and its scratch files are their owner's alone. That covers the workers of Dask and Ray too.

**The test** is `test_scratch_stays_private_after_the_temporary_folder_was_emptied`.
