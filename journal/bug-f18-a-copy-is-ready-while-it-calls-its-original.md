# f18: a copy is `ready` while it still calls its original (open)

**Who found it.** A tester who tried to break the fixes of f9 and f13.

**How it showed.** A copy of two disks was resumed at new hosts while the original was suspended. The original woke as soon as the copy was `ready`, and its third member followed the copy. If it woke 15 s later, it did not.

**The cause.** A member is `ready` before `Moves` has corrected etcd's list. And it drops the addresses of absent members only once, when it corrects its own.

**No fix was tried.** Readiness would have to wait for the list, and the dropping be repeated. The README's advice now says to wait for a minute.

**The test.** `test_a_copy_that_has_its_own_address_listed_still_drops_that_of_an_original` shows the second cause, and is expected to fail.
