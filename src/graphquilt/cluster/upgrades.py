"""When an upgrade of a cluster has gone so far that older releases may be shut out, which is for good."""

from collections.abc import Mapping

from graphquilt.cluster.reports import NodeReport
from graphquilt.home import ClusterDescription
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.catalog.versions import FORMAT


def needs_no_older_release(
    cluster: ClusterDescription,
    answers: Mapping[str, NodeReport],
    ledger: Ledger,
    code_version: str,
    *,
    workers_have_it: bool,
) -> bool:
    """`workers_have_it` says whether most of those that have joined the leader have its `code_version`."""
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
