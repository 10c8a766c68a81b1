"""How a member starts when the others have no quorum. If they have one, it joins as a new member.

Raft is safe only if every voter remembers what it has acknowledged, so a member whose disk may be old must
not vote. Two pure functions hold the rules, and `Starter` gathers the evidence for them. An operator can
overrule them with `found` and `resume`. journal/etcd-membership.md and journal/identity.md have the reasons.
"""

import logging
import time
from collections import Counter
from collections.abc import Collection, Mapping, Sequence, Set
from enum import Enum, auto
from typing import Final

import httpx

from graphquilt.cluster import reports
from graphquilt.cluster.membership.checkup import QUORUM
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.cluster.membership.witnesses import Panel, majority_of
from graphquilt.cluster.reports import DiskState, Log, NodeReport
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home, Node, Port

log = logging.getLogger(__name__)

OTHERS: Final = "the other catalog members"
ITS_OWN_CATALOG: Final = (
    "an operator, since its disk holds another catalog than most members' do: "
    "put back the other members' folders too, or move this one's `catalog` folder aside"
)
_ITS_OWN_HISTORY: Final = (
    "most members to go on without it, since a restore has parted its disk's history from another's, "
    "or may have: start them, or put back their folders too. If they are lost, see the runbook"
)
_LATER_DISKS: Final = "the members with later disks to go on, since they have removed the identity on its own"
PERMIT_PATH: Final = "/permit"
_PERMISSION_SECONDS: Final = 10.0
"""A permission expires quickly, because it applies to the state that the operator saw."""
_PATIENCE_SECONDS: Final = 120
_ADVICE: Final = "`graphquilt cluster resume` goes on"


class Start(Enum):
    FOUND = auto()
    RESUME = auto()
    WAIT = auto()


class Age(Enum):
    """Whether a disk is the latest that its member had, or an older copy."""

    CURRENT = auto()
    OLD = auto()
    UNKNOWN = auto()


def age_of_disk(own: int, listeners: Set[str], remembered: Mapping[str, int], panel: Panel) -> Age:
    """Compare the disk's count with the counts that are `remembered` by the witnesses that answered."""
    if any(count > own for count in remembered.values()):
        return Age.OLD
    return Age.CURRENT if panel.can_vouch(remembered.keys(), listeners) else Age.UNKNOWN


def start_without_quorum(
    me: str,
    disks: Mapping[str, DiskState | None],
    age: Age = Age.CURRENT,
    *,
    old: Collection[str] = (),
    is_permitted: bool = False,
) -> Start:
    """`disks` has every member's disk, in the order of cluster.toml. A silent member's is None.

    `old` has the suspect disks that are known to be old or damaged.
    """
    majority = majority_of(len(disks))
    sound = [name for name, state in disks.items() if state == "sound"]
    suspect = [name for name, state in disks.items() if state == "suspect"]
    silent = [name for name, state in disks.items() if state is None]

    if me in sound:
        if silent and age is not Age.CURRENT:
            return Start.WAIT  # The silent member may be the only one that knows that this disk is old.
        # If it cannot reach a majority it cannot help, and the others may have a quorum without it.
        return Start.RESUME if len(disks) - len(silent) >= majority else Start.WAIT
    if silent:
        return Start.WAIT  # The silent member may hold what this one has lost.
    if not sound and not suspect:
        return Start.FOUND if me == next(iter(disks)) else Start.WAIT
    if me in old and len(old) < len(disks) and not is_permitted:
        return Start.WAIT  # What it has lost may be on a disk that is not mounted, or not chosen.
    suspect.sort(key=lambda name: name in old)
    # Most disks are restored copies, so waiting will not help. Only just enough copies take part to make a
    # quorum. A leader then needs the votes of the sound disks, which refuse a candidate with a shorter log.
    missing = max(0, majority - len(sound))
    return Start.RESUME if me in suspect[:missing] else Start.WAIT


