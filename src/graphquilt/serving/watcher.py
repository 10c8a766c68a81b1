"""Which edition should be served: the home's current run, with the last sound version of each stock list."""

from contextlib import ExitStack, closing

from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.home import Home
from graphquilt.reader import Run
from graphquilt.runs.ledger import Ledger
from graphquilt.serving.editions import Edition, RunKey
from graphquilt.serving.options import ServerOptions
from graphquilt.serving.stock import StockFile


class Watcher:
    def __init__(self, options: ServerOptions) -> None:
        self.edition: Edition | None = None
        self.run: Run | None = None
        self._options = options
        self._files = [StockFile(type, path) for type, path in options.only.items()]
        for file in self._files:
            file.version()  # A mistyped name is refused even if there is no run yet.
        self._connection = ExitStack()
        self._ledger: Ledger | None = None
        self._connected_to: tuple[object, ...] = ()
        self._opened: RunKey | None = None

    def look(self) -> list[Exception]:
        """Bring `edition` up to date as far as we can, and return whatever stood in the way."""
        problems: list[Exception] = []
        try:
            if (current := self._current()) and current != self._opened:
                self.run, self._opened = Run(self._options.home, current.id), current
        except (GraphquiltError, OSError) as error:
            self._disconnect()
            problems.append(error)
        if self.run is None or self._opened is None:
            return problems
        for file in self._files:
            try:
                file.refresh(self.run)
            except Exception as error:  # No file may keep us from a new run.
                problems.append(error)
        stock = {file.type: file.ids for file in self._files if file.ids is not None}
        is_new = self.edition is None or (self.edition.run, self.edition.stock) != (self._opened, stock)
        if is_new and len(stock) == len(self._files):
            number = self.edition.number + 1 if self.edition else 1
            self.edition = Edition(number, self._opened, stock)
        return problems

    def is_still_current(self) -> bool:
        """Whether the run of the last look is."""
        return self._current() == self._opened

    def _current(self) -> RunKey | None:
        home = Home(self._options.home, is_reader=True)
        if self._ledger is None or (home.generation, home.cluster) != self._connected_to:
            self._disconnect()
            if self.run is None and not home.exists():
                return None
            self._ledger = Ledger(self._connection.enter_context(closing(home.existing_catalog())))
            self._connected_to = home.generation, home.cluster
        record = self._ledger.current()
        if record is None and self.run:
            raise UnavailableError(f"{home.location} no longer has a current run")
        return RunKey(record.id, record.space, home.generation) if record else None

    def _disconnect(self) -> None:
        self._ledger = None
        self._connection.close()

    def close(self) -> None:
        self._disconnect()
        if self.run:
            self.run.close()
