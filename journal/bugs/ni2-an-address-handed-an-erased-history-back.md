# ni2: an erased history came back from a private neighbour

**Found by** an outside test of the pipeline over many nights.

**How it showed.** 60 people lost every purchase, and kept an address of their own. On each of three nights, 21 were still recommended the department of those purchases. Chance is 3.

**Cause.** The address had not changed, so it kept its copy of the old vector. The person started there, and nothing else pulled the pair.

**Fix.** `method/echoes.py`. A node that has lost edges starts the stitch among those neighbours that have other neighbours, and its private ones are brought to it.
A small component that may have been cut off starts in a random direction, as in a fresh run. A refresh does the same on its working copy, and publishes only the touched nodes. The count is now 3 of 60.

We first moved every small component that had lost any edge. But then those of a graph with a window would jump every night. So one of its nodes must have lost half of its edges, or a whole relation.
A partition sees only its own arcs, so it does not know that a neighbour elsewhere is private if their edge is repeated.

**Test.** `test_private_neighbours_do_not_hand_the_old_vector_back`.

**Cost.** After a refresh, such a person is far from their address, which keeps its bits until the next night.
