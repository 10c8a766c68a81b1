"""A member's part in `cluster restore`: it halts, gives what its folder holds, and enters the new epoch."""

import logging
import secrets
import shutil
import threading
import time
from typing import Final, Self

from graphquilt.cluster.backup import Backup, Founding
from graphquilt.cluster.membership.member import Member
from graphquilt.crashpoints import crash_point
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node
from graphquilt.settings import Frozen
from graphquilt.storage.catalog.ownership import Epoch
from graphquilt.storage.catalog.versions import FORMAT, UNSTATED, require_format

log = logging.getLogger(__name__)

RESTORE_PATH: Final = "/restore/"
HALT_SECONDS: Final = 15.0
"""If the command dies, the members go on as they were after this long."""
IS_HALTED: Final = "another restore is under way"


class Request(Frozen):
    token: str
    """The same in every step of one restore."""
    epoch: Epoch | None = None
    founding: Founding | None = None

    @classmethod
    def first(cls) -> Self:
        """The token has our format, since an older member would refuse another field."""
        return cls(token=f"{secrets.token_hex(8)}/{FORMAT}")

    @property
    def format(self) -> int:
        return int(self.token.partition("/")[2] or UNSTATED)


class RestoreSteps:
    def __init__(self, home: Home, node: Node, member: Member) -> None:
        self._home = home
        self._node = node
        self._member = member
        self._halting = threading.Lock()
        self._halted_by = ""
        self._halted_until = 0.0
        self._read_by = ("", 0)
        """The restore that last read the folder, and how often the member had started by then."""

    def take(self, step: str, body: bytes) -> bytes:
        request = Request.model_validate_json(body)
        require_format(FORMAT, "this member", ours=request.format)
        match step:
            case "halt":
                self._halt(request.token, HALT_SECONDS)
            case "release":
                self._halt(request.token, 0)
            case "read":
                backup = self._read(request.token)
                return backup.model_dump_json().encode() if backup else b""
            case "enter" if request.epoch:
                self._enter(request.token, request.epoch, request.founding)
            case _:
                raise ValueError(f"{step!r} is no step of a restore")
        return b""

    def _halt(self, token: str, seconds: float) -> None:
        with self._halting:
            if token != self._halted_by and time.monotonic() < self._halted_until:
                raise UnavailableError(IS_HALTED)
            self._halted_by, self._halted_until = token, time.monotonic() + seconds
            self._member.halt(seconds)

    def _read(self, token: str) -> Backup | None:
        disk = self._member.disk
        with self._member.at_rest():
            self._read_by = (token, self._member.starts)
            if not disk.slot():
                return None
            for left_by_a_crash in disk.folder.glob("reading-*"):
                shutil.rmtree(left_by_a_crash)
            try:
                return Backup.of_folder(self._home, self._node, disk.folder, scratch=disk.folder)
            except UnavailableError as error:
                log.warning("this member's folder cannot be read: %s", error)
                return None

    def _enter(self, token: str, epoch: Epoch, founding: Founding | None) -> None:
        with self._member.at_rest():
            if self._read_by != (token, self._member.starts):
                raise UnavailableError("it has started again since its folder was read")
            self._member.disk.enter(str(epoch))
            crash_point("member-entered")
            self._member.founding = founding
