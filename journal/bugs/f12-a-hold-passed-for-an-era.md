# f12: the name of a reader's hold could pass for an era

**Who found it.** The developer who mended [f11](f11-a-reader-planted-an-address.md), in looking for whatever else a member believes from the bytes of etcd's files. No release had it.

**How it showed.** Only in a test. A disk that notes no era counted as having followed one, because a hold had that era for its run's name.
It takes a reader who sees a restored catalog while the later one still runs. A later disk that was put back would then not have been set aside for its era.

**The cause.** [f6](f6-a-disk-of-0-3-was-set-aside.md) looks for the era's name anywhere in etcd's database.

**The fix.** The name must follow the two bytes that mark a value of its length. A reader's keys cannot hold those, and its values have one byte at most.
The only other search of those files is for a log's heading, which comes before any client's bytes.

**The test.** `test_a_reader_cannot_make_a_disk_seem_to_have_followed_an_era`.

**The cost.** None.
