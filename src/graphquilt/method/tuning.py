"""The method's tuned constants, each with its reason.

One set serves every graph. Nearly every constant is a trade between graphs, so after changing one, run
`python -m benchmarks quality` and raise `CODE_VERSION`. journal/a-run-finds-its-temperature.md shows what
most of them do to each score.
"""

from typing import NamedTuple

# The loss.

DAMPING_EXPONENT = -0.27
"""An arc weighs its head's degree to this power, since sharing a popular neighbour says little."""
ECHO = 0.7
"""A neighbour's vector partly echoes the node's own, and wholly so if it has no other edge. So its weight is
also multiplied by 1 - ECHO / its degree."""
MASS_EXPONENT = 0.8
"""A node counts as a negative by its degree to this power, so that cosines need not encode popularity."""
MASS_OF_A_LEAF = 0.03
"""A node with one edge is a mere echo, and must push less than it pulls. Lightening those with two or three
edges as well blurs communities."""
DEGREE_OF_HALF_CONFIDENCE = 3
"""A node with few edges is pushed less, since they cannot say what sets it apart from others like it."""
BEARABLE_EXCESS_OF_PUSH = 0.1
"""A node may be so much nearer to its negatives than to its neighbours. Beyond that, its push falls with the
cube of the ratio. With no excess, or a higher power, the communities of a dense graph blur."""
CROWDING = 0.9
"""The share of a node's ln Z that is taken off its bias."""

# The temperature: see `temperature`.

FIRST_TEMPERATURE = 0.08
"""A fresh run begins cold. A market that has shrunk at a high temperature is slow to spread out again."""
WARMEST = 0.14
"""A graph whose neighbours stay far apart warms up to this. More would blur its communities."""
COLDEST = 0.0625
"""In a graph of small cliques neighbours stay close at any temperature, so there must be a limit."""
LEAST_ROOM = 0.11
ROOM_PER_TEMPERATURE = 2.9
"""The *room* is how far the mean cosine of neighbours is below 1. It is kept at 0.11 + 2.9 times the
temperature, since a warmer softmax needs wider gaps to tell the same nodes apart."""
DEGREE_OF_A_FAIR_PROBE = 8
"""The room is measured between nodes with so many edges. With fewer, a sparse log would train too cold."""
THIN_SHARES = (0.5, 0.9)
"""An arc is *thin* if an end has fewer edges than that. A graph is dense up to the first share of such arcs,
and sparse from the second."""
ROOM_PER_TEMPERATURE_IF_SPARSE = 0.3
WARMEST_IF_SPARSE = 0.25
"""Between dense and sparse they change in proportion: see journal/sparse-orders.md."""
USUAL_SHARE_OF_TEMPERATURE = 0.92
"""On most graphs the bias does best at about this share of the temperature of training."""

# Popular neighbours: see `trust`, and journal/trusting-popular-neighbours.md.

FEWEST_PROBES_OF_A_BAND = 1000
SLOWEST_USUAL_FALL_OF_EVIDENCE = -0.2
"""As a power of the degree. Real graphs scatter around `DAMPING_EXPONENT`, and lose by following that."""
TRUST_EXPONENT = 1.5
"""It makes up for that margin, in a graph that is well beyond it."""
GRADE_OF_A_POPULAR_NODE = 15
"""About 200 edges. `SMOOTHING` grows with the square of the trust in such a node."""

# The negatives.

BATCH_SIZE = 1024
"""So many similar nodes share their negatives. Smaller batches cost more, and do no better."""
DEGREE_BANDS = (4, 16, 64)
"""No batch has degrees on both sides of one of these. Among leaves, a hub would get few negatives, and none
that are like its own neighbours."""
SHARE_OF_GLOBAL_NEGATIVES = 0.25
SHARE_OF_REGIONAL_NEGATIVES = 0.3
"""The rest are local. In a huge catalogue, hardly any global negative is from a node's own market."""
PROBES_OF_A_BATCH = 64
"""So many of its nodes say which of the drawn negatives matter."""
LEAST_IMPORTANCE = 0.5
"""This share of the mean is added to what each matters. A cold softmax has negatives that matter to one node
alone, and those that the probes miss would be kept seldom, with huge weights."""
GLOBAL_ANCHORS = 2048
"""Sixteen for each dimension determine a partition's rotation even if it touches no landmark."""
SAMPLED_NODES = 32_768
"""A partition's global negatives come from its global anchors and so many other nodes. With fewer, each
partition's ln Z is off in its own way, and so are its biases."""

