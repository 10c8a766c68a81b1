"""What an object needs in order to outlive a fork of the user's process, as in a server that preloads."""

import ctypes
import functools
import os
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Final, TypeVar

T = TypeVar("T")

_FORKED_WITHOUT_EXEC: Final = 0x40
"""Linux's PF_FORKNOEXEC, among the flags of a process."""
_LONGEST_HOLD_SECONDS: Final = 10

_gate: Final = threading.RLock()
_holding_off: set[int] = set()
"""The threads that are within `held_off`."""
_renewals: weakref.WeakKeyDictionary[Any, Callable[[Any], None]] = weakref.WeakKeyDictionary()


def after_fork(owner: T, renew: Callable[[T], None]) -> None:
    """Call `renew(owner)` in every child that is forked while the owner exists."""
    _renewals[owner] = renew


def _renew_all() -> None:
    for owner, renew in list(_renewals.items()):
        renew(owner)


@contextmanager
def held_off() -> Iterator[None]:
    """A fork waits for this block, which must be short. A child would inherit OpenSSL's locks as held."""
    with _gate:
        _holding_off.add(thread := threading.get_ident())
    try:
        yield
    finally:
        _holding_off.discard(thread)


def _close_the_gate() -> None:
    _gate.acquire()
    deadline = time.monotonic() + _LONGEST_HOLD_SECONDS
    while _holding_off - {threading.get_ident()} and time.monotonic() < deadline:
        time.sleep(0.0002)


def _open_the_childs_gate() -> None:
    _holding_off.clear()
    _gate.release()


os.register_at_fork(
    before=_close_the_gate, after_in_parent=_gate.release, after_in_child=_open_the_childs_gate
)


@functools.cache
def first_user_of_obstore() -> int | None:
    """The process that first asked. The library starts its threads only once, so it works in no other."""
    return None if _IS_LATE else os.getpid()


def _note_any_use_of_obstore() -> None:
    """The user's own code may have started those threads."""
    for thread in Path("/proc/self/task").glob("*") if "obstore" in sys.modules else ():
        with suppress(OSError):
            if (thread / "comm").read_bytes().startswith(b"tokio"):
                first_user_of_obstore()
                return


def _may_have_inherited_obstore() -> bool:
    """Whether we are a fork that has the library loaded. We cannot ask it if it was used, without harm."""
    if "obstore" in sys.modules:
        with suppress(OSError):
            flags = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[6])
            return bool(flags & _FORKED_WITHOUT_EXEC)
    return False


_IS_LATE: Final = _may_have_inherited_obstore()
"""Whether a fork that matters may have come before this module was there to see it."""
os.register_at_fork(before=_note_any_use_of_obstore, after_in_child=_renew_all)


def cached_property(compute: Callable[[Any], T]) -> functools.cached_property[T]:
    """In Python 3.11 all instances share one lock, which another thread may hold as the process forks."""
    descriptor = functools.cached_property(compute)
    after_fork(descriptor, lambda inherited: vars(inherited).update(lock=threading.RLock()))
    return descriptor


def never_finalise(inherited: object) -> None:
    """Keep an object past the exit, at which a connection would say goodbye in the parent's name."""
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(inherited))


class Heirs:
    """A pipe that forked children inherit. Each is an heir until it closes its copy, or ends."""

    def __init__(self) -> None:
        self._ends: tuple[int, int] | None = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)

    def close(self) -> bool:
        """Returns whether another process still has it open."""
        if self._ends is None:
            return False
        reading, writing = self._ends
        self._ends = None
        os.close(writing)
        try:
            os.read(reading, 1)
        except BlockingIOError:
            return True
        finally:
            os.close(reading)
        return False
