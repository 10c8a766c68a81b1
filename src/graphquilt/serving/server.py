"""The server's process: it owns the port, keeps the workers alive, and switches them between editions."""

import logging
import math
import os
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, BinaryIO, Final, Self

from graphquilt.errors import GraphquiltError, UsageError, describe
from graphquilt.paths import memory_file
from graphquilt.serving.attributes import AttributesWatcher
from graphquilt.serving.options import ServerOptions, is_loopback
from graphquilt.serving.rollout import Rollout, Worker
from graphquilt.serving.shared import Shared
from graphquilt.serving.stock import StockWatcher
from graphquilt.serving.watcher import LOOK_SECONDS, RunWatcher, Watcher

log = logging.getLogger(__name__)

_STEP_SECONDS: Final = 0.1
_STARTING_SECONDS = 30
_STRAGGLER_SECONDS: Final = 30
"""A worker that has something to load is replaced if it shows no sign of life for so long."""
_HOPELESS_SECONDS: Final = 600
"""So is one that takes so long to start, or so much longer to load than ten times the first."""
_STALE_SECONDS: Final = 60
_ENDING_SECONDS: Final = 15


class Server:
    """A running server, as `graphquilt.serve` returns it. `url` says where it answers."""

    def __init__(self, options: ServerOptions) -> None:
        self._options = options
        self._closed = threading.Event()
        self._workers: dict[int, Worker] = {}
        """By slot."""
        self._problems: set[str] = set()
        _check_tls(options)
        with ExitStack() as stack:
            self._listener = stack.enter_context(_listen(options))
            self.url = _url(options, self._listener)
            memory = stack.enter_context(os.fdopen(memory_file("shared"), "rb"))
            self._shared = Shared(memory.fileno(), options.workers)
            files = {name: path for name, path in options if name.startswith("tls_") and path}
            self._tls = {name: stack.enter_context(_in_memory(path)).fileno() for name, path in files.items()}
            self._runs = stack.enter_context(closing(RunWatcher(options.home)))
            self._stock = {
                type: stack.enter_context(closing(StockWatcher(type, path, self._runs, options.max_bad_rows)))
                for type, path in options.only.items()
            }
            attributes = {
                type: AttributesWatcher(type, source, options.max_bad_rows)
                for type, source in options.attributes.items()
            }
            self._watchers: list[Watcher[Any]] = [self._runs, *self._stock.values(), *attributes.values()]
            self._rollout = Rollout(self._runs, self._stock, attributes, self._shared)
            stack.callback(self._end_workers)
            self._start()
            self._stack = stack.pop_all()
        self._follower = threading.Thread(target=self._follow, name="server", daemon=True)
        self._lookers = [
            threading.Thread(target=watcher.keep_looking, args=[self._closed], name="watcher", daemon=True)
            for watcher in self._watchers
        ]
        for thread in self._follower, *self._lookers:
            thread.start()
        with ExitStack() as stack:
            stack.callback(self.close)
            self._await_the_other_workers()
            stack.pop_all()

    def _await_the_other_workers(self) -> None:
        give_up_at = time.monotonic() + _STARTING_SECONDS
        for worker in list(self._workers.values()):
            while not worker.is_serving and worker.process.poll() is None and time.monotonic() < give_up_at:
                time.sleep(_STEP_SECONDS)

    def _start(self) -> None:
        """A mistake of the user's is raised now. Later, it only keeps us on the edition that we have."""
        self._replace_workers()
        for watcher in self._watchers:
            try:
                watcher.look()
                while self._runs.run and not watcher.latest:  # A stock list is settling.
                    time.sleep(LOOK_SECONDS / 4)
                    watcher.look()
            except (UsageError, PermissionError):
                raise
            except (GraphquiltError, OSError) as error:
                watcher.problem = describe(error)
        if run := self._runs.run:
            for type in (*self._options.preload, *self._options.attributes):
                run.kind(type)
        else:
            log.info("waiting for a run to be published", extra={"home": self._options.home})
        self._step_until(lambda: any(worker.is_serving for worker in self._workers.values()))
        if all(watcher.latest for watcher in self._watchers):
            self._step_until(lambda: self._rollout.served)

    def _step_until(self, is_done: Callable[[], object]) -> None:
        """Or until any worker answers, since from then on we must follow the home, and replace the others."""
        while not (self._rollout.served or is_done()):
            time.sleep(_STEP_SECONDS)
            self._step()
            for worker in () if self._rollout.served else self._workers.values():
                if worker.process.poll() is not None:
                    raise GraphquiltError(f"a worker ended with status {worker.process.returncode}")
                for failure in worker.failures.values():
                    raise GraphquiltError(failure.reason)

    def _follow(self) -> None:
        """This thread never waits for the home, for a file or for a worker."""
        while not self._closed.wait(_STEP_SECONDS):
            problems = set(self._known_problems())
            for duty in self._replace_workers, self._step:
                try:
                    duty()
                except Exception as error:  # Whatever it is, answering goes on, and we try again.
                    problems.add(describe(error))
            self._report(problems)

    def _step(self) -> None:
        for worker in self._workers.values():
            worker.hear(_STEP_SECONDS)
        self._rollout.advance(list(self._workers.values()))
        for worker in filter(self._is_stuck, self._workers.values()):
            worker.kill()

    def _is_stuck(self, worker: Worker) -> bool:
        """One that is merely slow is left alone, since it may have more to warm, and it has connections."""
        if not worker.heard_at:
            return worker.silence > _HOPELESS_SECONDS
        for number, load in worker.loading.items():
            first = min(other.loaded.get(number, math.inf) for other in self._workers.values())
            is_late = worker.is_serving and time.monotonic() - load.began > 10 * first + _HOPELESS_SECONDS
            if is_late or worker.silence > _STRAGGLER_SECONDS:
                return True
        return False

    def _replace_workers(self) -> None:
        for slot, worker in list(self._workers.items()):
            if worker.process.poll() is not None:
                log.warning("replacing a worker", extra={"status": worker.process.returncode})
                self._workers.pop(slot).end(patience=0)
        for slot in range(self._options.workers):
            if slot not in self._workers:
                self._workers[slot] = Worker(self._options, self._listener, self._shared, slot, self._tls)

    def _known_problems(self) -> Iterator[str]:
        yield from filter(None, (watcher.problem for watcher in self._watchers))
        yield from (each.reason for worker in self._workers.values() for each in worker.failures.values())
        if served := self._rollout.served:
            for watcher, version in zip(self._watchers, [served.run, *served.stock.values()], strict=False):
                if time.time() - version.current_at > _STALE_SECONDS and not watcher.problem:
                    step = "loading" if watcher.latest not in (None, version) else "looking at"
                    yield f"we are still {step} {watcher.name}"

    def _report(self, problems: set[str]) -> None:
        for problem in problems - self._problems:
            log.warning("not up to date: %s", problem)
        if self._problems and not problems:
            log.info("up to date again")
        self._problems = problems

    def _end_workers(self) -> None:
        self._listener.close()
        for worker in self._workers.values():
            worker.pipe.close()
        for worker in self._workers.values():
            worker.end(patience=_ENDING_SECONDS if worker.is_serving else 0)

    def wait(self) -> None:
        """Block until another thread closes the server."""
        self._closed.wait()

    def close(self) -> None:
        """Answer the requests that are under way, and stop."""
        self._closed.set()
        self._follower.join()
        self._end_workers()
        for thread in self._lookers:
            thread.join(_ENDING_SECONDS)
        self._stack.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<server of {self._options.home} at {self.url}>"


def _in_memory(path: Path) -> BinaryIO:
    """A copy for the workers, since the file may be gone or half renewed by the time one is replaced."""
    copy = os.fdopen(memory_file("tls"), "wb", buffering=0)
    copy.write(path.read_bytes())
    return copy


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
