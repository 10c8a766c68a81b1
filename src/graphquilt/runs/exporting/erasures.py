"""No output becomes live with a node that was erased while it was being written. It is written again.

writing-again/LEASE  for how many seconds `erase` is to wait for that, or frequent ones would starve it
"""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Final, TypeVar

from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.published.export import places, removal
from graphquilt.runs.exporting.outputs import Outputs
from graphquilt.runs.patience import patiently
from graphquilt.storage.catalog import Catalog, Lease

T = TypeVar("T")

ERASED_MEANWHILE: Final = "nodes were erased while it was being written"
_AGAIN: Final = "writing-again/"
_TRIES: Final = 6
_LEASE_SECONDS: Final = 60
_POLL_SECONDS: Final = 0.5


class ErasedMeanwhileError(UsageError):
    def __init__(self) -> None:
        super().__init__(ERASED_MEANWHILE)


def take_back(outputs: Outputs, name: str, run_id: str, digest: str) -> None:
    """Empty the place for the next try. An output that was complete there before the erasure stays."""
    claimed = places.open_place(name).time_of(places.CLAIM)
    with suppress(UnavailableError):  # A reader's export needs no catalog.
        for other, _, _ in outputs.recorded(name):
            if other.has_uploaded or (other.state == "complete" and other.claimed == claimed):
                raise not_taken_back(name)
    try:
        removal.remove(name, run_id, digest, keeps_folder=True)
    except places.OutOfReachError as error:
        raise not_taken_back(name) from error


def not_taken_back(name: str) -> UsageError:
    return UsageError(f"{name} may have nodes that were erased meanwhile: delete it, or choose a new place")


def again_if_erased(catalog: Catalog, write: Callable[[], T], begin_again: Callable[[], None]) -> T:
    """`write` must take back its files before it raises."""
    longest = 0.0
    with ExitStack() as asking:
        for _ in range(_TRIES - 1):
            began = time.monotonic()
            with suppress(ErasedMeanwhileError):
                return write()
            longest = max(longest, time.monotonic() - began)
            with suppress(GraphquiltError):  # One who may only read cannot ask.
                asking.enter_context(_asking_to_wait(catalog, 2 * longest + _LEASE_SECONDS))
            begin_again()
        return write()


@contextmanager
def _asking_to_wait(catalog: Catalog, seconds: float) -> Iterator[None]:
    lease = Lease(catalog, _LEASE_SECONDS)
    try:
        catalog.commit(expect={}, put={f"{_AGAIN}{lease.id}": b"%d" % seconds}, lease=lease.id)
        yield
    finally:
        with suppress(GraphquiltError):
            lease.release()


def wait_for_writers(catalog: Catalog, say: Callable[[str], None]) -> None:
    """Before an erasure. It waits only for those that ask now, and only for as long as they ask."""
    scan = partial(patiently, partial(catalog.scan, _AGAIN))
    if asking := scan():
        seconds = max(int(each.value) for each in asking.values())
        say(f"waiting up to {seconds:,} s for an output that an earlier erasure made begin again")
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and asking.keys() & scan():
            time.sleep(_POLL_SECONDS)
