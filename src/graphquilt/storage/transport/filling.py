"""A store's answer to a task that asks it to fetch blobs from the home."""

import secrets
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from http import HTTPStatus
from typing import Final

from graphquilt.errors import GraphquiltError
from graphquilt.storage.blobs.disk import Fill
from graphquilt.storage.blobs.parts import NOTHING
from graphquilt.storage.formats import BlobRef
from graphquilt.storage.transport.session import CHUNK_SECONDS, Parts, RefusalError

SILENT_SECONDS: Final = 2.0
_PROBE_SECONDS: Final = 1.0


def filling(fill: Fill, refs: Sequence[BlobRef], *, deep: bool) -> Parts:
    """A fetch may take any time while the home answers. If it is silent, another store should try."""
    fetch = _begin(fill, refs, deep=deep)
    while wait([fetch], timeout=CHUNK_SECONDS).not_done:
        if refs and _probes.setdefault(fill, _Probe(fill)).is_silent(refs[0]):
            raise RefusalError(HTTPStatus.BAD_GATEWAY, "the home does not answer this store")
        yield NOTHING  # A sign of life, or the client would ask another store as well.
    try:
        fetch.result()
    except (GraphquiltError, OSError) as error:
        raise RefusalError(HTTPStatus.BAD_GATEWAY, error) from error


def _begin(fill: Fill, refs: Sequence[BlobRef], *, deep: bool) -> Future[None]:
    thread = ThreadPoolExecutor(1)
    fetch = thread.submit(fill, refs, deep=deep)
    thread.shutdown(wait=False)
    return fetch


class _Probe:
    """Asks the home for a blob that it cannot have. All the waiting requests share one question."""

    def __init__(self, fill: Fill) -> None:
        self._fill = fill
        self._digest = secrets.token_hex(32)
        self._lock = threading.Lock()
        self._asked_at = self._last_took = 0.0
        self._question: Future[None] | None = None

    def is_silent(self, like: BlobRef) -> bool:
        with self._lock:
            age = time.monotonic() - self._asked_at
            if self._question and not self._question.done():
                return age >= max(SILENT_SECONDS, 3 * self._last_took)  # The home may be slow for all.
            if age >= _PROBE_SECONDS:
                self._asked_at = time.monotonic()
                self._question = _begin(self._fill, [like._replace(digest=self._digest)], deep=False)
                self._question.add_done_callback(self._note_answer)
            return False

    def _note_answer(self, _: Future[None]) -> None:
        self._last_took = time.monotonic() - self._asked_at


_probes: dict[Fill, _Probe] = {}
