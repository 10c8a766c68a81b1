# js1: asking for the status kept the catalog down

**Who found it.** An outside test at the limits.

**How it showed.** With 600 entries in `cluster.toml` and 200 clients that asked for reports, no member started its etcd in two minutes.

**Cause.** Each report parsed the file again. A member needed its own report within 1.5 s, from the same queue.

**Fix.** The file is parsed only when its bytes have changed. Callers share a report, and the members' calls wait behind nobody's.

**Cost.** None.

**Test.** `test_cluster_toml_is_parsed_again_only_once_it_has_changed` and `test_a_member_is_greeted_before_a_crowd_that_came_first`.
