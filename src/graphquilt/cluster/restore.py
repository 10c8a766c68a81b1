"""Begins a new epoch of the catalog, which is the only way on when too few members' disks may run.

Most members are halted, and their folders are read. Each of them then enters the new epoch, which leaves the
old one without a quorum for good. Only then does one found a new etcd cluster, which the others join. Nothing
is deleted on the way, so a restore that is interrupted can simply be repeated.

It chooses the copy of the catalog to go on from, and says whether that may drop a confirmed commit.
"""

import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Final

import httpx

from graphquilt.cluster import reports
from graphquilt.cluster.backup import Backup, Founding, our_members
from graphquilt.cluster.marks import Mark, highest_head
from graphquilt.cluster.membership.witnesses import Panel
from graphquilt.cluster.reports import NodeReport
from graphquilt.cluster.restore_steps import HALT_SECONDS, IS_HALTED, RESTORE_PATH, Request
from graphquilt.errors import RefusedError, UnavailableError, UsageError
from graphquilt.home import ClusterDescription, Home, Node, Port
from graphquilt.storage.catalog.etcd import FORMING
from graphquilt.storage.catalog.holds import FREED, space_key
from graphquilt.storage.catalog.ownership import Epoch, WrongOwnerError

_STEP_SECONDS: Final = 600
_HALTING_SECONDS: Final = 5
_FORMING_SECONDS: Final = 600
_SILENT_SECONDS: Final = 15
_TOLD_TO_USERS: Final = ("runs/", "receipts/", "graphs/", "current")


def restore(
    home: Home,
    source: Path | None = None,
    *,
    accept_loss: bool = False,
    only_in: str = "",
    say: Callable[[str], object] = lambda _: None,
) -> Epoch:
    """Go on from a backup or a member's folder, or else from the best of the members' own folders.

    With `only_in` it gives way to any other restore, and fails unless all members are still in that epoch.
    """
    members = our_members(home)
    given = source and (
        Backup.of_folder(home, members[0], source) if source.is_dir() else Backup.of_file(source)
    )
    answers = reports.ask(home, home.require_cluster().nodes)
    present = _taking_part(home, answers, needed=home.require_cluster().quorum)
    disks = {answers[member.name].catalog_disk for member in present}
    with _halted(home, present, gives_way=bool(only_in)) as steps:
        folders = steps.read()
        answers |= reports.ask(home, home.require_cluster().nodes)  # No more marks are made now.
        if only_in and [answers[each.name].catalog_epoch for each in present] != [only_in] * len(members):
            raise RefusedError("nothing was restored, since a member is silent or has entered another epoch")
        best = best_of(folders.values(), answers)
        if given and best and not accept_loss and was_restored_from(best, given):
            given = None
        if not (chosen := given or best):
            raise UsageError("no member that answers has a catalog that can be read: name a backup")
        if not accept_loss and (doubt := possible_loss(chosen, folders, answers, home.require_cluster())):
            raise RefusedError(f"nothing was restored, since {doubt}. To go on anyway, give --accept-loss")
        epoch = _next_epoch(
            answers, [each.epoch for each in (chosen, *folders.values())], chosen.epoch.catalog
        )
        is_a_copy = may_be_a_copy(disks, best, chosen)
        if source:
            chosen = chosen.in_our_format()
        chosen = chosen.with_holds_of(best.with_readers_of(folders.values()) if best else Backup())
        if accept_loss:
            chosen = _with_later_erasures(home, chosen.with_writers_in_doubt(), answers)
        if is_a_copy:
            chosen = chosen.with_exports_left_to_clients()
        steps.enter(epoch, chosen.with_owner_of(best if "sound" in disks else None))
    _await_forming(home, present, epoch)
    _fence(home, epoch)
    if source and best:
        with suppress(UnavailableError):  # A rollback to such a run is refused in any case.
            _retire_deleted_runs(home, best, say)
    return epoch