class Starter:
    def __init__(self, home: Home, node: Node, disk: MemberDisk) -> None:
        self._home = home
        self._name = node.name
        self._disk = disk
        cluster = home.require_cluster()
        self._members = cluster.having("catalog")
        self._panel = Panel.of(cluster, node)
        self._witnesses = [cluster.node(name) for name in self._panel.names]
        self.passed_over: list[str] = []
        """The members whose disks may have what is lost if this one starts as was last decided."""
        self.is_in_doubt = False
        """Whether that start may be from an old copy."""
        self.log = Log()
        """That on the disk, for the others to see, until it goes on."""
        self._permission = ""
        self._permitted_until = 0.0

    def permit(self, permission: str) -> None:
        """An operator allows this member to "found" or to "resume"."""
        self._permission = permission
        self._permitted_until = time.monotonic() + _PERMISSION_SECONDS

    @property
    def permission(self) -> str | None:
        return self._permission if time.monotonic() < self._permitted_until else None

    def decide(self) -> tuple[Start, str]:
        """How to start now, and what the member waits for meanwhile."""
        self._read_log()
        permission = self.permission
        answers = reports.ask(self._home, self._witnesses)
        age = self._check_age(answers)
        if self._is_outnumbered(answers):
            return Start.WAIT, ITS_OWN_CATALOG
        if objection := self._objection_to_rivals(answers):
            return Start.WAIT, objection
        for name in {*self._other_catalogs(answers), *self._rivals(answers)}:  # They are of no use to ours.
            answers[name] = answers[name].model_copy(
                update={"catalog_disk": "empty", "catalog_disk_is_old": False}
            )
        known = {name: report.catalog_disk for name, report in answers.items()}
        own = known[self._name] = self._disk.state()
        disks = {member.name: known.get(member.name) for member in self._members}
        is_all_empty = set(disks.values()) == {"empty"}
        if is_all_empty and permission != "found" and (objection := self._objection_to_founding(answers)):
            return Start.WAIT, objection
        silent = ", ".join(name for name, state in disks.items() if state is None)
        old = {name for name, report in answers.items() if report.catalog_disk_is_old}
        old |= {self._name} if self._disk.is_condemned() else set()
        is_permitted = permission == "resume" and own != "empty"
        is_in_doubt = own == "suspect" or (is_permitted and age is not Age.CURRENT)
        unheard = [name for name, state in disks.items() if state in (None, "suspect") and name != self._name]
        known_to_be_older = set() if self._name in old else old
        self.passed_over = [name for name in unheard if is_in_doubt and name not in known_to_be_older]
        self.is_in_doubt = is_in_doubt
        if is_permitted:
            disks = {name: state or "empty" for name, state in disks.items()}
            superseded = self._superseded(answers)
            if self._name in superseded:
                return Start.WAIT, _LATER_DISKS
            # One whose etcd still runs might be elected, and commit something, just before it is stopped.
            if own == "suspect" and any(
                answers[name].waiting.get("catalog") != _LATER_DISKS for name in superseded
            ):
                return Start.WAIT, OTHERS
            disks |= dict.fromkeys(superseded, "empty")
        start = start_without_quorum(self._name, disks, age, old=old, is_permitted=is_permitted)
        if start is Start.RESUME and not is_permitted and self._lacks_company(answers):
            return Start.WAIT, QUORUM
        if start is Start.WAIT and not silent and self._name in old:
            return start, f"{OTHERS}, since its own disk is an old copy; {_ADVICE} with what the disks have"
        if start is not Start.WAIT or not silent:
            return start, OTHERS
        is_too_few = sum(state is not None for state in disks.values()) < majority_of(len(disks))
        if own == "sound" and is_too_few:
            return start, f"{QUORUM}: no answer from {silent}"
        if own == "empty":
            return start, f"{OTHERS}: no answer from {silent}"
        doubt = "is an old copy" if own == "suspect" else "may be an old copy"
        return start, f"{silent}, since its own disk {doubt}; {_ADVICE} without {silent}"

    def is_alone(self) -> bool:
        self._read_log()
        answers = reports.ask(self._home, self._witnesses)
        is_unwanted = self._is_outnumbered(answers) or self._objection_to_rivals(answers) == _ITS_OWN_HISTORY
        return self._lacks_company(answers) or is_unwanted

    def must_give_way(self) -> bool:
        """Whether an operator has the catalog go on from later disks, which ours cannot vote beside."""
        if self.permission != "resume":
            return False
        return self._name in self._superseded(reports.ask(self._home, self._witnesses))

    def highest_count(self) -> int:
        """The highest count of heartbeats that this member's disk, or any witness that answers, has."""
        slot = self._disk.slot()
        own = self._disk.count(slot).heartbeats if slot else 0
        return max([own, *self._remembered(reports.ask(self._home, self._witnesses)).values()])

    def _read_log(self) -> None:
        """Before we ask for the others', so that of any two members at least one compares them."""
        self.log = self._disk.log(slot) if (slot := self._disk.slot()) else Log()

    def _superseded(self, answers: Mapping[str, NodeReport]) -> list[str]:
        """The disks that a later one would stop, provided that the rest are a quorum."""
        foreign = {*self._other_catalogs(answers), *self._rivals(answers)}
        ours = {name: each for name, each in answers.items() if name not in foreign}
        known = {name: each.catalog_log for name, each in ours.items() if each.catalog_disk != "empty"}
        known[self._name] = self.log
        logs = {member.name: known[member.name] for member in self._members if member.name in known}
        superseded = [name for name, log in logs.items() if any(map(log.is_superseded_by, logs.values()))]
        return superseded if len(logs) - len(superseded) >= majority_of(len(self._members)) else []

    def _other_catalogs(self, answers: Mapping[str, NodeReport]) -> dict[str, int]:
        """The members whose disks hold another catalog than ours does, and which."""
        if (slot := self._disk.slot()) is None or (own := self._disk.catalog(slot)) is None:
            return {}
        return {name: its for name, each in answers.items() if (its := each.catalog_id) and its != own}

    def _is_outnumbered(self, answers: Mapping[str, NodeReport]) -> bool:
        disks = Counter(self._other_catalogs(answers).values())
        return max(disks.values(), default=0) >= majority_of(len(self._members))

    def _rivals(self, answers: Mapping[str, NodeReport]) -> list[str]:
        """The members whose disks hold our catalog, but a history of it that has parted from ours."""
        if (slot := self._disk.slot()) is None:
            return []
        own, catalog = self._disk.position(slot), self._disk.catalog(slot)
        passed_over = self._disk.passed_over(slot)
        same = [each for each in answers.values() if each.catalog_id == catalog]
        suspected = {*passed_over, *(name for each in same for name in each.catalog_passed_over)}
        trusted = {self._name, *(each.name for each in same if each.catalog_disk != "empty")} - suspected
        is_last_resort = self.permission == "resume" and len(trusted) < majority_of(len(self._members))

        def has_parted(other: NodeReport) -> bool:
            """One that was passed over may seem only to lag, and yet have a log that Raft would prefer."""
            its = other.catalog_position
            if own.contradicts(its) or self.log.contradicts(other.catalog_log):
                return True
            if other.name in passed_over and its.lacks_restart_of(own):
                return not (is_last_resort and other.catalog_log.only_lags(self.log))
            if self._name in other.catalog_passed_over and own.lacks_restart_of(its):
                return not (is_last_resort and self.log.only_lags(other.catalog_log))
            return False

        return [each.name for each in same if has_parted(each)]

    def _objection_to_rivals(self, answers: Mapping[str, NodeReport]) -> str | None:
        """Raft would mix two histories. So only that of most disks runs, once the other has stopped."""
        if not (rivals := self._rivals(answers)):
            return None
        with_data = {name for name, each in answers.items() if each.catalog_disk in ("sound", "suspect")}
        allies = with_data.difference(rivals, self._other_catalogs(answers))
        for rival in (answers[name] for name in rivals):
            if self._name in rival.catalog_passed_over:  # A disk that fits both sides is on the operator's.
                its = rival.catalog_position
                allies = {name for name in allies if answers[name].catalog_position.contradicts(its)}
        if 1 + len(allies) < majority_of(len(self._members)):
            return _ITS_OWN_HISTORY
        if names := ", ".join(
            each for each in rivals if answers[each].waiting.get("catalog") != _ITS_OWN_HISTORY
        ):
            return (
                f"{names} to give way, since a restore has parted the histories of their disks: "
                "if this lasts, move aside the `catalog` folder that you do not want"
            )
        return None

    def _lacks_company(self, answers: Mapping[str, NodeReport]) -> bool:
        """Whether a member is silent, and too few of the others could vote. Then no etcd may run and wait.

        What it met might be a machine that is resumed with its memory, whose etcd runs before any check.
        """
        others = [answers[member.name] for member in self._members if member.name in answers]
        able = [each for each in others if each.catalog_disk == "sound" and not _is_behind(each, answers)]
        return len(others) + 1 < len(self._members) and len(able) + 1 < majority_of(len(self._members))

    def _check_age(self, answers: Mapping[str, NodeReport]) -> Age:
        """An old disk loses its seal, so that it stays suspect even if the witness goes away."""
        if (slot := self._disk.slot()) is None:
            return Age.UNKNOWN
        own = self._disk.count(slot).heartbeats
        listeners = self._panel.listeners(self._disk, slot)
        age = age_of_disk(own, listeners, self._remembered(answers, self._disk.catalog(slot)), self._panel)
        if age is Age.OLD and not self._disk.is_condemned():
            log.warning("this catalog disk is older than the one that its witnesses last heard from")
            self._disk.condemn()
        # This process may itself be from a snapshot, which only a listener would know.
        is_trusted = self._disk.is_as_we_left_it(slot) and (not listeners or listeners & answers.keys())
        return Age.CURRENT if age is Age.UNKNOWN and is_trusted else age

    def _remembered(self, answers: Mapping[str, NodeReport], catalog: int | None = None) -> dict[str, int]:
        counts = {name: report.witnessed(self._name, catalog) for name, report in answers.items()}
        return {name: count for name, count in counts.items() if count is not None}

    def _objection_to_founding(self, answers: Mapping[str, NodeReport]) -> str | None:
        """A copy of a spent token may turn up, so we trust one only if no node knows of a catalog."""
        is_used = any(report.heartbeats or report.store_catalog for report in answers.values())
        if is_used or not self._home.founding_token.exists():
            return reports.NO_CATALOG
        stores = self._panel.stores
        silent = [store for store in stores if store not in answers]
        if silent and len(stores) - len(silent) < majority_of(len(stores)):
            return f"{', '.join(silent)} to confirm that this cluster is new"
        return None


