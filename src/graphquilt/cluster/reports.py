"""What a supervisor reports about its node, and how to ask for it."""

import time
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Final, Literal, NamedTuple

import httpx
from pydantic import Field, ValidationError

from graphquilt.home import Home, Node, Port, Role
from graphquilt.settings import Frozen

REPORT_PATH: Final = "/report"
NO_CATALOG: Final = (
    "its data: every member's disk is empty. Mount their volumes, "
    "or start a new catalog with `graphquilt cluster found`"
)
"""What a catalog member says that it waits for when only an operator can help."""
FORMER_STORES: Final = "former"
"""Stands among the starts that a leader has counted, if it uses stores that have been taken out."""
NO_LEADER: Final = "a coordinator to join"
"""What a worker waits for until it can take a leader's calls."""
_TIMEOUT_SECONDS: Final = 1.5

DiskState = Literal["empty", "sound", "suspect"]


class Position(NamedTuple):
    """A revision of the catalog, and the revision and the name of its last restart up to that."""

    revision: int = 0
    restarted_at: int = 0
    restart: str = ""
    earlier: tuple[tuple[int, str], ...] = ()
    """The restarts before that, the newest first. If none is left out, they end in (0, "")."""

    @property
    def restarts(self) -> tuple[tuple[int, str], ...]:
        return ((self.restarted_at, self.restart), *self.earlier)

    def contradicts(self, other: "Position") -> bool:
        """Whether they cannot be of one history. There, they would agree as far as both have got."""
        revision = min(self.revision, other.revision)
        names = {self._restart_by(revision), other._restart_by(revision)}
        return len(names - {None}) > 1

    def lacks_restart_of(self, other: "Position") -> bool:
        return self._restart_by(other.restarted_at) not in (None, other.restart)

    def _restart_by(self, revision: int) -> str | None:
        return next((name for made_at, name in self.restarts if made_at <= revision), None)


class Entry(NamedTuple):
    place: int
    """Its index in the log."""
    term: int
    checksum: int | None


class Log(NamedTuple):
    """The first two entries of each term in a Raft log, and how far that is committed, and goes."""

    entries: tuple[Entry, ...] = ()
    committed: int = 0
    last: int = 0
    removed: frozenset[int] = frozenset()
    """The identities that it knows to have been removed, as one is whenever its member rejoins."""
    identity: int | None = None
    """etcd's ID for the member whose log it is."""

    @property
    def term(self) -> int:
        return self.entries[-1].term if self.entries else 0

    def contradicts(self, other: "Log") -> bool:
        """Whether they cannot be of one history. There, Raft replaces only what is not committed."""
        return self._would_lose_to(other) or other._would_lose_to(self)

    def only_lags(self, other: "Log") -> bool:
        """Whether Raft would safely make it like the other. If they do not overlap, it gets a whole copy."""
        if (
            not self.entries
            or (self.term, self.last) > (other.term, other.last)
            or self.committed > other.last
        ):
            return False
        places = (entry.place for entry in self.entries + other.entries if entry.place <= self.last)
        taken_for_equal = [place for place in places if self.term_at(place) == other.term_at(place)]
        return not self._differs(other, max([self.committed, *taken_for_equal]))

    def is_superseded_by(self, other: "Log") -> bool:
        """Whether the other has all that it has, and would tell its etcd to stop."""
        return self.identity in other.removed and self.only_lags(other)

    def term_at(self, place: int) -> int | None:
        return next((entry.term for entry in reversed(self.entries) if entry.place <= place), None)

    def _would_lose_to(self, other: "Log") -> bool:
        """Raft takes the uncommitted end of the other log too, unless that is of an earlier term."""
        kept = other.last if other.term >= self.term else other.committed
        return self._differs(other, min(self.committed, kept))

    def _differs(self, other: "Log", up_to: int) -> bool:
        own = {entry.place: entry.checksum for entry in self.entries}
        its = {entry.place: entry.checksum for entry in other.entries}
        return any(
            len({self.term_at(place), other.term_at(place)} - {None}) > 1
            or len({own.get(place), its.get(place)} - {None}) > 1
            for place in {*own, *its}
            if place <= up_to
        )


class RoleState:
    """What one role says about itself. Threads may share it."""

    def __init__(self) -> None:
        self.waiting_for: str | None = "its process to answer"
        """None once the role is ready."""
        self.code_version: str | None = None
        self.is_cut_off = False
        """Whether it cannot reach most of the stores, or enough of them to write a blob."""
        self._unreachable_since: dict[str, float] = {}

    def note_unreachable(self, names: Iterable[str]) -> None:
        """Record that these nodes, and no others, are out of its reach now."""
        now = time.monotonic()
        self._unreachable_since = {name: self._unreachable_since.get(name, now) for name in names}

    def seconds_unreachable(self) -> dict[str, float]:
        return {name: time.monotonic() - since for name, since in self._unreachable_since.items()}


