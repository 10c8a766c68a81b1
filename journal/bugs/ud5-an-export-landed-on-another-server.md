# An export landed on another server (ud5)

**Found by** an outside test of [the stamp](kn22-an-export-landed-on-a-workers-disk.md).

**How it showed.** The workers' endpoint named another server, with a bucket of the same name. `run` exited 0, and the client's place was empty.

**The cause.** We took a URL to mean the same everywhere.

**The fix.** A bucket's stamp has a hash of the client's endpoint, and of some objects under each prefix above the place. A worker must have that endpoint, or see one of those objects. The client also looks for the claim and `_SUCCESS` in its own bucket.
The endpoint alone would turn away workers that reach one server by another address, and a file of ours would not leave the place empty.

**The cost.** A listing for each level of the URL. If the endpoints differ and no object is to be seen, the client writes alone. One address that means two servers, such as localhost, is noticed only by a live client. So is another server, if the client's was down when it asked.

**The tests** are `test_workers_write_nothing_to_another_server` and the two after it.

## One address, two servers

An equal endpoint now counts only on the same machine, in the same network namespace. With no endpoint, a bucket's name is the same everywhere. Any other worker must see one of the client's objects.
If there is none, the client leaves a hidden one above the place, which itself stays empty. A client whose listing fails records that, where it used to leave no stamp, so workers elsewhere leave the export to it.

**The cost.** The client also writes alone if it may list nothing above the place, or if all that it saw has gone. A record of a client of 0.4 still has no stamp.

**The tests** are `test_workers_on_another_machine_do_not_go_by_the_address` and the one after it.
