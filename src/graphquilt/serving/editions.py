"""A worker's loaded editions, and which of them is served."""

import logging
import mmap
import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Final, NamedTuple, Self

import pyarrow as pa

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.inputs.erased import Erased
from graphquilt.paths import memory_file
from graphquilt.pin import Chosen
from graphquilt.published.matching import Attributes
from graphquilt.reader import Run
from graphquilt.runs.records import RunRecord
from graphquilt.serving.answers import Answers
from graphquilt.serving.options import ServerOptions
from graphquilt.serving.shared import Shared

log = logging.getLogger(__name__)

_LINGERING_SECONDS: Final = 5


class Edition(NamedTuple):
    run: Chosen
    stock: dict[str, pa.Array]

    @property
    def table(self) -> pa.Table:
        """It has one row of lists."""
        lists = {type: pa.LargeListArray.from_arrays([0, len(ids)], ids) for type, ids in self.stock.items()}
        run = {"record": self.run.record.model_dump_json(), "generation": self.run.generation}
        return pa.table(lists, metadata=run)

    @classmethod
    def of(cls, table: pa.Table) -> Self:
        run = table.schema.metadata
        chosen = Chosen(RunRecord.model_validate_json(run[b"record"]), run[b"generation"].decode())
        return cls(chosen, {type: table[type][0].values for type in table.column_names})


@contextmanager
def written(table: pa.Table) -> Iterator[int]:
    """The descriptor of a file in memory, for another process."""
    with os.fdopen(memory_file("table"), "wb") as file:
        with pa.ipc.new_file(file, table.schema) as writer:
            writer.write_table(table)
        file.flush()
        yield file.fileno()


def mapped(descriptor: int) -> pa.Table:
    """It closes the descriptor."""
    with os.fdopen(descriptor, "rb"):
        return pa.ipc.open_file(pa.py_buffer(mmap.mmap(descriptor, 0))).read_all()


def let_go_later(run: Run) -> None:
    """Whoever last lets go of a run waits for the catalog to release it, so a thread of its own does that."""
    timer = threading.Timer(_LINGERING_SECONDS, [run].clear)
    timer.daemon = True
    timer.start()


class Editions:
    """Several may be loading at once, each in a thread."""

    def __init__(self, options: ServerOptions, shared: Shared) -> None:
        self.shared = shared
        self.approximate = options.approximate
        self.erased = Erased()
        self._options = options
        self._loaded: dict[int, Answers] = {}
        self._attributes: dict[str, Attributes | None] = dict.fromkeys(options.attributes)
        self._in_turn = ThreadPoolExecutor(1)

    def served(self) -> Answers:
        """A request asks once, and keeps to what it gets."""
        tried = None
        while (number := int(self.shared.edition)) != tried:  # It may be dropped just as we look.
            if answers := self._loaded.get(number):
                answers.hide(self.erased)
                return answers
            tried = number
        raise UnavailableError("no run is loaded yet; the server's log says what it is waiting for")

    @property
    def run_id(self) -> str | None:
        with suppress(UnavailableError):
            return self.served().run.id
        return None

    def load(self, number: int, edition: Edition, *, despite_losses: bool) -> None:
        """Warm it with every kind of search that this worker has been asked for."""
        others = list(self._loaded.values())
        others = [each for each in others[::-1] if each.run.chosen.night == edition.run.night]
        if alike := next((each for each in others if each.run.chosen.key == edition.run.key), None):
            run = alike.run
        elif alike := next(iter(others), None):
            run = alike.run._at(edition.run)
        else:
            run = Run(self._options.home, edition.run)
        answers = Answers(run, edition.stock, self._attributes, alike)
        served = self._loaded.get(int(self.shared.edition))
        searched, probes = (served.searched.copy(), served.accuracies.copy()) if served else (set(), {})
        try:
            answers.warm(self._options.preload, searched, probes)
        except (BlobLostError, UnavailableError) as error:
            is_for_good = isinstance(error, BlobLostError)
            is_new_stock = served and served.run is answers.run  # A 503 is better than what is sold out.
            if not (is_new_stock or (is_for_good and despite_losses)):
                raise
            log.warning("some searches may fail: %s", error)
        self._loaded[number] = answers

    def take(self, type: str, attributes: Attributes) -> None:
        """Requests keep to the last ones until these are warm."""

        def replace() -> None:
            try:
                self.served().warm_for(type, attributes)
            finally:
                self._attributes[type] = attributes

        self._attributes[type] = self._attributes[type] or attributes
        self._in_turn.submit(replace)

    def drop(self, number: int) -> None:
        let_go_later(self._loaded.pop(number).run)

    def close(self) -> None:
        for answers in list(self._loaded.values()):
            answers.run.close()