class NodeReport(Frozen):
    """During an upgrade a report may come from an older version, so new fields must have defaults."""

    name: str
    pgid: int | None
    data_dir: str
    version: str | None = None
    """The release of graphquilt that it runs."""
    code_version: str | None = None
    """The version of its pipeline, if it is a worker or a coordinator."""
    waiting: dict[Role, str] = Field(default_factory=dict)
    """What each role that is not ready is waiting for."""
    catalog_disk: DiskState | None = None
    catalog_disk_is_old: bool = False
    """Whether a suspect disk is known to be an old copy, or to be damaged."""
    catalog_count: int | None = None
    """The count of heartbeats on its disk."""
    catalog_id: int | None = None
    """etcd's ID for the catalog on its disk."""
    catalog_position: Position = Position()
    """How far its disk is known to have followed that catalog."""
    catalog_log: Log = Log()
    """That on its disk, if it has looked for want of a quorum."""
    catalog_passed_over: list[str] = Field(default_factory=list)
    """The members that its catalog went on without, from an old copy, and that were not back by then."""
    catalog_peer_url: str | None = None
    """That of the identity whose data is on its disk."""
    catalog_voters: list[str] = Field(default_factory=list)
    """The members that vote, if its own has a quorum."""
    catalog_set_aside: list[str] = Field(default_factory=list)
    """The folders that may hold what the catalog has lost."""
    heartbeats: dict[str, int] = Field(default_factory=dict)
    """The highest count that this node has witnessed from each catalog member."""
    heartbeats_by_catalog: dict[int, dict[str, int]] = Field(default_factory=dict)
    """The same for each catalog, since another cluster may have this witness and the same names."""
    store_catalog: str = ""
    """The identity of the catalog that its store belongs to, once it has been written to."""
    store_start: str | None = None
    """It differs after each start of its store and each change of its disk, which may have cost it copies."""
    credentials_expire: datetime | None = None
    unreachable: dict[Role, dict[str, float]] = Field(default_factory=dict)
    """For how many seconds its catalog member has not reached each peer, and its coordinator each store."""
    loss: float = 0
    """The share of its TCP segments that were lately sent again."""

    def witnessed(self, member: str, catalog: int | None) -> int | None:
        """The highest count that this member may have sent as a member of this catalog."""
        own = self.heartbeats_by_catalog.get(catalog, {}) if catalog else {}
        return own.get(member, self.heartbeats.get(member))


def ask(home: Home, nodes: Sequence[Node]) -> dict[str, NodeReport]:
    """The reports of the nodes that answer promptly, by name. An answer from the wrong node is ignored."""
    return {name: report for name, report in ask_addresses(home, nodes).items() if report.name == name}


def ask_addresses(home: Home, nodes: Sequence[Node]) -> dict[str, NodeReport]:
    """The report of whichever node answers at each node's address."""
    tls = home.credentials.client_context()

    def ask_one(node: Node) -> NodeReport | None:
        url = node.url(Port.SUPERVISOR) + REPORT_PATH
        try:
            answer = httpx.get(url, verify=tls, timeout=_TIMEOUT_SECONDS, trust_env=False)
            return NodeReport.model_validate_json(answer.content)
        except (httpx.HTTPError, httpx.InvalidURL, UnicodeError, ValidationError):
            return None

    with ThreadPoolExecutor(max_workers=128) as pool:
        reports = pool.map(ask_one, nodes)
    return {node.name: report for node, report in zip(nodes, reports, strict=True) if report}


def superseded(answers: Mapping[str, NodeReport]) -> dict[str, list[str]]:
    """The members whose disks cannot vote beside some later ones, and whose those are."""
    later = {
        name: [
            other.name
            for other in answers.values()
            if other.catalog_id == each.catalog_id and each.catalog_log.is_superseded_by(other.catalog_log)
        ]
        for name, each in answers.items()
    }
    return {name: others for name, others in later.items() if others}


def store_starts(answers: Mapping[str, NodeReport], stores: Iterable[Node]) -> dict[str, str]:
    """The latest start of each of these stores that is ready."""
    ready = [each for store in stores if (each := answers.get(store.name)) and "store" not in each.waiting]
    return {each.name: each.store_start for each in ready if each.store_start}


def client(home: Home, timeout: float) -> httpx.Client:
    """For requests to the cluster's own machines, which never go through a proxy."""
    return httpx.Client(verify=home.credentials.client_context(), timeout=timeout, trust_env=False)
