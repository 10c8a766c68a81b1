"""The one case in which a member may vote with an empty disk: exactly half of the voters are left.

In a rejoin there is one voter less for a moment, and for longer if that member stops then. If another disk
is lost meanwhile, those that are left can neither elect a leader nor admit a new member. But every commit
took more than half of the voters, so one of those left has it. If just one lost voter takes its old identity
back, a leader needs the votes of all that are left, and so lacks no commit.
"""

from collections.abc import Mapping, Sequence
from contextlib import suppress

import httpx

from graphquilt.cluster import reports
from graphquilt.cluster.membership.etcd import Identity, Peer
from graphquilt.cluster.membership.member_disk import SLOTS
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node


def needing(me: Node, home: Home, http: httpx.Client) -> list[Identity]:
    """The catalog's identities, if its voters need this member to take its own back. Otherwise none."""
    members = home.require_cluster().having("catalog")
    answers = reports.ask(home, members)
    if len(answers) < len(members):
        return []  # A silent member may have been promoted since, and have commits that no other has.
    if len({report.catalog_epoch for report in answers.values()} - {""}) > 1:
        return []
    lists: dict[str, list[Identity] | None] = {}
    for report in answers.values():
        if url := report.catalog_peer_url:
            lists[url] = None
            if report.catalog_disk == "sound":
                with suppress(UnavailableError):
                    lists[url] = Peer(http, url).identities()
    sound = {each.catalog_peer_url for each in answers.values() if each.catalog_disk == "sound"}
    for identities in filter(None, lists.values()):
        if first_lost_voter(identities, lists, sound) in {me.url(port) for port in SLOTS.values()}:
            return identities
    return []


def first_lost_voter(
    identities: Sequence[Identity], lists: Mapping[str, list[Identity] | None], sound: set[str | None]
) -> str | None:
    """The peer URL of the voter that may start empty, if these are the catalog's identities.

    `lists` has the peer URL of each disk that has data, and the identities that its etcd knows of, if that
    runs. `sound` has the URLs of the sound disks.
    """
    voters = _voters(identities)
    left = [url for url in voters if url in sound]
    if 2 * len(left) != len(voters) or any(_voters(lists[url] or ()) != voters for url in left):
        return None
    for learner in (each.peer_url for each in identities if each.is_learner and each.peer_url in lists):
        if (its_own := lists[learner]) is None or learner in _voters(its_own):
            return None  # It may know of its promotion, which those that are left have not heard of.
    return min(voters.keys() - left)


def _voters(identities: Sequence[Identity]) -> dict[str, str]:
    """Each voter's ID, by its peer URL."""
    return {each.peer_url: each.id for each in identities if not each.is_learner}