def _is_behind(member: NodeReport, answers: Mapping[str, NodeReport]) -> bool:
    """Whether a witness knows that this member's disk is old. The member itself may not know it yet."""
    remembered = max(each.witnessed(member.name, member.catalog_id) or 0 for each in answers.values())
    return member.catalog_count is not None and member.catalog_count < remembered


def found(home: Home) -> None:
    """Start a new catalog, and wait until it has a quorum."""
    members = home.require_cluster().having("catalog")
    answers = reports.ask(home, members)
    for member in members:
        if member.name not in answers:
            raise UnavailableError(f"{member.name} does not answer, and may hold a catalog: start it first")
        if answers[member.name].catalog_disk != "empty":
            raise UsageError(f"{member.name} holds a catalog, so no new one is founded")
    _permit(home, members[:1], "found")


def resume(home: Home) -> None:
    """Give up on the members that do not answer, and wait until the others have a quorum."""
    cluster = home.require_cluster()
    members = cluster.having("catalog")
    answers = reports.ask(home, members)
    with_data = [name for name, report in answers.items() if report.catalog_disk != "empty"]
    if len(with_data) < (needed := majority_of(len(members))):
        raise UsageError(f"a quorum needs {needed} members with data, and {len(with_data)} of those answer")
    _permit(home, [cluster.node(name) for name in answers], "resume")


def _permit(home: Home, chosen: Sequence[Node], permission: str) -> None:
    home.credentials.require_node()
    members = home.require_cluster().having("catalog")
    if not members:
        raise UsageError("this cluster's catalog is in an etcd that graphquilt does not run")
    deadline = time.monotonic() + _PATIENCE_SECONDS
    with reports.client(home, timeout=_PERMISSION_SECONDS) as http:
        while time.monotonic() < deadline:
            for member in chosen:
                try:
                    url = f"{member.url(Port.SUPERVISOR)}{PERMIT_PATH}/{member.name}"
                    http.post(url, content=permission).raise_for_status()
                except httpx.HTTPError as error:
                    raise UnavailableError(f"{member.name} did not take the request: {error}") from error
            time.sleep(1)
            ready = sum("catalog" not in report.waiting for report in reports.ask(home, members).values())
            if ready >= majority_of(len(members)):
                return
    raise UnavailableError("the catalog still has no quorum: `graphquilt cluster status` says why")
