"""A worker's loaded editions, and which of them is served."""

import ctypes
import json
import mmap
import threading
from pathlib import Path
from typing import Final, NamedTuple, Self

import pyarrow as pa

from graphquilt.errors import UnavailableError
from graphquilt.reader import Run
from graphquilt.serving.answers import Answers
from graphquilt.serving.options import ServerOptions

_LINGERING_SECONDS: Final = 5
"""Whoever last lets go of a run waits for the catalog to release it. That should not be a request."""


class RunKey(NamedTuple):
    """After a restore, a run's blobs are in another place, and another run may get its ID."""

    id: str
    space: str
    generation: str


class Edition(NamedTuple):
    number: int
    run: RunKey
    stock: dict[str, pa.Array]

    def write(self, file: str) -> None:
        """As an Arrow table of one row, which has a list for each type."""
        lists = {type: pa.LargeListArray.from_arrays([0, len(ids)], ids) for type, ids in self.stock.items()}
        table = pa.table(lists, metadata={"edition": json.dumps([self.number, *self.run])})
        with pa.OSFile(file, "wb") as sink, pa.ipc.new_file(sink, table.schema) as writer:
            writer.write_table(table)

    @classmethod
    def read(cls, file: str) -> Self:
        with pa.OSFile(file) as source:
            table = pa.ipc.open_file(source).read_all()
        number, *run = json.loads(table.schema.metadata[b"edition"])
        return cls(number, RunKey(*run), {type: table[type][0].values for type in table.column_names})


class Shared(ctypes.Structure):
    """What the server's process writes, and all its workers see at once."""

    _fields_ = (("edition", ctypes.c_int64), ("up_to_date_at", ctypes.c_double))

    @classmethod
    def in_folder(cls, folder: Path) -> Self:
        with (folder / "shared").open("a+b") as file:
            file.truncate(ctypes.sizeof(cls))
            return cls.from_buffer(mmap.mmap(file.fileno(), 0))


class Editions:
    def __init__(self, options: ServerOptions, shared: Shared) -> None:
        self.shared = shared
        self._options = options
        self._loaded: dict[int, tuple[RunKey, Answers]] = {}

    def served(self) -> Answers:
        """A request asks once, and keeps to what it gets."""
        if not (number := self.shared.edition):
            raise UnavailableError("no run is loaded yet; the server's log says what it is waiting for")
        return self._loaded[number][1]

    @property
    def run_id(self) -> str | None:
        return self.served().run.id if self.shared.edition else None

    def load(self, edition: Edition) -> None:
        """Warm it with every kind of search that the served one has been asked for."""
        for number in list(self._loaded):
            if self.shared.edition < number < edition.number:  # It was outdated before it was served.
                del self._loaded[number]
        if edition.number in self._loaded:
            return
        key, served = self._loaded.get(self.shared.edition, (None, None))
        run = served.run if served and key == edition.run else Run(self._options.home, edition.run.id)
        answers = Answers(run, edition.stock)
        answers.warm(self._options.preload, served.searched.copy() if served else set())
        self._loaded[edition.number] = edition.run, answers

    def drop_earlier(self) -> None:
        for number in list(self._loaded):
            if number < self.shared.edition:
                threading.Timer(_LINGERING_SECONDS, self._loaded.pop, (number, None)).start()

    def close(self) -> None:
        for _, answers in list(self._loaded.values()):
            answers.run.close()
