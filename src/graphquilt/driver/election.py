"""Elects one driver as the leader.

The leader is whoever has written the catalog's key `leader`, which disappears if its lease is not renewed.
The revision of that key is the *fence*, or fencing token: each of the leader's commits expects it, so a
leader that has been replaced can change nothing.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from graphquilt.errors import OutcomeUnknownError
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import ABSENT, Catalog, Lease, polling
from graphquilt.storage.catalog.versions import FORMAT, UNSTATED


class DeposedError(Exception):
    """Another driver has taken over, so this one can write nothing. No run fails by this."""


class _Claim(Frozen):
    name: str
    address: str
    lease: int
    """This makes each claim unique, so a candidate can tell whether the claim that it reads is its own."""
    format: int = UNSTATED


class Leader(NamedTuple):
    name: str
    address: str
    """The address of its scheduler, on a cluster of our own."""
    fence: int


@dataclass(frozen=True)
class Term:
    """The period in which this process is the leader."""

    name: str
    fence: int
    lease: Lease

    @property
    def alive(self) -> bool:
        return self.lease.alive


def leader(catalog: Catalog) -> Leader | None:
    if (entry := catalog.get(LEADER)) is None:
        return None
    claim = _Claim.model_validate_json(entry.value)
    return Leader(claim.name, claim.address, entry.revision)


def campaign(
    catalog: Catalog, name: str, address: str, *, seconds: int, is_dead: Callable[[Leader], bool]
) -> Term | None:
    """Try once to become the leader, and return None if someone else is.

    A leader that is known to be dead, or to be of no use, is replaced before its lease ends.
    Fencing makes that safe.
    """
    with polling():  # The claim expects what was seen.
        incumbent = leader(catalog)
    if incumbent and not is_dead(incumbent):
        return None
    lease, term = Lease(catalog, seconds), None
    claim = _Claim(name=name, address=address, lease=lease.id, format=FORMAT).model_dump_json().encode()
    try:
        with suppress(OutcomeUnknownError):
            expect = {LEADER: incumbent.fence if incumbent else ABSENT}
            catalog.commit(expect=expect, put={LEADER: claim}, lease=lease.id)
        if (entry := catalog.get(LEADER)) and entry.value == claim:
            term = Term(name, entry.revision, lease)
    finally:
        if term is None:
            lease.release()
    return term


class OrderedKey:
    """A key that the leader overwrites again and again.

    A commit that got no answer may be applied much later, as when a paused catalog member wakes. The fence
    does not stop it while the same leader leads, and it would put an old value back. So each commit also
    expects the revision that the key had before it, which any later commit has changed.
    """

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
