# Rehearsing the full size

**The question.** 40 B edges on 250 machines are 160 M edges for each, and each has 32 GiB of disk and 16 of memory. A count of the live blobs of 20 M edges says that a continued night
needs 22 to 29 GB there, with two copies. That count knows nothing of how bytes grow with the graph, of how late scratch is deleted, or of how unevenly it lies.
Our one machine has no room for such a run. Does it fit? Eight machines with the same load on each are the fewest that can have four zones.

**The second question.** Below 32 stores, tasks use neither the multiplexer nor one member's permits, and below 6 B rows the splits are smaller. None of these has run on real machines,
and nor has the loss of a zone. Do three nights work with them at 1 Gbit/s, and how do the bytes grow? Forty machines are the fewest that have all of them.
