# A quiet node stays where it is

**The problem.** Vectors wandered even on unchanged input, and faster if every weight changed each night: see [m1](bugs/m1-the-space-turned.md). Steadying took back what a group's movement had in common,
and then averaged a node with last night, which only halved the rest. More weight on last night had stopped a full night from mending a spoiled partition.

**The design.** A quiet node, whatever its weights, takes a twenty-first of tonight's step. It takes the whole step if it has a reason: its mean cosine with its neighbours rises by .04,
or over 2% of the nodes two hops away have moved far with the same edges. Taking back stays, since changed nodes must come along, but once is now enough. Mooring has another job.

**Results.** In a drifting market of 300,000 edges, after 14 nights, ring members' cosine with night 0 rose from .945 to .983, and all nodes' from .838 to .868. Recall was .393 and is .390, where night 0 has .391.
With every weight changing each night too, rings rose from .876 to .951, and with only the weights changing from .929 to .998.
After ten nights of the same gowalla the cosine is .999 and was .974, and the recall is .1928 and was .1946. Online Retail's is .1172, and was .1187 before this and other changes of bits.
`takeover.py` on gowalla gave .469 and gives .474.

**What was tried.** Each is of one seed, and of 14 nights. Recalls differ by about .002 from noise alone. "Seam" is the worst result in `test_a_full_night_mends_a_spoiled_partition`, which asks for .9.

| A quiet node keeps its vector | Rings, drifting | Recall on yelp with churn | Seam |
|---|---|---|---|
| Never, as before | .945 | .167 | |
| Always | .988 | .163 | .84 |
| ... and so does one whose edges changed a little | .994 | .161 | |
| If its cosine with tonight's is over .96 | .972 | .166 | .87 at .95, .91 at .97 |
| Unless it fits better by .02; by .04 | .972; .989 | .165; .164 | .88; .84 |
| Unless a twentieth of its partition has moved far | .988 | .164 | .92 |
| Unless 2% of the nodes two hops away have | .986 | .167 | .91 at 3%, .92 at 1% |

- The last alone left a node short of its new weights: it leaned by .126 where a fresh run gives .187. With the test of fit it is .189.
- Keeping the very bits gives a cosine of 1.0000 on unchanged input. But then a night's training shows in no vector, and a small, lasting pull is never followed. With a twenty-first, rings are at .9996 after a week and .9978 after four.
- Fitting the last rotation mainly to the nodes that stayed gained nothing overall.
- A larger step for nodes whose neighbours have new edges lost most of the gain: rings fell to .958.
- Halving the step of nodes whose edges changed a little kept rings at .988, but cost .0004 of Beauty's recall.

**Beauty's floor of .14 was nearly lost.** A node that stays does not gain from further nights of training. With seeds 0 and 2, `forecast.py` gave:

| | Recall |
|---|---|
| Averaging with last night, as before | .1407, .1405 |
| The fit judged by neighbours in the same partition | .1398, .1397 |
| ... by all neighbours | .1400, .1403 |
| **... and taking back once, not twice** | .1405, .1403 |

Seed 1 gave .1422 and .1415 for the first two, so seeds differ by more than these do. Taking back once costs drifting rings .003.

**What is left.** A node whose edges change moves, and with it the space, since that is the new information. Where every node's edges change every night, no node is quiet.
