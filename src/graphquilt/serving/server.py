"""The server's process: it owns the port, keeps the workers alive, and switches them between editions."""

import logging
import math
import os
import socket
import ssl
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, suppress
from multiprocessing import Pipe
from multiprocessing.connection import wait
from pathlib import Path
from typing import Any, Final, Self

from graphquilt.errors import GraphquiltError, UnavailableError, UsageError, describe
from graphquilt.paths import PYTHON
from graphquilt.reader import Run
from graphquilt.serving.editions import Edition, Shared
from graphquilt.serving.options import SETTLE, TOKEN_VARIABLE, ServerOptions, is_loopback
from graphquilt.serving.watcher import Watcher

log = logging.getLogger(__name__)

_LOOK_SECONDS: Final = 1
_STRAGGLER_SECONDS: Final = 30
"""A worker is replaced if it is so much slower to load than twice the first, since all wait for it."""
_ENDING_SECONDS: Final = 15


class _Worker:
    """`serving.worker` is the other end. It ends when its pipe does, and so cannot outlive us."""

    def __init__(self, options: ServerOptions, listener: socket.socket, folder: Path) -> None:
        self.pipe, theirs = Pipe()
        self.is_serving = False
        descriptors = theirs.fileno(), listener.fileno()
        environment = {name: value for name, value in os.environ.items() if name != TOKEN_VARIABLE}
        with theirs:
            self.process = subprocess.Popen(
                [*PYTHON, "-m", "graphquilt.serving.worker", *map(str, descriptors), folder],
                stdin=subprocess.DEVNULL,
                pass_fds=descriptors,
                env=environment | {"OPENBLAS_NUM_THREADS": "1", "PROMETHEUS_MULTIPROC_DIR": str(folder)},
            )
        self.tell(options.model_dump_json())

    def tell(self, message: str) -> None:
        with suppress(ConnectionError):  # We notice its death when we read from it, or next look at it.
            self.pipe.send_bytes(os.fsencode(message))

    def settle(self) -> None:
        """Have it take requests, and drop every edition but the one that is served."""
        self.tell(SETTLE)
        self.is_serving = True

    def outcome(self) -> str | None:
        """Why it could not load an edition, if it could not."""
        try:
            return self.pipe.recv_bytes().decode() or None
        except (EOFError, ConnectionError):
            return f"a worker ended with status {self.process.wait()}"

    def end(self, patience: float) -> None:
        self.pipe.close()
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(patience)
        self.process.kill()
        self.process.wait()


