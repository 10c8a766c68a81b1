"""The process that loads the pipeline once, and forks a task process for each socket that it is sent.

`graphquilt.engines.task_processes` starts it, as `python -m graphquilt.cluster.fork_server NAME`. Each
socket comes with a number. Zero asks for a new process, and the ID of one that has died asks how it ended.
"""

import ctypes
import gc
import os
import signal
import socket
import sys
import time
import traceback
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Final

from graphquilt import logs
from graphquilt.children import die_with
from graphquilt.cores import usable_cores
from graphquilt.driver.broadcast import shared_memory
from graphquilt.driver.executor import Executor
from graphquilt.driver.permits import Permits
from graphquilt.engines.task_processes import WORKPLACE_VARIABLE, Workplace
from graphquilt.home import DATA_DIR_VARIABLE, Config, Home
from graphquilt.home.guest import guest_blobs
from graphquilt.runs.pipeline_loader import Pipeline, load_pipeline
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.transport import multiplexer
from graphquilt.storage.transport.multiplexed import make_entrance

KEEP_HEAP_SECONDS: Final = 60.0
"""Pages that were given back must be cleared again. The value matters little: ten seconds cost the same."""
_LONGEST_MESSAGE: Final = 16
_TASKS_PER_MULTIPLEXER: Final = 8
"""One uses a core for about 0.7 GB a second."""


class _UnwantedImports:
    """Arrow and Numba import these wherever they are installed, which takes each process half a second."""

    def find_spec(self, name: str, *_: object) -> None:
        if name in ("pandas", "scipy"):
            raise ModuleNotFoundError(f"tasks do without {name}", name=name)


