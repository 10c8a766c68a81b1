"""How the synthetic market changes from night to night. Every rate is a probability for one night.

The graph of a night is a record of recent behaviour. Each edge was drawn on some night, and reflects how
popular the products were on that night. So a product rises or fades gradually, as new edges replace old ones.
"""

from typing import Final

import numpy as np

from graphquilt.tools.synth.keyed_random import Ints, KeyedRandom
from graphquilt.tools.synth.recipe import NodeType

TURNOVER: Final[dict[NodeType, float]] = {"shopper": 0.01, "product": 0.003, "term": 0.003, "seller": 0.003}
"""A node leaves the market, and a new one takes its slot."""
RESAMPLE_RATE: Final = 0.016
"""A node has half of its edges drawn again."""
NICHE_MOVE_RATE: Final = 0.007
"""A shopper takes up a random niche of its community. The edges that followed from its old taste change."""
COMMUNITY_MOVE_RATE: Final = 0.003
"""A shopper takes up a random niche of any community."""
RANK_SWAP_RATE: Final = 0.02
"""A product swaps its rank in popularity with another. Most are obscure, so one rises and the other fades."""


def original_ranks(ranks: Ints, sizes: Ints, rankings: KeyedRandom, nights: Ints) -> Ints:
    """For each rank, return the rank on night 0 of the product that holds it on the given night.

    Each element is one draw: a rank in a ranking of `sizes` products, whose generator is in `rankings`. Every
    night pairs up all the ranks of a ranking and swaps a few of the pairs, and we undo those swaps from the
    latest to the first. So each rank always has exactly one holder, and no table of ranks is needed.
    """
    ranks = ranks.copy()
    for night in range(int(nights.max(initial=0)), 0, -1):
        due = np.flatnonzero(nights >= night)
        rank = ranks[due]
        size = sizes[due]
        ranking = rankings[due]
        partner = (ranking.below(f"pairing on night {night}", size) - rank) % size
        pair = ranking.fork("pair", np.minimum(rank, partner))
        ranks[due] = np.where(pair.uniform(f"swap on night {night}") < RANK_SWAP_RATE, partner, rank)
    return ranks
