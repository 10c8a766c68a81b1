"""Witnesses are the machines that remember how far each catalog member's disk had got.

A disk that is restored from a volume snapshot looks sound in every way, so the evidence that it is old must
be kept elsewhere. A running member therefore counts heartbeats on its disk, and tells each count to its
witnesses. A disk whose count is lower than a witness remembers is an old copy.
"""

import threading
from pathlib import Path
from typing import Final

from graphquilt.home import ClusterDescription, Node
from graphquilt.settings import Frozen
from graphquilt.storage.durable import make_folder, overwrite_checked, read_checked

HEARTBEAT_PATH: Final = "/heartbeat"
_STORE_WITNESSES: Final = 3


class Heartbeat(Frozen):
    member: str
    count: int


def store_witnesses(cluster: ClusterDescription) -> list[Node]:
    """The storage nodes that act as witnesses. The catalog members also witness each other."""
    return [node for node in cluster.having("store") if "catalog" not in node.roles][:_STORE_WITNESSES]


class Witness:
    """One machine's memory of the highest count that it has heard from each member."""

    def __init__(self, cluster: ClusterDescription, data_dir: Path) -> None:
        self._folder = data_dir / "heartbeats"
        self._members = [node.name for node in cluster.having("catalog")]
        self._writing = threading.Lock()

    def counts(self) -> dict[str, int]:
        found = {member: read_checked(self._folder / member) for member in self._members}
        return {member: int(text) for member, text in found.items() if text}

    def hear(self, heartbeat: Heartbeat) -> Heartbeat:
        """Record a heartbeat durably, and return the highest count that this member has ever sent."""
        if heartbeat.member not in self._members:
            raise ValueError(f"{heartbeat.member!r} is no catalog member")
        with self._writing:
            count = max(heartbeat.count, self.counts().get(heartbeat.member, 0))
            make_folder(self._folder)
            overwrite_checked(self._folder / heartbeat.member, str(count))
        return Heartbeat(member=heartbeat.member, count=count)
