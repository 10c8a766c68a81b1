"""The long-lived processes in which a machine's tasks run.

A task that holds the GIL, leaks memory or is killed for using too much then harms only its own process, and
never the engine's worker. The processes are forked from a *fork server* that has loaded the pipeline, so
starting one takes only milliseconds.
"""

import os
import signal
import socket
import statistics
import subprocess
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Final, Literal, NamedTuple, TypeAlias

import psutil

from graphquilt import children
from graphquilt.engines import LEAVING, STARTING, Machine, Report
from graphquilt.errors import GraphquiltError, describe
from graphquilt.hangs import HangDetector, HungError
from graphquilt.home import Home
from graphquilt.home.config import ScratchSettings
from graphquilt.home.guest import Invitation, WorkerStore
from graphquilt.settings import Frozen
from graphquilt.storage.blobs.notice import Notice

WORKPLACE_VARIABLE: Final = "GRAPHQUILT_WORKPLACE"
"""How a fork server learns its `Workplace`. That may hold keys, which anyone could read on a command line."""
ZONE_VARIABLE: Final = "GRAPHQUILT_ZONE"
HOME_VARIABLE: Final = "GRAPHQUILT_HOME"
_POLL_SECONDS: Final = 0.2
_CLOSE_SECONDS: Final = 10.0
WARM_AGAIN_SECONDS: Final = 5.0
SET_UP_AGAIN_SECONDS: Final = 2.0
_TIMER_SECONDS: Final = 0.2
_LAGS_KEPT: Final = 9


class LagMeter:
    """By how much a machine's timers are late, as they are on one that is throttled or swaps."""

    def __init__(self, stopped: threading.Event) -> None:
        self._lags = deque([0.0] * _LAGS_KEPT, _LAGS_KEPT)
        threading.Thread(target=self._measure, args=[stopped], daemon=True).start()

    @property
    def seconds(self) -> float:
        return round(statistics.median(self._lags.copy()), 2)

    def _measure(self, stopped: threading.Event) -> None:
        due = time.monotonic() + _TIMER_SECONDS
        while not stopped.wait(_TIMER_SECONDS):
            now = time.monotonic()
            self._lags.append(now - due)
            due = now + _TIMER_SECONDS


class Workplace(Frozen):
    """Where the tasks of one machine find their blobs."""

    name: str
    home: str
    generation: str = ""
    """That of the home, if there is no invitation to say so."""
    invitation: Invitation | None = None
    """On someone else's worker, this gives the way to the other workers' stores."""
    store_folder: Path | None = None
    scratch: ScratchSettings | None = None
    """The home's, if the driver has read them. A new process then need not ask a home that may be down."""


class TaskProcessError(GraphquiltError):
    """A task's process died, hung, was cancelled or could not be started."""


class _TaskProcess(NamedTuple):
    pid: int
    line: Connection
    kill: Callable[[], None]
    """It is not our child, so once it has died its ID may be another's. This raises in that case."""


class ForkServer:
    """Starts at once, and again if it has died. Safe to share between threads."""

    def __init__(self, workplace: Workplace) -> None:
        self.workplace = workplace
        self._lock = threading.Lock()
        self._is_closed = False
        self._start()

    def ask(self, cancelled: threading.Event, *, dead: int = 0) -> tuple[str, Connection]:
        """Ask for a new process, or for a dead one's exit code. The answer comes on a line of its own."""
        ours, theirs = Pipe()
        with self._lock:
            if self.process.poll() is not None and not self._is_closed:
                self._socket.close()
                self._start()
            with theirs, suppress(OSError):
                socket.send_fds(self._socket, [b"%d" % dead], [theirs.fileno()])
            try:
                with self._hangs.guarding(ours, partial(_require_wanted, cancelled)):
                    return ours.recv_bytes().decode(), ours
            except HungError as error:
                self.process.kill()
                with suppress(subprocess.TimeoutExpired):  # A process that is stuck in the kernel lingers.
                    self.process.wait(1)
                raise TaskProcessError(f"the process that starts tasks {error}, and was killed") from None
            except (EOFError, OSError):
                raise TaskProcessError("no process could be started for tasks; see its log") from None

    def close(self, *, has_children: bool) -> None:
        """It kills them and ends when its socket closes, as it also does if we die."""
        self._is_closed = True
        self._socket.close()
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(_CLOSE_SECONDS * has_children)
        self.process.kill()
        self.process.wait()

    def _start(self) -> None:
        env = os.environ | children.FOR_ONE_CORE | {WORKPLACE_VARIABLE: self.workplace.model_dump_json()}
        module = "graphquilt.cluster.fork_server"
        self.process, self._socket = children.start(module, self.workplace.name, env=env)
        self._hangs = HangDetector(self.process.pid)


@cache
def fork_server_of_node(name: str) -> ForkServer:
    """It serves one leader after another, since loading the pipeline takes seconds."""
    home = Home(os.environ[HOME_VARIABLE])
    return ForkServer(Workplace(name=name, home=home.location, store_folder=home.data_dir(name) / "store"))