def _with_later_erasures(home: Home, chosen: Backup, answers: Mapping[str, NodeReport]) -> Backup:
    """No reader may ever see the catalog without them. The stores take writes only in their own epoch."""
    stamps = (report.store_catalog for report in answers.values() if report.store_catalog)
    ours = Counter(stamp for stamp in stamps if Epoch.parse(stamp).catalog == chosen.epoch.catalog)
    # The command asks again once the catalog runs, and tells of any doubt that is left then.
    with suppress(UnavailableError, WrongOwnerError):
        for identity, _ in ours.most_common(1):
            with closing(home.blobs(catalog_identity=partial(str, identity))) as blobs:
                return chosen.with_erasures_on(blobs)
    return chosen


def is_needed(home: Home, answers: Mapping[str, NodeReport]) -> bool:
    """Whether no member's disk may run, as when the home was copied, or is of 0.4.0 or earlier."""
    disks = {
        getattr(answers.get(name), "catalog_disk", None) for name in home.require_cluster().member_addresses
    }
    return bool(disks - {"empty"}) and disks.isdisjoint([None, "sound"])


def may_be_a_copy(disks: Collection[str | None], best: Backup | None, chosen: Backup) -> bool:
    """A move looks just like a rehearsal, whose original goes on, and may since have cancelled a run.

    So some disk must show that the chosen catalog has always run here. An interrupted restore leaves none.
    """
    if best is None or all(disk in ("moved", "empty", "outdated") for disk in disks):
        return True
    is_anothers = best.epoch.catalog != chosen.epoch.catalog
    return is_anothers or best.was_restored_elsewhere or chosen.was_restored_elsewhere


def found(home: Home) -> Epoch:
    """Start a new catalog, with no runs. Any member that does not answer might hold the right one."""
    answers = reports.ask(home, home.require_cluster().nodes)
    members = _taking_part(home, answers, needed=len(our_members(home)))
    for member in members:
        if answers[member.name].catalog_disk != "empty":
            raise UsageError(f"{member.name} holds a catalog, so no new one is founded")
    with _halted(home, members) as steps:
        steps.read()
        steps.enter(epoch := _next_epoch(answers, [], catalog=""), Backup())
    _await_forming(home, members, epoch)
    return epoch


def _taking_part(home: Home, answers: Mapping[str, NodeReport], *, needed: int) -> list[Node]:
    """A member whose own cluster.toml has other members may belong to the original of which we are a copy."""
    cluster = home.require_cluster()
    absent = {}
    for name in cluster.member_addresses:
        if name not in answers:
            absent[name] = f"{name} does not answer"
        elif answers[name].catalog_addresses != cluster.member_addresses:
            absent[name] = f"{name} has other members in its cluster.toml, or runs an earlier version"
    present = [member for member in cluster.having("catalog") if member.name not in absent]
    if len(present) < needed:
        raise UnavailableError(
            f"this takes {needed} members, even if empty, but {'; '.join(absent.values())}"
        )
    return present


def _next_epoch(answers: Mapping[str, NodeReport], others: Sequence[Epoch], catalog: str) -> Epoch:
    known = [*others, *(epoch for report in answers.values() for epoch in report.epochs())]
    known += (Epoch.parse(mark.epoch) for report in answers.values() for mark in report.marks)
    return Epoch.draw(1 + max((epoch.number for epoch in known), default=0), catalog)


def _await_forming(home: Home, members: Sequence[Node], epoch: Epoch) -> None:
    began = heard_at = time.monotonic()
    while (now := time.monotonic()) - began < _FORMING_SECONDS and now - heard_at < _SILENT_SECONDS:
        answers = reports.ask(home, members).values()
        if len(answers) == len(members):
            heard_at = time.monotonic()
        ready = [
            each for each in answers if each.catalog_epoch == str(epoch) and "catalog" not in each.waiting
        ]
        if len(ready) == len(members):
            return
        time.sleep(0.2)
    raise UnavailableError("the new epoch has not formed: see `graphquilt cluster status`, or repeat this")