class Server:
    """A running server, as `graphquilt.serve` returns it. `url` says where it answers."""

    def __init__(self, options: ServerOptions) -> None:
        self._options = options
        self._closed = threading.Event()
        self._workers: list[_Worker] = []
        self._served: Edition | None = None
        self._held: Run | None = None
        """The run that is served, which retention must leave even while no worker is alive."""
        self._problems: set[str] = set()
        _check_tls(options)
        with ExitStack() as stack:
            self._listener = stack.enter_context(_listen(options))
            self.url = _url(options, self._listener)
            self._folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="graphquilt-serve-")))
            self._shared = Shared.in_folder(self._folder)
            self._watcher = stack.enter_context(closing(Watcher(options)))
            stack.callback(self._end_workers)
            self._start()
            self._stack = stack.pop_all()
        self._follower = threading.Thread(target=self._follow, name="server", daemon=True)
        self._follower.start()

    def _start(self) -> None:
        """A mistake of the user's is raised now. Later, it only keeps us on the edition that we have."""
        self._replace_workers()
        problems = self._watcher.look()
        while self._watcher.run and not (self._watcher.edition or problems):  # A stock list is settling.
            time.sleep(_LOOK_SECONDS / 4)
            problems = self._watcher.look()
        for problem in problems:
            if isinstance(problem, UsageError | PermissionError):
                raise problem
        if self._watcher.run:
            for type in self._options.preload:
                self._watcher.run.kind(type)
        else:
            log.info("waiting for a run to be published", extra={"home": self._options.home})
        self._load(self._workers, self._watcher.edition)
        self._switch()

    def _follow(self) -> None:
        while not self._closed.wait(_LOOK_SECONDS):
            problems: list[Exception] = []
            for duty in self._restore_workers, self._catch_up:
                try:
                    problems += duty() or ()
                except Exception as error:  # Whatever it is, answering goes on, and we try again.
                    problems.append(error)
            if not problems:
                self._shared.up_to_date_at = time.time()
            if not self._closed.is_set():
                self._report(set(map(describe, problems)))

    def _restore_workers(self) -> None:
        self._replace_workers()
        if new := [worker for worker in self._workers if not worker.is_serving]:
            self._load(new, self._served)
            for worker in new:
                worker.settle()

    def _catch_up(self) -> list[Exception]:
        problems = self._watcher.look()
        if (wanted := self._watcher.edition) is not self._served:
            self._load(self._workers, wanted)
            # A new run may have been rolled back meanwhile.
            if self._watcher.run is self._held or self._watcher.is_still_current():
                self._switch()
        return problems

    def _replace_workers(self) -> None:
        for worker in [worker for worker in self._workers if worker.process.poll() is not None]:
            log.warning("replacing a worker", extra={"status": worker.process.returncode})
            worker.end(patience=0)
            self._workers.remove(worker)
        while len(self._workers) < self._options.workers:
            self._workers.append(_Worker(self._options, self._listener, self._folder))

    def _load(self, workers: Sequence[_Worker], edition: Edition | None) -> None:
        """An edition goes by a file, since a paused worker's pipe would block us."""
        with tempfile.NamedTemporaryFile(dir=self._folder) as file:
            if edition:
                edition.write(file.name)
            for worker in workers:
                worker.tell(file.name if edition else "")
            failures = list(filter(None, self._outcomes(workers)))
        if failures:
            raise GraphquiltError(
                f"cannot load run {edition.run.id}: {failures[0]}" if edition else failures[0]
            )

    def _outcomes(self, workers: Sequence[_Worker]) -> Iterator[str | None]:
        began, deadline = time.monotonic(), math.inf
        loading: dict[Any, _Worker] = {worker.pipe: worker for worker in workers}
        while loading and time.monotonic() < deadline:
            if self._closed.is_set():
                raise UnavailableError("the server is closing")
            for pipe in wait(loading, _LOOK_SECONDS):
                failure = loading.pop(pipe).outcome()
                if failure is None:
                    deadline = min(deadline, 2 * time.monotonic() - began + _STRAGGLER_SECONDS)
                yield failure
        for straggler in loading.values():
            straggler.process.kill()
            straggler.process.wait()

    def _switch(self) -> None:
        self._served, self._held = self._watcher.edition, self._watcher.run
        if self._served:
            self._shared.edition = self._served.number
            self._shared.up_to_date_at = self._shared.up_to_date_at or time.time()
            stock = {type: len(ids) for type, ids in self._served.stock.items()}
            log.info("serving", extra={"run": self._served.run.id, "stock": stock})
        for worker in self._workers:
            worker.settle()

    def _report(self, problems: set[str]) -> None:
        for problem in problems - self._problems:
            log.warning("not up to date: %s", problem)
        if self._problems and not problems:
            log.info("up to date again")
        self._problems = problems

    def _end_workers(self) -> None:
        self._listener.close()
        for worker in self._workers:
            worker.pipe.close()
        for worker in self._workers:
            worker.end(patience=_ENDING_SECONDS if worker.is_serving else 0)
        if self._held:
            self._held.close()

    def wait(self) -> None:
        """Block until another thread closes the server."""
        self._closed.wait()

    def close(self) -> None:
        """Answer the requests that are under way, and stop."""
        self._closed.set()
        self._follower.join()
        self._stack.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<server of {self._options.home} at {self.url}>"


def _listen(options: ServerOptions) -> socket.socket:
    family = socket.AF_INET6 if ":" in options.host else socket.AF_INET
    try:
        return socket.create_server((options.host, options.port), family=family, backlog=2048)
    except OSError as error:
        raise UsageError(f"cannot listen on port {options.port} of {options.host}: {error}") from error


def _url(options: ServerOptions, listener: socket.socket) -> str:
    host = f"[{options.host}]" if ":" in options.host else options.host
    return f"{'https' if options.tls_certificate else 'http'}://{host}:{listener.getsockname()[1]}"


def _check_tls(options: ServerOptions) -> None:
    if options.tls_certificate:
        try:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(options.tls_certificate, options.tls_key, password="")
        except OSError as error:
            raise UsageError(
                f"expected a PEM certificate in {options.tls_certificate}, with its unencrypted key: {error}"
            ) from error
    elif not is_loopback(options.host):
        log.warning("without TLS here or in a proxy, whoever sees the network sees the token")
