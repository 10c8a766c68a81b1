# Six hundred nodes on real machines

**The question.** Stand-ins on one machine show that 600 nodes form. They share a kernel and a loopback, and run no task. Do 600 real nodes form within a minute, with one election?
Do they then run a fresh and a continued night while machines crash and the leader dies, with a calm night's digest, and come back from a power cut?

The smallest fleet that answers it has three nodes on each of 200 machines of one core. Six such machines rehearse the scripts first.
