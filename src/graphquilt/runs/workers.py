"""What the leader needs of its workers for the work that is no part of a run: exports and repairs."""

from collections.abc import Mapping
from typing import Final, Protocol

EXPORT_REQUEST: Final = b"export "
"""What a request to a worker begins with if it is for an export, and not for a task of a run."""


class Workers(Protocol):
    def slots(self) -> Mapping[str, int]:
        """How many tasks each worker can run at once."""

    async def call(self, worker: str, request: bytes) -> bytes:
        """Have a task process answer, or raise `UnavailableError`. It is killed if this is cancelled."""
