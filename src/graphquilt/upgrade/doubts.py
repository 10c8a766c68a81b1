"""Holds the nights that may have rows which 0.3 rolled back. It kept no checksum to know them by."""

from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Final

from graphquilt.storage.catalog import Catalog

if TYPE_CHECKING:
    from graphquilt.pipeline.facts import Census
    from graphquilt.runs.records import RunRecord

DOUBT: Final = "doubt"
"""While this key is there, every night with new input is held. Promoting one deletes it."""
SIZES: Final = "doubted-sizes/"
"""There is one for each rejected run whose record was still there at the upgrade."""
_IN_DOUBT: Final = (
    "version 0.3 kept no checksum of the rows that a rollback rejected, so these could be the same: "
    "if they are not, promote the run, which ends this check"
)
_SAME_SIZE: Final = (
    "it has just as many nodes and edges as a run that version 0.3 rolled back, so it may have the same "
    "rows: if it has not, promote it"
)


def size_key(nodes: Mapping[str, int], edges: Mapping[str, int]) -> str:
    return f"{SIZES}{sum(nodes.values())}-{sum(edges.values())}"


def why_held(catalog: Catalog, tonight: "Census | None") -> str | None:
    if catalog.get(DOUBT):
        return _IN_DOUBT
    return _SAME_SIZE if tonight and catalog.get(size_key(tonight.nodes, tonight.edges)) else None


def settled(
    promoted: "RunRecord", current: "RunRecord | None", kept: "Callable[[], list[RunRecord]]"
) -> list[str]:
    """The keys that a promotion deletes. Two sound runs of one size show that the graph's size is fixed.

    That would end the check for the size, so it counts only once the rejected run is no longer `kept`.
    """

    def key(run: "RunRecord | None") -> str:
        return size_key(run.census.nodes, run.census.edges) if run and run.census else ""

    is_fixed = _SAME_SIZE in promoted.concerns and key(promoted) == key(current)
    if is_fixed and all(key(run) != key(promoted) for run in kept() if run.rolled_back and not run.rows):
        return [key(promoted)]
    return [DOUBT] * (_IN_DOUBT in promoted.concerns)