# The phases of training.


class Phase(NamedTuple):
    """Each pair is for the first epoch and the last. Those between follow a geometric series."""

    epochs: int
    negatives: int
    """For a batch whose nodes have an average number of arcs."""
    learning_rates: tuple[float, float]
    most_nodes: tuple[float, float] = (1e6, 1e6)
    """A larger graph is treated as if it had so many nodes: see `negatives.Sampler`."""
    kept: float = 0.18
    """The least share of the drawn negatives that push: see `negatives.resampled`."""


ALONE = Phase(epochs=6, negatives=192, learning_rates=(1.5, 1.5), kept=0.05)
"""A partition by itself does not slow down, since the stitch moves everything again."""
CHANGED_ALONE = ALONE._replace(epochs=2)
"""Among settled neighbours, a changed node soon finds its place. With more epochs, the scattered pieces of a
new market each find a shape of their own."""
EARLY_STITCH = Phase(epochs=4, negatives=448, learning_rates=(1.6, 0.9), most_nodes=(7e5, 1e6), kept=0.13)
"""Each round but the last is short, since the neighbours are moving too."""
LAST_STITCH = Phase(epochs=4, negatives=1536, learning_rates=(1.1, 0.3), most_nodes=(2e6, 8e6))
"""Small steps against many negatives remove the noise of the earlier rounds. In a large graph those have
sharpened the fine structure, and this one restores the coarse."""
EARLY_CONTINUED = EARLY_STITCH._replace(epochs=4, negatives=320, learning_rates=(1.8, 0.9))
"""A changed node has far to go, and its settled neighbours are slow to give way."""
LAST_CONTINUED = LAST_STITCH._replace(epochs=3, negatives=768)
"""Most nodes that are awake have few edges, and on a fresh night would get no more negatives than these."""

# A partition alone.

BOUNDARY_ANCHORS_PER_NODE = 0.25
"""For each node that it owns, a partition takes at most so many of the landmarks that its arcs lead to."""
FEWEST_BOUNDARY_ANCHORS = 2048
"""A small partition has most of its arcs cut, and so needs more than its share."""
START_HOPS = 3
"""How far from an anchor the start reaches. A node farther off starts at random."""
START_NOISE = 0.5
"""The frame has only the coarse structure. The fine structure grows out of this noise."""
SPEED_OF_FOREIGN_ANCHORS = 0.1
"""Another partition's landmark shows only a slice of its neighbourhood here, so it should move little."""
SPEED_OF_SETTLED_NODES = 0.06
"""Of the unchanged nodes that are trained alone, as controls are. They have been trained on all their arcs,
and a partition alone sees only some. At full speed it would move them away, for the stitch to bring back."""

# The stitch.

STITCHES = 4
"""The rounds of a fresh night. Each sends vectors between partitions, which is what the cut is to spare."""
OWN_WEIGHT_IN_BLEND = 0.05
"""The first round begins by mixing a node with the mean of its neighbours, which has weight 1."""
SMOOTHING = 2.7
"""This, over its degree, is how much of its neighbours' mean is added to a node's vector at the end."""
LEAST_SMOOTHING = 0.05
"""Less turns a vector no more than rounding does, and the nodes with so many edges have most of the arcs."""
RELIABILITY_EXPONENT = 0.78
DEGREE_OF_HALF_RELIABILITY = 20
"""In that mean, a neighbour of degree d weighs d^0.78 / (d + 20). One with few edges has an uncertain vector,
and one with very many an unspecific one."""
NODES_TO_TURN_BACK_BY = 65_536
"""At most so many fit the last rotation of a continued night. Its error is then a thousandth of the drift."""
MOVE_OF_A_STILL_NODE = 0.05
"""In that fit a node weighs 1 / (this + 1 - its cosine with last night)^2, so the still ones decide."""
LEAST_FIT_OF_A_NODE_THAT_DOES_NOT_SWAP = 0.6
"""Its cosine with the mean of its neighbours before the third round. With less, it meets them halfway."""

