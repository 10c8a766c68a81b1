"""`graphquilt cluster status`: the state of every node, reported promptly however broken the cluster is."""

import threading
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from typing import Final

from graphquilt.cluster import processes, reports
from graphquilt.cluster.local import LOOPBACK
from graphquilt.cluster.membership.witnesses import want_of_a_fourth
from graphquilt.cluster.reports import NodeReport
from graphquilt.driver import election
from graphquilt.errors import LOST_ADVICE, UnavailableError
from graphquilt.home import ClusterDescription, Home, Node, Port, Role
from graphquilt.runs.ledger import AWAITED, COUNTED, RELIEVED, SHORT, Ledger
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import value_of
from graphquilt.storage.catalog.ownership import IDENTITY_KEY, Epoch
from graphquilt.storage.grouping import grouped

_CATALOG_SECONDS: Final = 15.0
"""For a catalog that seems to have a quorum. It takes a dozen reads to tell us all."""
_CUT_OFF_SECONDS: Final = 30.0
"""A link counts as broken after this long. A shorter silence may be a restart or a burst of load."""
RENEWAL_NOTICE: Final = timedelta(days=90)
_NAMES_LISTED: Final = 5


class NodeStatus(NodeReport):
    roles: tuple[Role, ...]
    host: str
    zone: str | None
    leader: bool
    """Whether it is the elected coordinator."""
    up: bool
    paused: bool
    ready: bool
    failing: str | None
    """The latest failure of a worker that the leader has rested, until it succeeds again."""
    metrics_url: str

    def summary(self) -> str:
        notes = [
            self._state(),
            self.version and f"version {self.version}",
            self.code_version and f"code version {self.code_version}",
            self.failing and f"rested because it keeps failing: {self.failing}",
        ]
        return "; ".join(filter(None, notes))

    def _state(self) -> str:
        if not self.up or self.paused:
            return "paused" if self.paused else "down"
        if self.ready:
            return "ready, leader" if self.leader else "ready"
        return "; ".join(f"{role} waits for {what}" for role, what in self.waiting.items()) or "starting"


class ClusterStatus(Frozen):
    nodes: list[NodeStatus]
    warnings: list[str]


@dataclass
class _CatalogView:
    """Whatever the catalog managed to tell us before we stopped waiting."""

    leader: str | None = None
    identity: str | None = None
    """Empty if the catalog has never written to a store."""
    failing: dict[str, str] = field(default_factory=dict)
    relieved: str = ""
    short_of_copies: int = 0
    awaited: int = 0
    """How many blobs have no sound copy, and are not given up."""
    counted: list[str] = field(default_factory=list)
    """The stores' starts since which the leader has counted all copies, and made those that it could."""
    unreadable_runs: list[str] = field(default_factory=list)
    kept_versions: dict[str, str] = field(default_factory=dict)
    """The code version of each queued run that has a saved partition, by its ID."""
    is_whole: bool = False


def cluster_status(home: Home) -> ClusterStatus:
    nodes = home.require_cluster().nodes
    paused = {node.name for node in nodes if processes.is_paused(home, node.name)}
    awake = [node for node in nodes if node.name not in paused]
    heard = reports.ask_addresses(home, awake)
    answers = {name: report for name, report in heard.items() if report.name == name}
    serving = {name for name, report in answers.items() if "catalog" not in report.waiting}
    gateways = [node for node in home.require_cluster().gateways if node.name in serving]
    has_quorum = len(gateways) >= home.require_cluster().quorum
    known = _ask_catalog(home, gateways) if has_quorum else _CatalogView()
    warnings = list(concerns(home, heard, known.identity))
    if has_quorum and not known.is_whole:
        warnings.append("the catalog did not answer in time, so the leader and some warnings may be missing")
    if known.short_of_copies:
        warnings.append(
            f"{known.short_of_copies:,} blob(s) lack a copy that cannot be made, so fewer lost disks would "
            "destroy them: bring stores back or add room, take none out, and see `graphquilt verify`"
        )
    if known.awaited:
        warnings.append(
            f"{known.awaited:,} blob(s) have no sound copy, so runs that need them wait: {LOST_ADVICE}"
        )
    warnings += _doubts_of_copies(home, answers, known)
    if known.unreadable_runs:
        warnings.append(
            f"this version cannot read the record of {_some(known.unreadable_runs)}. A coordinator of this "
            "version keeps such a run, but neither drives nor repairs it: finish the upgrade"
        )
    if known.relieved not in ("", known.leader):
        warnings.append(
            f"{known.relieved} made no progress as the leader, and was relieved within the last hour: "
            "check its log, its memory and its links to the workers and the stores"
        )
    for run_id, version in known.kept_versions.items():
        if others := [name for name, each in answers.items() if each.code_version not in (None, version)]:
            warnings.append(
                f"run {run_id} has saved partitions of code version {version}, and cannot use "
                f"{_some(others)}: keep a coordinator and workers on that version until it ends"
            )

    def status(node: Node) -> NodeStatus:
        report = answers.get(node.name) or NodeReport(
            name=node.name,
            pgid=processes.supervisor_pid(home, node.name),
            data_dir=str(home.data_dir(node.name)),
        )
        is_up = report.pgid is not None
        if not is_up and node.listen == LOOPBACK and processes.is_taken(LOOPBACK, node.port):
            warnings.append(f"{node.name} cannot start, because another program has taken port {node.port}")
        return NodeStatus(
            roles=node.roles,
            host=node.host,
            zone=node.zone,
            leader=is_up and node.name == known.leader,
            up=is_up,
            paused=node.name in paused,
            ready=node.name in answers and not report.waiting,
            failing=known.failing.get(node.name),
            metrics_url=f"{node.url(Port.SUPERVISOR)}/metrics",
            **dict(report),
        )

    statuses = [status(node) for node in nodes]
    return ClusterStatus(nodes=statuses, warnings=warnings)


