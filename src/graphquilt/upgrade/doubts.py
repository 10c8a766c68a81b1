"""Holds the nights that may have rows which 0.3 rolled back. It kept no checksum to know them by.

It also knows the dates that the IDs of old runs stood for.
"""

import re
from collections.abc import Collection, Mapping
from contextlib import suppress
from datetime import datetime
from typing import TYPE_CHECKING, Final

from graphquilt.storage.catalog import Catalog

if TYPE_CHECKING:
    from graphquilt.pipeline.facts import Census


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
_LAST_CODE_OF_0_4: Final = 109


def size_key(nodes: Mapping[str, int], edges: Mapping[str, int]) -> str:
    return f"{SIZES}{sum(nodes.values())}-{sum(edges.values())}"


def why_held(catalog: Catalog, tonight: "Census | None") -> str | None:
    if catalog.get(DOUBT):
        return _IN_DOUBT
    return _SAME_SIZE if tonight and catalog.get(size_key(tonight.nodes, tonight.edges)) else None


def settled(concerns: Collection[str]) -> list[str]:
    """The keys that a promotion deletes. No promotion tells anything of other rows that have that size."""
    return [DOUBT] * (_IN_DOUBT in concerns)


def as_read_then(run_id: str, code_version: str) -> str:
    """Version 0.4 read whatever followed the day as Python does, so the 00 of T02-00 was a zone."""
    is_old = code_version.isdecimal() and int(code_version) <= _LAST_CODE_OF_0_4
    if is_old and re.match(r"(\d{4}-\d\d-\d\d|\d{8})[Tt]", run_id):
        with suppress(ValueError):
            return datetime.fromisoformat(run_id).isoformat()
    return run_id