# A continued night: see journal/training-where-the-graph-changed.md.

CONTINUED_STITCHES = 3
"""Its rounds. Most neighbours stand still, and a fourth gains neither recall nor takeovers."""
QUIET = Phase(epochs=1, negatives=1536, learning_rates=(1.2, 1.2), most_nodes=(4e6, 4e6))
"""Of the nodes that are not awake. A growing graph would like a larger step, and a sliding one a smaller."""
SHARE_REWIRED_OF_HALF_THE_NEGATIVES = 0.3
"""New edges then move quiet nodes more than the noise of that does. In a still graph it would show."""
SAMPLE_OF_AN_EARLY_ROUND = 2048
"""Its few batches draw no more global negatives than this, and each would have to be gathered."""
SPEED_PER_SHARE_REWIRED = 2
SPEED_OF_A_QUIET_NODE = 0.14
"""One with last night's edges goes by the share of its partition that has others. At full speed the vectors
of a graph that stands still would wander. Below this least speed, eight bits would lose the step."""
OWN_WEIGHT_IN_POSE = 0.5
"""Against 1 for the mean of the neighbours. With none, a spoiled vector would cause its node no strain."""
STRAIN_THAT_WAKES = 0.075
"""With 0.1, fewer nodes are awake, and accounts that gain many edges lose 1% of recall."""
STRAIN_THAT_WAKES_THE_REWIRED = 0.03
"""For a node that has other edges than last night. One epoch is too little to learn a new basket."""
STRAIN_OF_FULL_SPEED = 0.15
"""A bystander is woken only at this too, since the new starts of its neighbours strain it with noise."""
STRAIN_OF_A_MISPLACED_NODE = 0.4
"""With more, a node starts among its neighbours, and a changed one does so at `STRAIN_THAT_WAKES`."""
WEIGHTS_BETWEEN_CHANGED_NODES = (2.5, 1.3)
"""In the early rounds and in the last. With 1, only half as many taken-over accounts are found."""
LEAST_COSINE_OF_A_SHOWN_ROW = 0.97
LEAST_COSINE_OF_AN_EARLY_ROW = 0.9
"""With less, a row is shown anew. The second holds after the first round. Four bits alone leave 0.994."""
BEARABLE_TEMPERATURES = (0.8, 1.1)
"""As multiples of last night's. Quiet nodes would answer a change too slowly, so beyond these every node is
woken. A large graph's finished vectors ask for a tenth less than suits it, so it cools only halfway."""

# The frame.

NODES_PER_LANDMARK = 200
"""More landmarks give a little more recall, and make the frame dearer."""
LANDMARKS_OF_A_SMALL_GRAPH = 16_000
"""So many cost little. A graph gets them if that is no more than about a quarter of its nodes."""
MOST_COOCCURRENCES = 1024
"""About how many co-occurrences are sampled for a landmark. Its links are chosen from those."""
PARTNERS = 3
"""How many others a landmark is paired with in one neighbourhood. Taking all pairs would be quadratic."""
COOCCURRENCES_OF_AN_ARC = 16
"""What an arc between two landmarks counts for. Co-occurrence links shoppers to shoppers and products to
products, so without the arcs each type would get a frame and a cut of its own."""
DIFFUSIONS = 6
"""These find the coarse structure, which is all that the frame needs."""
DIFFUSIONS_PER_WHITENING = 3
"""Without whitening, all the vectors would converge to one."""
OWN_WEIGHT_IN_DIFFUSION = 0.5
"""Against 1 for the mean of the linked landmarks. With none, two linked landmarks would only swap places."""
WHITENING_EXPONENT = -9 / 16
"""Each axis is stretched by its variance to this power. It is a little more than would even them out."""
LEAST_VARIANCE = 0.1
"""This share of an even variance is added to every axis, so that mere noise is not stretched."""
NOISE_OF_NEW_LANDMARKS = 0.1
"""New landmarks with the same links must not get the same vector."""
DIFFUSIONS_OF_NEWCOMERS = 4
"""On a continued night. These are not whitened, so with many more a new market would shrink to a point."""
LEAST_FIT_OF_A_CHANGED_NODE = 0.25
"""The cosine of its old vector with the mean of those that it is now linked to. Chance stays under this."""

