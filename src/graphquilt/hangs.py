"""Tells a process that has hung from one that is merely slow.

The time that a task has run tells us nothing, since some tasks take an hour and an overloaded machine slows
any of them. So we say that a process has hung if it is neither using a processor nor waiting for one.
"""

import fcntl
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from typing import Final, NamedTuple

import psutil

LOOK_SECONDS: Final = 1.0
IDLE_SECONDS: Final = 300.0
"""How long a process may be idle. This is several times the longest timeout of a request to storage."""
STOPPED_SECONDS: Final = 10.0
"""How long a process may stay stopped by a signal while its worker is running."""
PROGRESS_CPU_SECONDS: Final = 0.1
"""Less CPU time than this is not progress, since the timers of libraries' threads use a little."""
_POLL_SECONDS: Final = 0.2


class HungError(Exception):
    pass


class Sample(NamedTuple):
    cpu_seconds: float
    runnable: bool
    """One of its threads is on a processor or in the queue for one."""
    stopped: bool


class HangDetector:
    """Watches one process."""

    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._looked: float | None = None
        self._cpu_seconds = self._idle_seconds = self._stopped_seconds = 0.0

    def look(self) -> None:
        """Sample the process if that is due, and raise `HungError` if it has hung."""
        now = time.monotonic()
        if self._looked is None or now >= self._looked + LOOK_SECONDS:
            with suppress(psutil.Error):  # It has just ended, which its caller will soon hear.
                self.judge(_sample(self._pid), now)

    @contextmanager
    def guarding(self, line: Connection, also_check: Callable[[], None] = lambda: None) -> Iterator[None]:
        """For a block that talks to the process. Any write or read may block, however far it has come.

        If the process hangs, or `also_check` raises, the line is cut and the block ends with that error.
        """
        done = threading.Event()
        errors: list[Exception] = []

        def watch() -> None:
            try:
                while not done.wait(_POLL_SECONDS):
                    also_check()
                    self.look()
            except Exception as error:
                errors.append(error)
                with suppress(OSError), socket.socket(fileno=os.dup(line.fileno())) as same:
                    same.shutdown(socket.SHUT_RDWR)

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        try:
            yield
        finally:
            done.set()
            watcher.join()
            if errors:
                raise errors[0] from None
        self.note_progress()

    def note_progress(self) -> None:
        self._idle_seconds = self._stopped_seconds = 0.0

    def judge(self, sample: Sample, now: float) -> None:
        """Take one sample into account, and raise `HungError` if the process has been idle for too long."""
        # Time in which we could not look does not count, because the whole machine may have been paused.
        passed = 0 if self._looked is None else min(now - self._looked, 2 * LOOK_SECONDS)
        self._looked = now
        if sample.runnable or sample.cpu_seconds >= self._cpu_seconds + PROGRESS_CPU_SECONDS:
            self._cpu_seconds = sample.cpu_seconds
            self.note_progress()
            return
        self._idle_seconds += passed
        self._stopped_seconds = self._stopped_seconds + passed if sample.stopped else 0.0
        if self._stopped_seconds >= STOPPED_SECONDS:
            raise HungError(f"was stopped by a signal for {STOPPED_SECONDS:g} s")
        if self._idle_seconds >= IDLE_SECONDS:
            raise HungError(f"did nothing for {IDLE_SECONDS:g} s")


def wait_or_kill(child: "subprocess.Popen[bytes]") -> None:
    """Wait for as long as it makes progress."""
    detector = HangDetector(child.pid)
    with suppress(HungError):
        while child.poll() is None:
            detector.look()
            with suppress(subprocess.TimeoutExpired):
                child.wait(_POLL_SECONDS)
    child.kill()
    child.wait()


def lock_within(descriptor: int, seconds: float, how: int = fcntl.LOCK_EX) -> bool:
    """Lock a file, or return False if its holder takes too long. That may be paused."""
    began = time.monotonic()
    while True:
        with suppress(BlockingIOError):
            fcntl.flock(descriptor, how | fcntl.LOCK_NB)
            return True
        if (waited := time.monotonic() - began) >= seconds:
            return False
        time.sleep(min(0.002 + waited / 10, _POLL_SECONDS))


def _sample(pid: int) -> Sample:
    process = psutil.Process(pid)
    states = {process.status()}
    # Asking every thread is dear. With a task on each of 32 cores, it kept half of them waiting for us.
    if psutil.STATUS_RUNNING not in states:
        states = {psutil.Process(thread.id).status() for thread in process.threads()}
    cpu = process.cpu_times()
    stopped = not states.isdisjoint({psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP})
    return Sample(cpu.user + cpu.system, psutil.STATUS_RUNNING in states, stopped)
