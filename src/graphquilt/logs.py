"""Structured logs: one JSON object a line, naming the node, run, stage and task that it is about.

Modules log through `logging.getLogger(__name__)` as usual:

    with logs.context(run=run_id, stage="train", task="train/17"):
        log.info("saved", extra={"seconds": 4.2})
"""

import json
import logging
import os
import sys
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from datetime import UTC, datetime
from pathlib import Path

LEVEL_VARIABLE = "GRAPHQUILT_LOG_LEVEL"

MOST_REPEATS = 100
"""How many warnings or errors one line of code may log in a minute."""

_context: ContextVar[Mapping[str, object]] = ContextVar("context")
_STANDARD_FIELDS = {*vars(logging.makeLogRecord({})), "message", "asctime"}


@contextmanager
def context(**fields: object) -> Iterator[None]:
    """Add these fields to every line that this thread or coroutine logs inside the block."""
    token = _context.set({**_context.get({}), **fields})
    try:
        yield
    finally:
        _context.reset(token)


def configure(file: Path | None = None, **fields: object) -> None:
    """Send this process's logs to the file, or else to standard error, with these fields on every line."""
    handler = _LogFile(file) if file else logging.StreamHandler()
    handler.setFormatter(_JsonLines(fields))
    handler.addFilter(_Repeats())
    # Libraries log only warnings and errors, because some would log every request.
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("graphquilt").setLevel(os.environ.get(LEVEL_VARIABLE, "INFO").upper())


@contextmanager
def diverted_to(file: Path) -> Iterator[None]:
    """Send our own logs to the file inside the block. The rest of the caller's logging is left as it is."""
    handler = _LogFile(file)
    handler.setFormatter(_JsonLines({}))
    logger = logging.getLogger("graphquilt")
    level = logger.level
    logger.setLevel(os.environ.get(LEVEL_VARIABLE, "INFO").upper())
    logger.addHandler(handler)
    logger.propagate = False
    try:
        yield
    finally:
        logger.propagate = True
        logger.removeHandler(handler)
        logger.setLevel(level)
        handler.close()


class _LogFile(logging.FileHandler):
    """Drops the lines that the disk will not take, since no command may fail for its log."""

    def __init__(self, file: Path) -> None:
        super().__init__(file, delay=True)
        with suppress(OSError):
            self.stream = self._open()

    def emit(self, record: logging.LogRecord) -> None:
        with suppress(OSError):
            super().emit(record)

    def handleError(self, record: logging.LogRecord) -> None:
        if not isinstance(sys.exception(), OSError):
            super().handleError(record)

    def close(self) -> None:
        with suppress(OSError):
            super().close()


class _Repeats(logging.Filter):
    """Keeps a fault, or a stranger, from filling the disk with one complaint."""

    def __init__(self) -> None:
        super().__init__()
        self._began = time.monotonic()
        self._counts: Counter[tuple[str, int]] = Counter()

    def filter(self, record: logging.LogRecord) -> bool:
        if record.levelno < logging.WARNING:
            return True
        if time.monotonic() - self._began > 60:
            self._began = time.monotonic()
            self._counts.clear()
        place = (record.pathname, record.lineno)
        self._counts[place] += 1
        if self._counts[place] == MOST_REPEATS:
            record.repeats = "more of these are left out, for up to a minute"
        return self._counts[place] <= MOST_REPEATS


class _JsonLines(logging.Formatter):
    def __init__(self, fields: Mapping[str, object]) -> None:
        super().__init__()
        self._fields = fields

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.now(UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage(),
            **self._fields,
            **_context.get({}),
            **{name: value for name, value in vars(record).items() if name not in _STANDARD_FIELDS},
        }
        if record.exc_info:
            line["exception"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)