# The cut.

BLURS = 7
"""With fewer, the bisection follows noise, and the stitch must gather more: see journal/a-better-cut.md."""
OWN_WEIGHT_IN_BLUR = 0.1
"""It is low, since a blur is meant to forget the fine structure."""
WORK_OF_A_NODE = 40
"""Training a node costs as much as training this many arcs, because of its negatives."""
LANDMARK_VOTES = 4
"""The bisection cuts through many communities, and so many votes among the landmarks join them again."""
VOTES = 4
"""Rounds of votes among all the nodes. A fifth would save the stitch only about 2% of its rows."""
MOST_NEW_ARCS_OF_A_KEPT_CUT = 0.25
"""If new nodes have a larger share, one vote would scatter them, and the graph is cut anew."""
OWN_VOTE = 0.08
"""A node's vote for its own partition, as a share of its neighbours' votes. Without it, neighbours would
often swap partitions in every round."""
NIGHTS_PER_REST = 4
"""A node sits out the vote on one night in so many, at random. Otherwise a market's shoppers and products,
once parted, would swap partitions every night."""
LEAST_LOAD = 0.9
MOST_LOAD = 1.05
"""The range in which prices keep a partition's work, as a share of the mean. With only an upper limit, the
room to spare in all the partitions would be taken from the few least attractive, and would empty them."""

# The gate.

MOST_CONTROLS = 384
"""A third of them are candidates to hold out, and over half of those usually suit."""
MOST_HELD_OUT = 64
"""So many anchors give a steady error, and leave nearly all of them for the fit."""
FEWEST_HELD_OUT = 8
"""With fewer anchors held out, as in a graph of a few dozen nodes, sound partitions would fail by chance."""
ENOUGH_TIES = 4
"""A held-out anchor with so many informative links or arcs is as good as any."""
WORST_ERROR_OF_THE_FRAME = 0.5
"""An anchor is not held out if its links would score worse than this even in a perfect partition."""
STANDARD_ERRORS_OF_A_TURN = 4
"""Nodes must face their starts by so many. A turned partition does under once in 5,000 times."""
LEAST_COVERAGE = 0.25
"""The share of the frame's directions that the anchors must pin down."""
MARGIN_AFTER_TRAINING = 0.25
"""Two standard deviations of the difference between two random cosines, so chance nearly always misses it."""
MARGIN_WHEN_PUBLISHED = 0.05
"""Without a margin, a damaged partition with few probes would too often pass by luck."""
DEGREE_OF_FULL_MARGIN = 12
"""A node with more arcs cannot be so near to each, and so is given a smaller margin."""
CROWD_OF_A_PARTITION = 1 / 8
"""An arc is no fair probe if either end is tied to this share of a partition."""
SMALLEST_CROWD = 64
"""So many leaves can carry their hub away from its start."""
NEAR_ENOUGH = 0.5
"""A tail with this cosine to its head has not missed. In a tight group any other node may be just as near."""
LEAST_ROOM_OF_CHANCE = 0.25
"""A frame or a partition may be one tight group, as a star is, and may move as a whole. Chance is then taken
to miss by this much, and not by nothing."""

# Time, and the fit of the bias.

