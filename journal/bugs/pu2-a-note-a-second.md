# pu2: one write a second to `last-commit` slowed every commit

**How it showed.** Google's store and R2 take about one write a second to a name, and answer 429 beyond that. Every lasting commit rewrote `catalog/last-commit` and waited for it, so a driver made about one commit a second.

| Option | Verdict |
|---|---|
| Write the note once a second everywhere | A killed command would leave more commits that a copy can lack unseen, in stores that have no such limit |
| Skip the note while the store is busy | The last commit might never get one |
| Judge the store by how long a note took | A busy machine would pass for it |
| **After the first 429, let a thread write one note every 1.1 s, for the latest commit** | Chosen |

The first try of a note is now sent without the library's own retries, which hid the 429. S3's 503 changes nothing. No command confirms anything before its note is there, as before.
In such a store, a command that is killed may leave up to two seconds of commits without a note. The next command notes them.

**Measured** against a mock of that limit, and not against either store: a small night took 9 s, with 7 notes and 1 refusal.

**Test.** `test_commits_do_not_wait_for_a_store_that_takes_one_write_a_second_to_a_name`.
