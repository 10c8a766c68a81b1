# kn21: a store that never went back lost its part of a confirmed upload

**Who found it.** It was a stated limit, and an outside test showed it on real processes.

**How it showed.** The user's own etcd and two stores were put back to the middle of an upload. The cluster deleted the third store's files of it.

**Cause.** The blob that confirms an upload lay on just those two stores. Without it, the upload looked like one that was killed. The limit's proof took that placement for granted.

**Fix.** A second such blob goes to every store that holds some of the part, and is never trimmed. A store that fails just then, or gets its first blob of the part by a later repair, has none.

**Cost.** A file of a few bytes on each such store, and one count of the part's copies.

**Test.** `test_an_upload_is_spared_though_all_but_one_of_its_stores_went_back_with_the_catalog`.
