"""Tells whether a member's disk is older than the catalog that it is about to join.

Snapshots of every member and every witness look like a power cut, so the catalog may have gone back whenever
it starts without a quorum. It therefore keeps a key for each such restart, and each disk notes how far it has
followed the catalog. A disk that got beyond a restart without seeing it is from another history.
"""

import secrets
from typing import Final

from graphquilt.cluster.membership.etcd import Admin
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.cluster.reports import Position

_PREFIX: Final = "restarts/"
_MOST_NOTED: Final = 1000


def record(catalog: Admin) -> None:
    catalog.put(_PREFIX + secrets.token_hex(8))


def position(catalog: Admin, up_to: int = 0) -> Position:
    """Where the catalog is, or where it was at an earlier revision."""
    revision, found = catalog.newest(_PREFIX, _MOST_NOTED, up_to)
    (restarted_at, restart), *earlier = [*found, (0, "")][:_MOST_NOTED]
    return Position(min(revision, up_to or revision), restarted_at, restart, tuple(earlier))


def judge(disk: MemberDisk, slot: str, catalog: Admin) -> None:
    """Mark the slot, unless the catalog is known to have all that it has."""
    noted = disk.position(slot)
    then = position(catalog, noted.revision)
    if noted.revision and (noted.revision, noted.restart) != (then.revision, then.restart):
        disk.mark(slot, "later")
    elif noted.restart != position(catalog).restart:
        disk.mark(slot, "unproven")  # Its note may be a few seconds behind its log.
