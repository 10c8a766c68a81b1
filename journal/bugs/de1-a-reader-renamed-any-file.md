# A reader could rename any file of a node (de1)

**Found by** an outside review of the design, and shown on three real machines.

**How it showed.** With a reader's credentials, a `/rows` item that asked for no rows stripped the suffix of the file that it named, at any path. The store answered 400 afterwards.
Done to etcd's log on each machine, that left the cluster without a catalog at its next start.

**The cause.** Names were checked only where `Disk` made a path of them. A gather of no rows failed before that and counted as a miss, and the code that puts back a file which was set aside made its own path.

**The fix.** Each name has a type with its pattern in the schema that parses a listing (`storage/transport/routes.py`). So a request with one bad name is refused whole, before any route sees it.
That also covers `/holders`, `/fill` and the names that a sweep keeps, which nothing had checked.

**The test** is `test_a_name_outside_the_spaces_is_refused_and_changes_no_file`. It tries every route in both roles, and compares the disk before and after. The older test asked only for the status, which was right all along.
`test_every_route_is_tried` fails when a route is added without a case.
