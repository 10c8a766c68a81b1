"""Keeps a run's scratch on workers that are not ours, and that join and leave as they please.

The driver makes an `Invitation`, and the engine takes it to every worker, where it starts a `WorkerStore`.
The driver tells its `GuestBlobs` which stores there are, and each task follows the directions in its request.
"""

import fcntl
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Final, NoReturn

import psutil
from pydantic import Field

from graphquilt import children, logs
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.hangs import lock_within
from graphquilt.home import Home
from graphquilt.home.authority import self_signed
from graphquilt.home.config import ScratchSettings
from graphquilt.paths import mark_of, memory_file, private_folder
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import DIRECTIONS, Blobs
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.blobs.notice import Notice
from graphquilt.storage.blobs.split import fill_from
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.guest_blobs import GuestBlobs
from graphquilt.storage.transport.node import serve
from graphquilt.storage.transport.replicated import ReplicatedBlobs

_LONGEST_NAME: Final = 100
_RESTART_SECONDS: Final = 1.0
_CLEARING_SECONDS: Final = 20
_LOOK_SECONDS: Final = 2.0
ABANDONED_SECONDS: Final = 3600.0
"""How long the scratch of a driver that was killed waits on the workers for the command to be repeated."""
STOPPED_LOOKS: Final = 10
"""A store that is paused for so many looks, while its worker is not, is replaced."""


