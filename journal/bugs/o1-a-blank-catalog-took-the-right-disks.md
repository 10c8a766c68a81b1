# o1: a blank catalog deleted all three disks of the right one

**Who found it.** A tester of the operator's tools.

**How it showed.** A new catalog was founded while the members' folders were away. They were then put back one machine at a time. Each member joined the blank catalog, and deleted its own copy. Every run was lost.

**The cause.** A member joined whichever leader answered, and never asked whether its disk was of that leader's catalog.

**The fix.** Each file of etcd's log begins with the ID of its cluster, so disks of 0.3 have it too. A member whose sealed slot has another ID than the leader waits, and says why.
An unsealed slot with another ID is set aside, and not wiped. The runbook now says how to bring a catalog back.

**The test.** `test_a_new_catalog_takes_no_disk_of_the_right_one_that_is_put_back`.

**The cost.** A machine that is given another cluster's catalog disk now needs an operator, as a store does. We read one record of etcd's own format; if that changes, the test fails.
