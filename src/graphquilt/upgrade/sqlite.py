"""Reads and freezes the catalog that a folder home had up to version 0.3, which was one SQLite file."""

import sqlite3
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, Final, NamedTuple

from graphquilt.errors import FirstVersionError, UnavailableError
from graphquilt.storage.catalog import CatalogDamagedError, Entry
from graphquilt.storage.catalog.commit_log import NotWrittenError, State, Term

_FROZEN_LEASES: Final = "leases_when_frozen"
_FREEZE: Final = f"""
PRAGMA synchronous = FULL;
BEGIN IMMEDIATE;
ALTER TABLE leases RENAME TO {_FROZEN_LEASES};
CREATE VIEW leases AS SELECT * FROM "a newer graphquilt has changed this home: upgrade this machine";
COMMIT;
"""
_BUSY_SECONDS: Final = 2
_IS_LIVE: Final = "ends - ? BETWEEN 0 AND seconds + 1"
"""As those versions judged it, by the monotonic clock."""


class Contents(NamedTuple):
    state: State
    is_frozen: bool
    """Whether those versions have been shut out of it, as the first step of a move."""


def read(file: Path, now: float) -> Contents:
    """Each lease that has not run out is renewed `now`. No writer's lock holds this up."""

    def version() -> int | None:
        with suppress(OSError):
            return None if Path(f"{file}-wal").exists() else file.stat().st_mtime_ns
        return None

    # With no log beside it, nobody has the file open. Then we need no lock, and no right to write.
    if before := version():
        found = _read(file, "immutable=1", now)
        if version() == before:
            return found
    return _read(file, "mode=ro", now)


def freeze(file: Path) -> None:
    """Make every later call of those versions fail, even on an open connection. Each uses the table `leases`.

    One that is inside a write would confirm it, whatever we did meanwhile. So that must end first.
    """
    try:
        uri = f"{file.as_uri()}?mode=rw"
        with closing(sqlite3.connect(uri, uri=True, timeout=_BUSY_SECONDS, isolation_level=None)) as db:
            try:
                db.executescript(_FREEZE)
            except sqlite3.OperationalError:
                db.rollback()
                if not db.execute("SELECT 1 FROM sqlite_master WHERE name = ?", [_FROZEN_LEASES]).fetchall():
                    raise
            db.execute("PRAGMA wal_checkpoint")  # One may have opened the file, and not yet its log.
    except sqlite3.DatabaseError as error:
        raise NotWrittenError(f"waiting for an earlier version to let go of {file}: {error}") from error


def _read(file: Path, how: str, now: float) -> Contents:
    try:
        with closing(sqlite3.connect(f"{file.as_uri()}?{how}", uri=True, isolation_level=None)) as db:
            db.execute("BEGIN")
            tables = {name for (name,) in db.execute("SELECT name FROM sqlite_master WHERE type = 'table'")}
            if "clock" not in tables:
                return Contents(State(revision=1, written=now), is_frozen=False)
            is_frozen = _FROZEN_LEASES in tables
            table = _FROZEN_LEASES if is_frozen else "leases"
            live = db.execute(f"SELECT id, seconds FROM {table} WHERE {_IS_LIVE}", [time.monotonic()])
            leases = {lease: Term(seconds, now) for lease, seconds in live}
            # A new lease takes its ID from the revision, and fences must go on growing.
            # This must not depend on the time, or two who move the catalog could begin two logs.
            numbers = db.execute(f"SELECT revision FROM clock UNION SELECT id FROM {table}")
            state = State(revision=max([1, *(number for (number,) in numbers)]), written=now, leases=leases)
            _add_entries(state, db.execute("SELECT key, value, revision, lease FROM entries").fetchall())
            return Contents(state, is_frozen)
    except sqlite3.OperationalError as error:
        raise UnavailableError(f"waiting for the catalog at {file}: {error}") from error
    except sqlite3.DatabaseError as error:
        advice = "put it back, or start over with `graphquilt adopt`"
        raise CatalogDamagedError(f"{file} is damaged ({error}): {advice}") from error


def _add_entries(state: State, rows: Sequence[Sequence[Any]]) -> None:
    for key, value, revision, lease in rows:
        # Such a home is left as it is, so that its own version can still export from it.
        if key.startswith("runs/") and b'"snapshot_cost"' in value and b'"terms"' not in value:
            raise FirstVersionError
        if lease is None or lease in state.leases:
            state.entries[key] = Entry(value, revision)
        if lease in state.leases:
            state.lease_of[key] = lease