class Invitation(Frozen):
    """It holds a secret, so it must travel only through the engine, and never be stored."""

    home: str
    generation: str
    catalog: str
    """The identity of the home's catalog."""
    scratch: ScratchSettings
    certificate: str
    """The only one that the stores and their clients trust."""
    key: str = Field(repr=False)
    is_reader: bool = False
    """As for a table, which shuts no older release out."""
    spared: tuple[str, ...] = ()
    """The spaces of the unfinished runs that this driver is not going to drive. Their scratch outlasts it."""

    @property
    def name(self) -> str:
        """What all that is ours on the workers is named after. A copy of a home has the same catalog."""
        return f"graphquilt-{self.catalog}-{zlib.crc32(self.home.encode()):08x}"

    def open_home(self) -> Home:
        return Home(self.home, is_guest=True, is_reader=self.is_reader, generation=self.generation)

    def keys(self) -> wire.Keys:
        certificate = self.certificate.encode()
        return wire.Keys(trusted=certificate, certificate=certificate, key=self.key.encode())

    def server_context(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(cadata=self.certificate)
        # The library loads a key only from a file. This file is in memory.
        with os.fdopen(memory_file("key"), "w") as file:
            file.write(self.certificate + self.key)
            file.flush()
            context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
        return context


def invite(home: Home, spared: Sequence[str] = ()) -> Invitation:
    certificate, key = self_signed()
    return Invitation(
        home=home.location,
        generation=home.generation,
        catalog=home.catalog_identity(),
        scratch=home.config.scratch,
        certificate=certificate,
        key=key,
        is_reader=home.storage.is_reader,
        spared=tuple(spared),
    )


class WorkerStore:
    """Serves one worker's scratch from a child process, which is started again if it dies, and ends with us.

    A worker of the same name finds the scratch that an earlier store left in its folder.
    """

    def __init__(self, invitation: Invitation, *, name: str, host: str, default_folder: Path) -> None:
        self.name = _safe(name)
        root = invitation.scratch.folder or default_folder
        try:
            self.folder = private_folder(root.absolute(), f"{invitation.name}-{self.name}")
            with tempfile.TemporaryFile(dir=self.folder, buffering=0) as probe:
                probe.write(b"room")
        except OSError as error:
            raise UsageError(
                f"worker {name} cannot keep scratch in {root}: {error.strerror}. "
                "Give it a disk, and name that as `folder` under [scratch] in graphquilt.toml"
            ) from error
        Notice(self.folder).withdraw()
        self._listener = _listen(name, host, invitation.scratch.port_range)
        address = f"[{host}]" if ":" in host else host
        self.url = f"https://{address}:{self._listener.getsockname()[1]}"
        self._invitation = invitation
        unused = (mark_of(each, may_make=False) for each in self._neighbours() if _is_unused(each))
        self._closing = threading.Event()
        with ExitStack() as opened:
            opened.enter_context(self._listener)
            opened.enter_context(_locked(self.folder, fcntl.LOCK_SH, _CLEARING_SECONDS))
            self.marks = " ".join([mark_of(self.folder), *filter(None, unused)])
            self._child, self._line = self._start()
            self._opened = opened.pop_all()
        self._keeper = threading.Thread(target=self._keep_running, name="store", daemon=True)
        self._keeper.start()

    def close(self, *, remove: bool) -> None:
        self._closing.set()
        self._keeper.join()
        children.kill_group(self._child)
        self._line.close()
        with suppress(OSError):  # The forks of a store that died by itself must not keep the port.
            self._listener.shutdown(socket.SHUT_RDWR)
        self._opened.close()
        if remove:
            _clear(self.folder, self._invitation.spared)
            for folder in self._neighbours():
                _clear_if_unused(folder, self._invitation.spared)
        elif Notice(self.folder).has_handed_over():
            _clear(self.folder, ())

    def _neighbours(self) -> set[Path]:
        """A worker that was killed, or has another name now, left scratch that nobody else would remove."""
        return set(self.folder.parent.glob(f"{self._invitation.name}-*")) - {self.folder}

    def _start(self) -> tuple["subprocess.Popen[bytes]", socket.socket]:
        listener = self._listener.fileno()
        child, line = children.start(
            __name__, self.name, self.folder, listener, pass_fds=[listener], process_group=0
        )
        line.sendall(self._invitation.model_dump_json().encode() + b"\n")
        return child, line

    def _keep_running(self) -> None:
        stopped = 0
        while not self._closing.wait(_RESTART_SECONDS):
            with suppress(psutil.Error, OSError):
                is_stopped = psutil.Process(self._child.pid).status() == psutil.STATUS_STOPPED
                stopped = stopped + 1 if is_stopped else 0
                if stopped >= STOPPED_LOOKS:
                    children.kill_group(self._child)
            if self._child.poll() is not None:
                with suppress(OSError):  # The machine may be short of memory for a moment.
                    self._line.close()
                    self._child, self._line = self._start()


def guest_blobs(
    invitation: Invitation,
    *,
    here: Disk | None,
    catalog_identity: Callable[[], str],
    fence: Mapping[str, int] | None = None,
    multiplexer: socket.socket | None = None,
) -> Blobs:
    """`here` is the disk of this task's worker, or None on the driver, whose commits expect its `fence`."""
    home = invitation.open_home()
    stores = ReplicatedBlobs(
        {},
        invitation.keys(),
        lambda: invitation.catalog,
        here=here,
        uses_relays=True,
        multiplexer=multiplexer,
    )
    return GuestBlobs(
        home=home.storage.blobs(catalog_identity),
        stores=stores,
        here=here,
        catalog=home.catalog,
        fence=fence or {},
        checkpoints=invitation.scratch.checkpoints,
    )


def _clear(folder: Path, spared: tuple[str, ...]) -> None:
    """What is `spared` waits from when it was last written, so that no later command prolongs its stay."""
    with suppress(OSError):
        waiting = [space for space in folder.iterdir() if space.name.startswith(spared)]
        ages = (abs(time.time() - space.stat().st_mtime) for space in waiting)
        if (seconds := ABANDONED_SECONDS - min(ages, default=ABANDONED_SECONDS)) > 0:
            timer = threading.Timer(seconds, _clear_if_unused, [folder, spared])
            timer.daemon = True
            timer.start()
            for space in set(folder.iterdir()).difference(waiting):
                shutil.rmtree(space, ignore_errors=True)
            return
    shutil.rmtree(folder, ignore_errors=True)


def _clear_if_unused(folder: Path, spared: tuple[str, ...]) -> None:
    with suppress(OSError):
        if folder.lstat().st_uid == os.geteuid():
            with _locked(folder, fcntl.LOCK_EX):
                _clear(folder, spared)


def _is_unused(folder: Path) -> bool:
    with suppress(OSError):
        if folder.lstat().st_uid == os.geteuid():
            with _locked(folder, fcntl.LOCK_EX):
                return True
    return False


@contextmanager
def _locked(folder: Path, how: int, seconds: float = 0) -> Iterator[None]:
    with (folder / ".in-use").open("a") as file:
        if not lock_within(file.fileno(), seconds, how):
            raise BlockingIOError(f"another process has locked {folder}")
        yield


def _safe(name: str) -> str:
    """A name that suits a folder and an HTTP header. Different names stay different."""
    safe = re.sub(r"[^A-Za-z0-9._-]+", "-", name)[:_LONGEST_NAME]
    return name if safe == name else f"{safe}-{zlib.crc32(name.encode()):08x}"


def _listen(name: str, host: str, ports: range) -> socket.socket:
    for port in ports:
        try:
            return wire.listen(host, port)
        except OSError as error:
            reason = error.strerror
    raise UsageError(
        f"worker {name} cannot serve its scratch on {host}: {reason}. "
        "See `ports` under [scratch] in graphquilt.toml"
    )


def _await_end_of_worker() -> None:
    os.read(sys.stdin.fileno(), 1)


def _clear_up_after_worker(invitation: Invitation, folder: Path) -> NoReturn:
    """A worker that was killed, or was paused as the run ended, has had no chance to.

    Only a driver that is at work, or that was killed and may be repeated, has directions in the home.
    The scratch then waits, unless it is handed over. Another store that takes the folder answers for it.
    """
    try:
        _await_end_of_worker()
        if not Notice(folder).has_handed_over() and _may_be_wanted(invitation):
            for _ in range(int(ABANDONED_SECONDS / _LOOK_SECONDS)):
                time.sleep(_LOOK_SECONDS)
                if not _is_unused(folder):
                    os._exit(0)
        _clear_if_unused(folder, invitation.spared)
    finally:
        os._exit(0)


def _may_be_wanted(invitation: Invitation) -> bool:
    is_wanted = [True]

    def look() -> None:
        with suppress(GraphquiltError):
            spaces = invitation.open_home().storage.blobs().spaces()
            is_wanted[0] = any(space.startswith(DIRECTIONS) for space in spaces)

    (looking := threading.Thread(target=look, daemon=True)).start()
    looking.join(_CLEARING_SECONDS)
    return is_wanted[0]


def _serve() -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # Slurm and systemd send it to all, and a drain needs us.
    _, name, folder, listener = sys.argv

    invitation = Invitation.model_validate_json(sys.stdin.readline())
    if os.fork() == 0:  # Ray kills the children of an actor that ends, but not theirs.
        os.close(int(listener))
        for stream in sys.stdout, sys.stderr:  # Nobody need wait for their end while we wait.
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
        _clear_up_after_worker(invitation, Path(folder))
    children.end_after(_await_end_of_worker)
    logs.configure(node=name, role="store")
    home = invitation.open_home().storage.blobs(lambda: invitation.catalog)
    serve(
        name,
        Path(folder),
        socket.socket(fileno=int(listener)),
        invitation.server_context(),
        fill=fill_from(home, Disk(Path(folder), is_private=True)),
    )


if __name__ == "__main__":
    _serve()