def _ask_catalog(home: Home, gateways: Sequence[Node]) -> _CatalogView:
    """Read the catalog in a thread that we can abandon, since without a quorum a read takes long to fail."""
    view = _CatalogView()

    def read() -> None:
        with closing(home.clients.catalog(gateways)) as catalog, suppress(UnavailableError):
            leader = election.leader(catalog)
            view.leader = leader.name if leader else None
            view.identity = value_of(catalog, IDENTITY_KEY).decode()
            ledger = Ledger(catalog)
            view.failing = ledger.failing_workers()
            view.relieved = value_of(catalog, RELIEVED).decode()
            counted = value_of(catalog, COUNTED).decode().split()
            view.short_of_copies = int(value_of(catalog, SHORT, b"0"))
            view.counted = counted
            view.awaited = int(value_of(catalog, AWAITED, b"0"))
            _, unreadable = ledger.records()
            view.unreadable_runs = list(unreadable)
            view.kept_versions = {
                run.id: run.code_version for run in ledger.queue() if ledger.keeps_its_version(run)
            }
            view.is_whole = True

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    reader.join(_CATALOG_SECONDS)
    return replace(view)


def _doubts_of_copies(home: Home, answers: Mapping[str, NodeReport], known: _CatalogView) -> Iterator[str]:
    """A store is ready at once, even on an empty disk. It is in doubt until its copies have been counted."""
    cluster = home.require_cluster()
    if not any(report.store_catalog for report in answers.values()):
        return
    stores = cluster.having("store")
    if len(known.counted) > len(stores) or reports.FORMER_STORES in known.counted:
        yield (
            "copies may still be lacking, since the leader counts those on a store that cluster.toml "
            "does not name: restart the coordinators before any store"
        )
    shared = ", or share a zone" if cluster.zones else ""
    starts = reports.store_starts(answers, stores, cluster.copies)
    if uncounted := [name for name, start in starts.items() if start not in known.counted]:
        yield (
            f"copies may still be lacking on {_some(uncounted)}{shared}, until the leader has counted and "
            "repaired them: replace no other store meanwhile"
        )


def concerns(home: Home, heard: Mapping[str, NodeReport], catalog: str | None) -> Iterator[str]:
    """Warnings about mistakes that leave every node running and looking healthy.

    `heard` has whatever answered at each node's address, even if that was another node. `catalog` is the
    catalog's identity, if it is known.
    """
    answers = {}
    for name, report in heard.items():
        if report.name == name:
            answers[name] = report
        else:
            yield f"{name}'s address leads to {report.name}: check cluster.toml and DNS"

    ours = ("", Epoch.parse(catalog or "").catalog)
    foreign = [name for name, each in answers.items() if Epoch.parse(each.store_catalog).catalog not in ours]
    if foreign and catalog is not None:
        yield (
            f"another catalog owns {_some(foreign)}, so nothing can be written there: "
            "bring that catalog back, or start over with `graphquilt adopt`"
        )

    yield from weaknesses(home.require_cluster())
    yield from _broken_links(answers)
    yield from _catalog_concerns(home, answers)

    stores_by_host = defaultdict(list)
    for store in home.require_cluster().having("store"):
        stores_by_host[store.host.lower()].append(store.name)
    for host, names in stores_by_host.items():
        if len(names) > 1 and not (host == "localhost" or host.startswith("127.")):
            yield f"the stores {_some(names)} share the host {host}, so losing it may lose both copies"

    dates = {"this home": home.credentials.expiry()}
    dates |= {name: each.credentials_expire for name, each in answers.items() if each.credentials_expire}
    if expiring := [name for name, date in dates.items() if date - datetime.now(UTC) < RENEWAL_NOTICE]:
        when = f"last only until {min(dates.values()):%Y-%m-%d}"
        yield f"the credentials of {_some(expiring)} {when}: see `graphquilt cluster renew`"


