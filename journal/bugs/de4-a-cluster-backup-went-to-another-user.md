# de4: `cluster backup` wrote through a file that another user had made

**Who found it.** An outside review of the design, at 9a4aec29.

**How it showed.** In a folder like /tmp, the backup belonged to whoever had made `FILE.new`. An earlier backup of that name was destroyed. As root, it also went to whoever owned `FILE`, and a link at `FILE` was replaced.

**Cause.** A helper for a node's private folder, with a fixed name for its draft, was given a user's path.

**Fix.** Every draft has a random name, and must be new. A backup belongs to its maker. A link or a device is refused.

**Cost.** A process that is killed in the write leaves a hidden draft. A job that named a link must name the file.

**Test.** `test_a_backup_is_its_makers_alone_whatever_lay_in_its_place`.