HALF_LIFE_DAYS = 7.0
"""Unless a run fits another, an edge loses half of its weight in so many days. It suited two real logs."""
NEW_EDGE = 1
"""What a new edge adds to popularity, as does one with no time. More would trust a few sales too far."""
HEAD_START = 0.9
"""How much of the time before a node's first edge is made up for. It is at most a factor of ten."""
CHANCE_OF_THE_UNSOLD = 0.2
"""In the fit of the half-life, against 1 for an average target."""
LEAST_GAIN_OF_LIKELIHOOD = 0.05
"""For each edge, or the half-life stays. A longer one gains up to this on rare targets, which no list has."""
LATEST_EDGES = 32
"""The most edges in a query. Eight were too few for a log with large baskets, and 64 gained nothing."""
ATTENTION_DAYS = 4
"""The half-life of an edge in its source's query. Anything from 2 to 7 measured the same."""
LARGEST_BASKET = 8
"""If a query's edges weigh as much as twice so many new ones, they turn it only half as far."""
TRUST_IN_RECENT = 1.15
"""Recent popularity says more than a degree does. Two real logs did best with so many times the weight."""
SHARE_OF_ROOM = 1 / 3
"""The bias starts no warmer than this share of 1 - the cosine that a quarter of the held-out edges reach."""
LENGTH_OF_A_LIST = 20
"""Recall is measured on so many places."""
MOST_LEADS_OF_FAME = {LENGTH_OF_A_LIST: 0.42, LENGTH_OF_A_LIST // 4: 0.6}
"""The most cosine by which the bias may start by favouring so many best sellers over the usual target. With
more, they would take their places in every list from afar: see journal/a-bias-bounded-by-degrees.md."""
STANDARD_ERRORS_OF_NO_BIAS = 2.0
"""If plain cosines lead the fitted bias by this much, the fit takes the next weaker one."""
FEWEST_TO_FIT = 50
"""With fewer held-out edges, that cosine is too uncertain, and a lift that did harm might go unnoticed."""
LIFT = 133
NO_LIFT_ABOVE = 0.12
"""At half of this temperature, a target's bias rises by LIFT times its share of the edges. At the coldest it
rises by 400 times, which offers one or two best sellers to everyone, whatever the graph's size."""
STANDARD_ERRORS = 2.5
"""A fitted choice must lead the usual one by this much, since every night is a new chance to be wrong."""
STANDARD_ERRORS_OF_A_FIRST_HALF_LIFE = 1.5
"""A fresh run has only the default to give up, and a small graph's later nights cannot mend a wrong one."""


# Steps between nights: see `spring`, and journal/a-spring-between-nights.md.

STIFFNESS = 0.6
STIFFNESS_EXPONENT = 0.75
"""Of the spring, by the node's degree that night. At 1.0, few accounts that were taken over would show."""
STIFFNESS_OF_A_NEW_NODE = 0.05
"""It is tied to a random vector, so that new nodes with the same neighbours differ."""
USUAL_DAMPING = 16**DAMPING_EXPONENT
"""An arc to a node of 16 edges pulls by about 1."""
ARCS_OF_A_SPRING = 32
"""Only a node's latest arcs pull it, so a hub costs no more than another node."""
ROUNDS_OF_A_STEP = 4
"""With one, the members of a ring would only move towards where its goods were."""
PULL_OF_NEW_ON_NEW = 2.0
PULL_OF_NEW_ON_OLD = 0.3
"""New nodes hold together, and hardly drag an old one. Otherwise a ring that trickles in falls apart."""
HEAVIEST_PULL = 1e6
"""As a multiple of the node's usual edge. It keeps the sums finite, whatever the weights."""
USUAL_REACH = 1.6
SHARE_STILL_IN_VIEW = 0.3
LEAST_BASKET = 0.1
"""These stand in for what a night knew of a query, and did not publish. Its edges are taken to weigh that
share of its popularity, which fades more slowly and has a head start."""
SURGE_OF_A_TARGET = 5
"""A target is crowded if it gets so many times its usual share of the rows."""
FEWEST_PROBES_OF_A_FILE = 200
WORST_ERROR_OF_A_FILE = 0.85
"""Its rows are set aside beyond this. Chance scores 1, give or take 0.07 with the fewest probes."""
