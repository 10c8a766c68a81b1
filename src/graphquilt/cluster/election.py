"""Choosing one coordinator. The leader is a key under a lease, and its revision is the term's fence."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Final, NamedTuple

from graphquilt.errors import OutcomeUnknownError
from graphquilt.runs.leases import Lease
from graphquilt.runs.ledger import LEADER, PREFERRED
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import ABSENT, Catalog

PREFERRED_SECONDS: Final = 10


class _Claim(Frozen):
    name: str
    address: str
    lease: int
    """Makes each claim unique, so that its maker can tell it from any other."""


class Leader(NamedTuple):
    name: str
    address: str
    """Of its Dask scheduler."""
    fence: int


@dataclass(frozen=True)
class Term:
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


def prefer(catalog: Catalog, code_version: str) -> None:
    """Keep coordinators of other versions out of the next election, but not for long: ours may be gone."""
    catalog.commit(expect={}, put={PREFERRED: code_version.encode()}, lease=catalog.grant(PREFERRED_SECONDS))


def may_stand(catalog: Catalog, code_version: str) -> bool:
    entry = catalog.get(PREFERRED)
    return entry is None or entry.value == code_version.encode()


def campaign(
    catalog: Catalog, name: str, address: str, *, seconds: int, is_dead: Callable[[Leader], bool]
) -> Term | None:
    """One try. A leader known to be dead is replaced before its lease ends, which fencing makes safe."""
    incumbent = leader(catalog)
    if incumbent and not is_dead(incumbent):
        return None
    lease, term = Lease(catalog, seconds), None
    claim = _Claim(name=name, address=address, lease=lease.id).model_dump_json().encode()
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