def _catalog_concerns(home: Home, answers: Mapping[str, NodeReport]) -> Iterator[str]:
    cluster = home.require_cluster()
    if warning := want_of_a_fourth(cluster):
        yield warning
    members = [node.name for node in cluster.having("catalog")]
    voters = {name for report in answers.values() for name in report.catalog_voters}
    # etcd goes on listing a voter that is dead, or whose disk may not run.
    serving = {
        name for name, report in answers.items() if "catalog" not in report.waiting or report.catalog_voters
    }
    if voters and (missing := [name for name in members if name not in voters & serving]):
        yield f"the catalog has no vote from {_some(missing)}: check that it is up, and its firewall"
    for name, report in answers.items():
        if report.catalog_set_aside:
            folders = _some(report.catalog_set_aside)
            yield f"the catalog went on without {name}'s disk: check `graphquilt runs`, then delete {folders}"


def _broken_links(answers: Mapping[str, NodeReport]) -> Iterator[str]:
    """Nodes that run and yet cannot reach each other. A node that is down needs no warning."""

    def cut_off(name: str, role: Role) -> list[str]:
        silences = answers[name].unreachable.get(role, {})
        return [other for other in answers if silences.get(other, 0) >= _CUT_OFF_SECONDS]

    for name in answers:
        for peer in cut_off(name, "catalog"):
            # Both must say so, because one of them may not yet have noticed that the other has returned.
            if name < peer and name in cut_off(peer, "catalog"):
                yield f"{name} and {peer} cannot reach each other: one more fault may stop the catalog"
        if stores := [each for each in cut_off(name, "coordinator") if "store" not in answers[each].waiting]:
            yield f"the coordinator on {name} cannot reach {_some(stores)}: check its DNS and firewall"


def _some(names: list[str]) -> str:
    more = len(names) - _NAMES_LISTED
    return ", ".join(names[:_NAMES_LISTED]) + (f" and {more} more" if more > 0 else "")


def weaknesses(cluster: ClusterDescription) -> Iterator[str]:
    """Why a cluster, as cluster.toml lays it out, would not go on without any one of its zones.

    A cluster that has no zones has none of these.
    """
    if not cluster.zones:
        return
    if unplaced := [node.name for node in cluster.nodes if not node.zone]:
        yield (
            f"{len(unplaced)} node(s), such as {unplaced[0]}, have no zone, "
            "so each is taken to fail alone: give them one in cluster.toml"
        )
    zones = sorted(set(cluster.zones.values()))
    harms = grouped((harm, zone) for zone in zones for harm in _harms_of_losing(cluster, zone))
    for harm, some in harms.items():
        yield f"losing the zone {' or '.join(some)} would {harm}"
    stores = cluster.having("store")
    [(largest, size)] = Counter(node.zone or node.name for node in stores).most_common(1)
    if len(stores) / 2 < size < len(stores):
        yield (
            f"the zone {largest} has {size} of the {len(stores)} stores, so each of the others holds "
            f"{size / (len(stores) - size):.1f} times as much: add stores to the other zones"
        )


def _harms_of_losing(cluster: ClusterDescription, zone: str) -> Iterator[str]:
    left = {node.name for node in cluster.nodes if node.zone != zone}

    def count(role: Role) -> int:
        return sum(node.name in left for node in cluster.having(role))

    if not cluster.etcd and count("catalog") < cluster.quorum:
        yield (
            f"stop the catalog, which needs {cluster.quorum} of its {len(cluster.gateways)} members: "
            "put two in each of three zones, or one in each of four"
        )
    if not count("store"):
        yield "destroy every copy of every run: put stores in three zones"
    elif count("store") < 2:
        yield "leave too few stores for 2 copies, so runs would wait: add stores elsewhere"
    if not count("coordinator"):
        yield "leave no coordinator: add one in another zone"
    if not count("worker"):
        yield "leave no worker: add some in another zone"
