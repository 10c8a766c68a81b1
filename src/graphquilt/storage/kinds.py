"""The kinds of blob: how many copies each has, and who can make it again. A space's name gives the kind.

What nobody can make again must be there for `verify` to pass, for a backup to be sealed and for one to be
restored. It is repaired first, and `cluster lost` names it if it has no copy.
"""

from enum import Enum
from functools import lru_cache
from typing import Final, NamedTuple

from graphquilt.storage.formats import CACHED, CHECKPOINT, FOR_NEXT_RUN, SCRATCH, SPARE, STASHED, STEP_INPUT


class Maker(Enum):
    """Who makes a blob again, with no operator's help."""

    READER = "the task that misses it"
    RUN = "its run"
    NEXT_NIGHT = "the next night"
    NEXT_STEP = "the next step"
    NOBODY = "nobody"


class Kind(NamedTuple):
    ending: str
    most_copies: int | None
    """Otherwise it has as many as the home asks for."""
    maker: Maker


KINDS: Final = (
    Kind(CHECKPOINT + CACHED, 1, Maker.READER),  # The home has the other copy.
    Kind(STASHED, 1, Maker.READER),
    Kind(SPARE, 1, Maker.READER),
    Kind(CACHED, 2, Maker.READER),
    Kind(SCRATCH, 2, Maker.RUN),
    Kind(FOR_NEXT_RUN, 2, Maker.NEXT_NIGHT),
    Kind(STEP_INPUT, None, Maker.NEXT_STEP),
    Kind("", None, Maker.NOBODY),  # Vectors, steps, saved partitions, snapshots, lists and stored graphs.
)
"""The first that fits counts."""


@lru_cache(maxsize=4096)
def kind_of(space: str) -> Kind:
    return next(kind for kind in KINDS if space.endswith(kind.ending))


def maker_of(space: str) -> Maker:
    return kind_of(space).maker


def can_be_remade(space: str) -> bool:
    return maker_of(space) is not Maker.NOBODY


def copies_wanted(space: str, usual: int) -> int:
    return min(usual, kind_of(space).most_copies or usual)
