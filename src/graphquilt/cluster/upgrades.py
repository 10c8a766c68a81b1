"""The nodes' part in an upgrade. `graphquilt.upgrade` has the catalog's."""

from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress

from graphquilt.cluster import local, processes, reports, restore
from graphquilt.cluster.reports import NodeReport
from graphquilt.errors import UsageError
from graphquilt.home import ClusterDescription, Home
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.catalog.versions import FORMAT, UNSTATED
from graphquilt.upgrade import UpgradeNeededError, clusters


def upgrade(home: Home) -> bool:
    """Returns whether there was anything to do."""
    home.credentials.require_node()
    cluster = home.require_cluster()
    if old := [
        name for name, report in reports.ask(home, cluster.nodes).items() if report.format == UNSTATED
    ]:
        raise UsageError(f"stop every node of 0.4 or earlier first, such as {old[0]}")
    with _members_running(home), closing(home.clients.catalog()) as catalog:
        if restore.is_needed(home, reports.ask(home, cluster.having("catalog"))):
            restore.restore(home)
        return clusters.upgrade(catalog)


@contextmanager
def _members_running(home: Home) -> Iterator[None]:
    """A cluster on this machine is started for the purpose, and then left as it was."""
    cluster = home.require_cluster()
    if cluster.etcd or any(node.listen != local.LOOPBACK for node in cluster.nodes):
        yield
        return
    down = [node.name for node in cluster.nodes if not processes.supervisor_pid(home, node.name)]
    try:
        with suppress(UpgradeNeededError):
            local.up(home)
        yield
    finally:
        local.kill_groups({pid for name in down if (pid := processes.supervisor_pid(home, name))})


def needs_no_older_release(
    cluster: ClusterDescription,
    answers: Mapping[str, NodeReport],
    ledger: Ledger,
    code_version: str,
    *,
    workers_have_it: bool,
) -> bool:
    """Whether the last release may be shut out, which is for good.

    `workers_have_it` says whether most of those that have joined the leader have its `code_version`.
    """
    older = {name for name, report in answers.items() if report.format < FORMAT}
    if any(node.name in older for node in cluster.gateways) or (older and not workers_have_it):
        return False
    runs = ledger.runs()
    if any(run.code_version == code_version and run.has_vectors for run in runs):
        return True  # An older release might delete them.
    if any(
        run.code_version != code_version and run.is_resumable and ledger.keeps_its_version(run)
        for run in runs
    ):
        return False
    workers = {node.name for node in cluster.having("worker")}
    return 2 * len(workers & (answers.keys() - older)) >= len(workers)  # A silent one may be old.
