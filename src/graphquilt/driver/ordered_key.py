"""A key that the leader overwrites again and again.

A commit that got no answer may be applied much later, as when a paused catalog member wakes. The fence does
not stop it while the same leader leads, and it would put an old value back. So each commit also expects the
revision that the key had before it, which any later commit has changed.
"""

from collections.abc import Mapping, Sequence

from graphquilt.driver.election import DeposedError
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.storage.catalog import ABSENT


class OrderedKey:
    def __init__(self, key: str) -> None:
        self._key = key
        self._revision: int | None = None

    def commit(
        self,
        ledger: Ledger,
        fence: int,
        put: Mapping[str, bytes],
        *,
        delete: Sequence[str] = (),
        lease: int | None = None,
    ) -> None:
        """Write these keys, so that they cannot arrive after a later value of ours. Raises `DeposedError`."""
        while True:
            revision = self._revision
            self._revision = None  # If the commit gets no answer, we do not know it.
            if revision is None:
                entry = ledger.catalog.get(self._key)
                revision = entry.revision if entry else ABSENT
            expect = {LEADER: fence, self._key: revision}
            if (
                written := ledger.catalog.commit(expect=expect, put=put, delete=delete, lease=lease)
            ) is not None:
                self._revision = written if self._key in put else revision
                return
            if not ledger.is_leader(fence):
                raise DeposedError
