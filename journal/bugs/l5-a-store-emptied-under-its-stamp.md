# l5: a store that was emptied under its stamp looked whole for some seconds

**Who found it.** The developer who fixed [o6b](o6b-a-swapped-disk-looked-whole.md) noted it.

**How it showed.** After `rm -r store/*`, `cluster status` had no warning until the leader's next spot check, while blobs had one copy.

**The cause.** The store's mark went by its stamp, which is hidden, and so stayed.

**The fix.** The node keeps an empty, visible file beside the stamp, and the mark goes by both. Its name sorts after every space's, so the mark changes as such a command ends.

**The test.** `test_status_is_not_clear_once_a_store_has_been_emptied_under_its_stamp`.

**The cost.** One more file in a store's folder.

Single blobs that are deleted by hand are like those that rot: only a check finds them, and `verify` makes one at once.