def _fence(home: Home, epoch: Epoch) -> None:
    """A store that misses this asks for the epoch before it next deletes a precious blob."""
    from graphquilt.storage.transport.replicated import ReplicatedBlobs

    with closing(home.blobs(catalog_identity=lambda: str(epoch))) as blobs:
        if isinstance(blobs, ReplicatedBlobs):
            blobs.announce_epoch()


def _retire_deleted_runs(home: Home, replaced: Backup, say: Callable[[str], object]) -> None:
    """Those that retention has deleted since the backup, unless the stores have gone back too."""
    from graphquilt.runs.ledger import CURRENT, Ledger  # A supervisor must stay light.

    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        ledger = Ledger(catalog)
        current, pointer = ledger.pointer()
        for stored in ledger.all_stored():
            run = stored.record
            is_freed = not run.retired and replaced.get(space_key(run.space)) == FREED
            if not (is_freed and run.manifest and blobs.gone([run.manifest], overdue=False)):
                continue
            if current and current.record.id == run.id:
                say(f"warning: run {run.id} is current, but retention has deleted it: make a night")
            elif ledger.change(stored, expect={CURRENT: pointer}, retired=True):
                say(f"Run {run.id} is dropped: retention has deleted it since the backup.")


class _Steps:
    """Has these members take the steps of one restore."""

    def __init__(self, members: Sequence[Node], http: httpx.Client) -> None:
        self._members = members
        self._http = http
        self._request = Request.first()

    def read(self) -> dict[str, Backup]:
        """What each member's folder holds, unless it is empty or unreadable."""
        with ThreadPoolExecutor(len(self._members)) as pool:
            replies = {member.name: pool.submit(self._take, member, "read") for member in self._members}
        return {
            name: Backup.model_validate_json(text)
            for name, each in replies.items()
            if (text := each.result())
        }

    def enter(self, epoch: Epoch, backup: Backup) -> None:
        founder, *others = self._members
        for member in others:
            self._take(member, "enter", epoch=epoch)
        founding = Founding(epoch=epoch, members=[member.name for member in self._members], backup=backup)
        self._take(founder, "enter", epoch=epoch, founding=founding)

    def halt(self) -> None:
        for member in self._members:
            self._take(member, "halt", _HALTING_SECONDS)

    def outwait_a_dead_restore(self) -> None:
        """Its halt runs out, whereas a live one renews it. Any failure shows again in the next `halt`."""
        try:
            self.halt()
        except UnavailableError as error:
            if IS_HALTED in str(error):
                time.sleep(HALT_SECONDS)

    def release(self) -> None:
        for member in self._members:
            with suppress(UnavailableError):
                self._take(member, "release", _HALTING_SECONDS)

    def _take(self, member: Node, step: str, seconds: float = _STEP_SECONDS, **fields: object) -> bytes:
        url = f"{member.url(Port.SUPERVISOR)}{RESTORE_PATH}{step}/{member.name}"
        body = self._request.model_copy(update=fields).model_dump_json()
        try:
            response = self._http.post(url, content=body, timeout=seconds)
        except httpx.HTTPError as error:
            raise UnavailableError(f"{member.name} did not answer, so repeat this: {error!r}") from error
        if not response.is_success:
            raise UnavailableError(f"{member.name} declined, so repeat this: {response.text}")
        return response.content


@contextmanager
def _halted(home: Home, members: Sequence[Node], *, gives_way: bool = False) -> Iterator[_Steps]:
    is_over = threading.Event()
    with reports.client(home, _STEP_SECONDS) as http, ThreadPoolExecutor(1) as pool:
        steps = _Steps(members, http)

        def keep_halted() -> None:
            while not is_over.wait(HALT_SECONDS / 5):
                with suppress(UnavailableError):
                    steps.halt()

        if not gives_way:
            steps.outwait_a_dead_restore()
        keeping = pool.submit(keep_halted)
        try:
            steps.halt()
            yield steps
        finally:
            is_over.set()
            keeping.result()
            steps.release()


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
