"""Reading a stock list, though someone may be writing it."""

import logging
import time
from pathlib import Path
from typing import Final

import psutil
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError, UnavailableError
from graphquilt.inputs.values import integers_in
from graphquilt.published.filters import read_ids
from graphquilt.published.format import NodeType
from graphquilt.reader import Run
from graphquilt.settings import InputSettings

log = logging.getLogger(__name__)

_SETTLING_SECONDS: Final = 2


class StockFile:
    def __init__(self, type: str, path: Path) -> None:
        self.type = type
        self.ids: pa.Array | None = None
        """The last sound list."""
        self._path = path
        self._seen: tuple[int, ...] = ()
        self._seen_since = 0.0
        self._judged: tuple[object, ...] = ()
        self._mistake: str | None = None

    def refresh(self, run: Run) -> None:
        """Take the file's ids once it has stopped changing. After an error we keep those that we had."""
        version = self.version()
        if version != self._seen:
            self._seen, self._seen_since = version, time.monotonic()
        if (version, run.digest) != self._judged:
            if time.monotonic() - self._seen_since < _SETTLING_SECONDS and not self._is_old():
                return
            if _is_open_for_writing(self._path):
                raise UnavailableError(f"waiting for the program that is writing {self._path}")
            try:
                ids = self._read(run)
                if self.version() != version:
                    return
                self.ids, self._mistake = ids, None
            except BadInputError as error:
                self._mistake = str(error)
            self._judged = version, run.digest
        if self._mistake:
            raise BadInputError(self._mistake)

    def version(self) -> tuple[int, ...]:
        if not self._path.is_file():
            raise BadInputError(f"the stock list {self._path} is not a file")
        found = self._path.stat()
        return found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns

    def _is_old(self) -> bool:
        """Only a server that is starting goes by the file's own time, which may be another machine's."""
        return self.ids is None and time.time() - self._path.stat().st_ctime > _SETTLING_SECONDS

    def _read(self, run: Run) -> pa.Array:
        kind = run.kind(self.type)
        as_text = kind.model_copy(update={"textual": True})
        try:
            texts = read_ids(run, self._path, InputSettings.model_construct(), as_text, log.warning)
        except BadInputError as error:
            advice = "The server takes no options for its stock lists, so change the file itself"
            raise BadInputError(f"{error}. {advice}") from error
        texts = texts.filter(pc.not_equal(texts, ""))
        if not len(texts):
            raise BadInputError(f"the stock list {self._path} is empty")
        ids = as_ids(kind, texts)
        # The first line may be a header. A later one may be the last words of a writer that failed.
        if len(odd := texts[1:].filter(ids[1:].is_null())):
            raise BadInputError(f"{self._path}: the ids of {self.type} are int64, found {odd[0].as_py()!r}")
        return texts


def as_ids(kind: NodeType, texts: pa.Array) -> pa.Array:
    """A list is kept as text, since the next run may have another kind of id. What is no id becomes null."""
    return texts if kind.textual else integers_in(texts, padded=True)


def _is_open_for_writing(path: Path) -> bool:
    """By a process that we may inspect, such as `query > file` while the query is slow."""
    name = str(path.resolve())
    files = (
        file for process in psutil.process_iter(["open_files"]) for file in process.info["open_files"] or ()
    )
    return any(file.path == name and file.mode != "r" for file in files)
