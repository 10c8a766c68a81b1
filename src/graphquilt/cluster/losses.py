"""Which copy of the catalog a restore goes on from, and whether that may drop a confirmed commit."""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import Final

from graphquilt.cluster.backup import Backup
from graphquilt.cluster.marks import Mark, highest_head
from graphquilt.cluster.membership.panel import Panel
from graphquilt.cluster.reports import NodeReport
from graphquilt.home import ClusterDescription
from graphquilt.storage.catalog.etcd import FORMING
from graphquilt.storage.catalog.ownership import Epoch

_TOLD_TO_USERS: Final = ("runs/", "receipts/", "graphs/", "current")


def best_of(folders: Collection[Backup], answers: Mapping[str, NodeReport]) -> Backup | None:
    """The latest of the catalog that most folders hold. Of equally late ones, that which most have alike."""
    holders = Counter(backup.epoch.catalog for backup in folders)
    alike = Counter(backup.unleased() for backup in folders)

    def rank(backup: Backup) -> tuple[object, ...]:
        has_all = backup.head.includes(highest_head(_marks_of(backup.epoch, answers)))
        return (
            holders[backup.epoch.catalog],
            backup.epoch,
            has_all,
            _progress(backup),
            alike[backup.unleased()],
            backup.revision,  # Holds do not advance the head.
        )

    return max(folders, key=rank, default=None)


def was_restored_from(folder: Backup, source: Backup) -> bool:
    """With no commit since, as when a restore is repeated."""
    return folder.epoch.follows(source.epoch) and _are_alike(folder, source)


def possible_loss(
    chosen: Backup,
    folders: Mapping[str, Backup],
    answers: Mapping[str, NodeReport],
    cluster: ClusterDescription,
) -> str | None:
    """Why `chosen` may lack a confirmed commit, unless it is shown to have them all."""
    for name, backup in folders.items():
        if backup.epoch.catalog != chosen.epoch.catalog and backup.values(*_TOLD_TO_USERS):
            return f"{name}'s disk has the runs of another catalog"
        if backup.epoch.follows(chosen.epoch):
            return f"{name}'s disk is of a later epoch"
    for name, report in answers.items():
        # A copy of the cluster may have left marks too, from other addresses.
        marks = [mark for mark in report.marks if mark.address == cluster.member_addresses.get(mark.member)]
        used = (report.store_catalog, *(mark.epoch for mark in marks))
        if any(Epoch.parse(epoch).follows(chosen.epoch) for epoch in used):
            return f"{name} knows of a later epoch"
    if not chosen.head.includes(marked := highest_head(_marks_of(chosen.epoch, answers))):
        return f"commit {marked.number} may have been confirmed, and the catalog would lack it"
    ours = {name: backup for name, backup in folders.items() if backup.epoch == chosen.epoch}
    agreeing = sum(_are_alike(backup, chosen) for backup in ours.values())
    for name, backup in ours.items():
        # Between two heads of one number, the marks have decided.
        is_a_rival = backup.head == chosen.head or backup.head.number > chosen.head.number
        differs = is_a_rival and _progress(backup) >= _progress(chosen) and not _are_alike(backup, chosen)
        if differs and 2 * agreeing <= len(ours):
            return f"{name}'s disk has other commits, or one of the two is damaged"
    if chosen.get(FORMING) and agreeing:
        return None
    return _too_few(chosen.epoch, ours, answers, cluster)


def _too_few(
    epoch: Epoch,
    folders: Mapping[str, Backup],
    answers: Mapping[str, NodeReport],
    cluster: ClusterDescription,
) -> str | None:
    """Some member that answers must have shown each commit, and we must know if its disk has lost one."""
    members = cluster.member_addresses.keys()

    def is_vouched_for(member: str) -> bool:
        panel = Panel.of(cluster, cluster.node(member))
        knowing = {name for name, report in answers.items() if report.has_heard(member, str(epoch))}
        return panel.can_vouch(knowing)

    if sum(map(is_vouched_for, folders)) > len(members) - cluster.quorum:
        return None
    # Version 0.4 left no marks. Its commits are on most members, and we allow for one to have gone back.
    if len(folders) > len(members) - len(members) // 2:
        return None
    return f"the latest commits may be known only to {', '.join(sorted(members - folders.keys()))}"


def _marks_of(epoch: Epoch, answers: Mapping[str, NodeReport]) -> list[Mark]:
    return [mark for report in answers.values() for mark in report.marks if mark.epoch == str(epoch)]


def _progress(backup: Backup) -> tuple[int, int]:
    """A catalog of version 0.4 has no head."""
    return backup.head.number, 0 if backup.head.number else backup.revision


def _are_alike(one: Backup, other: Backup) -> bool:
    return one.head == other.head and one.values(*_TOLD_TO_USERS) == other.values(*_TOLD_TO_USERS)