class TaskProcesses:
    """Starts a fork server at once, unless it is `lent` one. Safe to share between threads."""

    def __init__(
        self, workplace: Workplace, store: WorkerStore | None = None, lent: ForkServer | None = None
    ) -> None:
        self.name = workplace.name
        self.machine = Machine(problem=STARTING)
        """How things stand here. The engine adds the slots and the address."""
        self.running: dict[int, threading.Event] = {}
        """The calls under way, each with the event that cancels it."""
        self.notice = Notice(workplace.store_folder) if workplace.store_folder else None
        self._store = store
        self._code_version = ""
        self._idle: list[_TaskProcess] = []
        self._closed = threading.Event()
        self._is_lent = lent is not None
        self._fork_server = lent or ForkServer(workplace)
        self.lag = LagMeter(self._closed)

    @classmethod
    def as_guest(cls, invitation_json: str, *, name: str, host: str, folder: Path) -> "TaskProcesses":
        """On someone else's worker, which needs a store for its scratch as well."""
        invitation = Invitation.model_validate_json(invitation_json)
        store = WorkerStore(invitation, name=name, host=host, default_folder=folder)
        workplace = Workplace(
            name=store.name, home=invitation.home, invitation=invitation, store_folder=store.folder
        )
        try:
            return cls(workplace, store)
        except OSError:
            store.close(remove=False)  # The next try needs its port.
            raise

    @classmethod
    def on_node(cls, *, name: str, host: str, folder: Path) -> "TaskProcesses":
        """On a node of our own cluster, which has its store already, and a copy of the home."""
        fork_server = fork_server_of_node(name)
        return cls(fork_server.workplace, lent=fork_server)

    def warm(self, tell: Callable[[Machine], object] = lambda _: None) -> None:
        """Load the pipeline, and then watch for a notice, if we can get one. `tell` hears of each change."""
        while self.machine.problem and not self._closed.is_set():
            try:
                self._idle.append(self._fork(self._closed))
                store_url, marks = (self._store.url, self._store.marks) if self._store else ("", "")
                zone = os.environ.get(ZONE_VARIABLE, "").strip()
                self.machine = Machine(
                    code_version=self._code_version, store_url=store_url, zone=zone, marks=marks
                )
            except (TaskProcessError, OSError) as error:
                self.machine = Machine(problem=describe(error))
            tell(self.machine)
            self._closed.wait(WARM_AGAIN_SECONDS if self.machine.problem else 0)
        while self.notice and self.machine.code_version and not self._closed.wait(_POLL_SECONDS):
            if self.notice.is_given():
                self.machine = self.machine._replace(code_version="", problem=LEAVING)
                tell(self.machine)

    def perform(self, call: int, request: str) -> Report:
        """Have an idle process answer the request. It is killed if it hangs or the call is cancelled."""
        cancelled = self.running[call] = threading.Event()
        failure: Literal["unstarted", "crashed"] = "unstarted"
        try:
            _require_wanted(self._closed)
            process = self._take_idle() or self._fork(cancelled)
            failure = "crashed"
            return Report(call, "answered", self.name, self._ask(process, request, cancelled))
        except (TaskProcessError, OSError) as error:
            return Report(call, "dropped" if self._closed.is_set() else failure, self.name, describe(error))
        finally:
            del self.running[call]

    def cancel(self, call: int) -> None:
        if cancelled := self.running.get(call):
            cancelled.set()

    def close(self, *, remove_scratch: bool = False) -> None:
        self._closed.set()
        for call in list(self.running):
            self.cancel(call)
        if not self._is_lent:
            self._fork_server.close(has_children=bool(self._code_version))
        while self._idle:
            self._idle.pop().line.close()
        if self._store:
            self._store.close(remove=remove_scratch)

    def _ask(self, process: _TaskProcess, request: str, cancelled: threading.Event) -> str:
        try:
            with HangDetector(process.pid).guarding(process.line, partial(_require_wanted, cancelled)):
                process.line.send_bytes(request.encode())
                answer = process.line.recv_bytes().decode()
        except BaseException as error:
            with suppress(psutil.NoSuchProcess):
                process.kill()
            process.line.close()
            if isinstance(error, HungError):
                raise TaskProcessError(f"its process {error}, and was killed") from None
            if isinstance(error, EOFError | OSError):
                raise TaskProcessError(self._cause_of_death(process.pid, cancelled)) from None
            raise
        self._idle.append(process)
        return answer

    def _take_idle(self) -> _TaskProcess | None:
        with suppress(IndexError):
            while (process := self._idle.pop()).line.poll():  # An idle process says nothing, unless it died.
                process.line.close()
            return process
        return None

    def _cause_of_death(self, pid: int, cancelled: threading.Event) -> str:
        exit_code = 0
        with suppress(TaskProcessError):
            answer, line = self._fork_server.ask(cancelled, dead=pid)
            line.close()
            exit_code = int(answer)
        if exit_code == -signal.SIGKILL:
            return "its process died of SIGKILL, most likely for lack of memory; try more partitions"
        if exit_code < 0:
            return f"its process died of signal {-exit_code} ({signal.strsignal(-exit_code)})"
        return "its process died; see its log"

    def _fork(self, cancelled: threading.Event) -> _TaskProcess:
        greeting, line = self._fork_server.ask(cancelled)
        pid, self._code_version = greeting.split(" ", 1)
        try:
            return _TaskProcess(int(pid), line, psutil.Process(int(pid)).kill)
        except psutil.NoSuchProcess:
            line.close()
            raise TaskProcessError("its process died as it started") from None


Setup: TypeAlias = Callable[..., TaskProcesses]
"""It is called on each worker, with the worker's `name` and `host`, and a `folder` on its disk.

It must have a name by which it can be imported, and any arguments that are bound to it must be texts.
"""


def keep_trying(
    setup: Callable[[], TaskProcesses], tell: Callable[[Machine], object], is_closed: Callable[[], bool]
) -> TaskProcesses | None:
    """Set a worker up, however long its port is taken or its disk is full. `tell` hears of each failure."""
    while not is_closed():
        try:
            return setup()
        except Exception as error:
            tell(Machine(problem=describe(error)))
        time.sleep(SET_UP_AGAIN_SECONDS)
    return None


def _require_wanted(cancelled: threading.Event) -> None:
    if cancelled.is_set():
        raise TaskProcessError("the driver no longer wanted it")