def main() -> None:
    """Serve the process whose socket is our standard input, and kill our children when it closes."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Our parent decides what Ctrl-C means.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    workplace = Workplace.model_validate_json(os.environ.pop(WORKPLACE_VARIABLE))
    invitation = workplace.invitation
    home = invitation.open_home() if invitation else Home(workplace.home, generation=workplace.generation)
    if workplace.scratch:
        home.config = Config(scratch=workplace.scratch)
    log_file = None if invitation else home.log_file
    if not log_file:
        logs.configure(None, node=workplace.name, role="task")
    pipeline = load()  # If it must compile, the user of an embedded run is told on the terminal.
    logs.configure(log_file, node=workplace.name, role="task")
    memory = shared_memory()
    parent = socket.socket(fileno=sys.stdin.fileno())
    children = _Children()
    multiplexers = _Multiplexers(children)
    while True:
        multiplexers.start_until_readable(parent)
        message, descriptors, _, _ = socket.recv_fds(parent, _LONGEST_MESSAGE, 1)
        if not descriptors:
            break
        exit_code = children.reap(dead := int(message))
        with Connection(descriptors[0]) as line:
            if dead:
                with suppress(ConnectionError):
                    line.send_bytes(b"%d" % exit_code)
            else:
                children.fork(partial(_serve, line, home, workplace, pipeline, memory, multiplexers.way_in()))
    children.kill()
    os._exit(0)  # We skip the orderly exit, since unloading the compiler is slow and our parent waits.


class _Children:
    def __init__(self) -> None:
        self.running: set[int] = set()
        self._exit_codes: dict[int, int] = {}

    def fork(self, life: Callable[[], object]) -> None:
        parent = os.getpid()
        if pid := os.fork():
            self.running.add(pid)
            return
        try:
            die_with(parent)
            life()
        except (EOFError, ConnectionError):
            pass
        except BaseException:
            traceback.print_exc()
        os._exit(0)

    def reap(self, dead: int) -> int:
        """Collect those that have ended, and return the exit code of this one."""
        for pid in list(self.running):
            has_ended, status = os.waitpid(pid, 0 if pid == dead else os.WNOHANG)
            if has_ended:
                self.running.remove(pid)
                self._exit_codes[pid] = os.waitstatus_to_exitcode(status)
        return self._exit_codes.pop(dead, 0)

    def kill(self) -> None:
        for pid in self.running:
            os.kill(pid, signal.SIGKILL)
        for pid in self.running:
            os.waitpid(pid, 0)


class _Multiplexers:
    """One is forked when a task calls at its entrance: never in a small fleet, and again if it has died."""

    def __init__(self, children: _Children) -> None:
        self._children = children
        self._entrances: defaultdict[int, tuple[socket.socket, socket.socket]] = defaultdict(make_entrance)
        self._lifelines: dict[socket.socket, socket.socket] = {}
        """By entrance. Each can be read once its multiplexer has ended."""

    def way_in(self) -> socket.socket | None:
        """For the next task process. A machine with one core has nothing to merge."""
        number = (len(self._children.running) - len(self._lifelines)) // _TASKS_PER_MULTIPLEXER
        return self._entrances[number][0] if usable_cores() > 1 else None

    def start_until_readable(self, parent: socket.socket) -> None:
        while True:
            watched = {
                self._lifelines.get(entrance, entrance): entrance for _, entrance in self._entrances.values()
            }
            if parent in (ready := wait([parent, *watched])):
                return
            for entrance in (watched[each] for each in watched if each in ready):
                if entrance in self._lifelines:
                    self._lifelines.pop(entrance).close()
                else:
                    self._lifelines[entrance], its_end = socket.socketpair()
                    with its_end:
                        self._children.fork(partial(multiplexer.serve, entrance))


def load() -> Pipeline:
    """Load all that tasks need, so that no child has to, and nothing else."""
    sys.meta_path.insert(0, _UnwantedImports())
    gc.disable()  # Nearly all that is made here lasts, and would be visited again and again.
    import numpy.ma  # noqa: F401  Numba would, at each child's first call of a kernel.

    from graphquilt.home import own_storage  # noqa: F401
    from graphquilt.kernels.compiling import load_kernels
    from graphquilt.storage import row_checksums  # noqa: F401  Storage itself loads it as late as it can.

    pipeline = load_pipeline()
    load_kernels()
    gc.freeze()  # Otherwise each child's garbage collector would touch, and so copy, every page.
    gc.enable()
    return pipeline


def _serve(
    line: Connection,
    home: Home,
    workplace: Workplace,
    pipeline: Pipeline,
    memory: memoryview,
    way_in: socket.socket | None,
) -> None:
    """The life of a task process: say who we are, and then answer one request after another."""
    with suppress(OSError):
        # When memory runs out, the kernel should take the task, and not the engine's worker.
        Path("/proc/self/oom_score_adj").write_text("1000")
    # Tasks get the lowest priority, because other machines wait for this one's store and heartbeats.
    os.nice(19)

    def catalog_identity() -> str:
        return executor.catalog or home.catalog_identity()

    if workplace.invitation and workplace.store_folder:
        log_folder = Path(os.environ.get(DATA_DIR_VARIABLE) or workplace.store_folder)
        here = Disk(workplace.store_folder, workplace.name)
        blobs = guest_blobs(
            workplace.invitation, here=here, catalog_identity=catalog_identity, multiplexer=way_in
        )
    else:
        log_folder = home.data_dir(workplace.name)
        blobs = home.blobs(here=workplace.name, catalog_identity=catalog_identity, multiplexer=way_in)
    with suppress(OSError):
        log_folder.mkdir(parents=True, exist_ok=True)
    permits = Permits(home, None if workplace.invitation else workplace.name)
    executor: Executor = Executor(pipeline, blobs, permits, log_folder, memory, workplace.name)
    line.send_bytes(f"{os.getpid()} {pipeline.CODE_VERSION}".encode())
    while True:
        serve_then_release_heap(line, executor.answer)


def serve_then_release_heap(
    line: Connection, answer: Callable[[bytes], bytes], seconds: float = KEEP_HEAP_SECONDS
) -> None:
    """Answer requests for so many seconds, and then give the heap's free pages back to the machine.

    The heap keeps them from task to task. If it did so for good, each process would hold what the largest
    step had needed, and leave that much less to the page cache.
    """
    line.poll(None)
    until = time.monotonic() + seconds
    while (left := until - time.monotonic()) > 0 and line.poll(left):
        line.send_bytes(answer(line.recv_bytes()))
    gc.collect()
    with suppress(AttributeError):  # Only glibc has this function.
        ctypes.CDLL(None).malloc_trim(0)


if __name__ == "__main__":
    main()
