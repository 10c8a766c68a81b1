"""Begins a new epoch of the catalog, which is the only way on when too few members' disks may run.

Most members are halted, and their folders are read. Each of them then enters the new epoch, which leaves the
old one without a quorum for good. Only then does one found a new etcd cluster, which the others join. Nothing
is deleted on the way, so a restore that is interrupted can simply be repeated.
"""

import threading
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Final

import httpx

from graphquilt.cluster import reports
from graphquilt.cluster.backup import Backup, Founding, our_members
from graphquilt.cluster.losses import best_of, possible_loss, was_restored_from
from graphquilt.cluster.reports import NodeReport
from graphquilt.cluster.restore_steps import HALT_SECONDS, IS_HALTED, RESTORE_PATH, Request
from graphquilt.errors import RefusedError, UnavailableError, UsageError
from graphquilt.home import Home, Node, Port
from graphquilt.storage.catalog.ownership import Epoch

_STEP_SECONDS: Final = 600
_HALTING_SECONDS: Final = 5
_FORMING_SECONDS: Final = 600
_SILENT_SECONDS: Final = 15


def restore(home: Home, source: Path | None = None, *, accept_loss: bool = False, only_in: str = "") -> Epoch:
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
        if best:
            chosen = chosen.with_holds_of(best.with_readers_of(folders.values()))
        if accept_loss:
            chosen = chosen.with_writers_in_doubt()
        steps.enter(epoch, chosen.with_exports_left_to_clients() if is_a_copy else chosen)
    _await_forming(home, present, epoch)
    _fence(home, epoch)
    return epoch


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
