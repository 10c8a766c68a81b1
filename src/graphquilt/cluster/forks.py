"""Mends a catalog whose etcd has forked, so that no quorum of its members can answer alike.

A leader that is resumed with its memory can lead one term twice, and Raft never notices. The way on is a
restore from the members' own folders, which refuses if that might lose a commit. So a member gives it itself.
"""

import logging
import time
from collections.abc import Collection, Sequence
from contextlib import suppress
from itertools import product
from typing import Final, NoReturn

from graphquilt.cluster import reports
from graphquilt.cluster.chain import HEAD, Link
from graphquilt.cluster.membership.checkup import AGREEMENT
from graphquilt.cluster.membership.etcd import Admin
from graphquilt.cluster.membership.member import Member
from graphquilt.cluster.restore import restore
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node

log = logging.getLogger(__name__)

_POLL_SECONDS: Final = 2
_READ_SECONDS: Final = 5
_RETRY_SECONDS: Final = 60
"""Each try halts the members, and an operator's own restore must get its turn."""


def keep_mending(home: Home, node: Node, member: Member) -> NoReturn:
    while True:
        time.sleep(_POLL_SECONDS)
        try:
            if member.state.waiting_for == AGREEMENT and (epoch := epoch_to_mend(home, node)):
                log.error("the members' etcds have forked, so this one restores the catalog from their disks")
                restore(home, only_in=epoch)
        except Exception:
            log.exception("the catalog was not restored")
            time.sleep(_RETRY_SECONDS)


def epoch_to_mend(home: Home, node: Node) -> str | None:
    """That in which all members are, if its sound disks have forked, and this node's is the first of them."""
    members = home.require_cluster().having("catalog")
    answers = reports.ask(home, members)
    epochs = {report.catalog_epoch for report in answers.values()}
    if len(answers) < len(members) or len(epochs) > 1:
        return None
    sound = [member for member in members if answers[member.name].catalog_disk == "sound"]
    earlier, later = _heads(home, sound), _heads(home, sound)
    if next(iter(later), None) == node.name and prove_a_fork(earlier.values(), later.values()):
        return epochs.pop()
    return None


def prove_a_fork(earlier: Collection[Link], later: Collection[Link]) -> bool:
    """Reads are linearisable, so in one history each includes all that ended before it, whoever lags."""
    return any(
        not then.head.includes(first.head) or (then.head == first.head and then.revision != first.revision)
        for first, then in product(earlier, later)
    )


def _heads(home: Home, members: Sequence[Node]) -> dict[str, Link]:
    heads = {}
    with reports.client(home, _READ_SECONDS) as http:
        for member in members:
            with suppress(UnavailableError):
                heads[member.name] = Link.of(Admin(http, member).call("kv/range", **HEAD))
    return heads
