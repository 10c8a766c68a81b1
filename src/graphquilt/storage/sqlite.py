"""Reads the catalog that a folder home had up to version 0.3, which was one SQLite file."""

import secrets
import sqlite3
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Final

from graphquilt.errors import FirstVersionError, UnavailableError
from graphquilt.storage.catalog import CatalogDamagedError, Entry
from graphquilt.storage.commit_log import State, Term

_BUSY_SECONDS: Final = 10
_FROZEN: Final = "leases_when_frozen"
_IS_LIVE: Final = "ends - ? BETWEEN 0 AND seconds + 1"
"""As those versions judged it, by the monotonic clock."""
_HAS_LEADER: Final = (
    f"SELECT 1 FROM entries JOIN leases ON lease = leases.id WHERE key = 'leader' AND {_IS_LIVE}"
)


def freeze(file: Path) -> bool:
    """Make every later call of an earlier version fail, unless one is driving a run on this machine.

    Returns whether the file is frozen. Each of those calls uses the table `leases`.
    """
    with _errors(file), closing(_connect(file, "mode=rw")) as db:
        db.execute("PRAGMA synchronous = FULL")
        db.execute("BEGIN IMMEDIATE")
        if "leases" in _tables(db):
            _refuse_first_version(db)
            if db.execute(_HAS_LEADER, [time.monotonic()]).fetchone():
                return False
            db.execute(f"ALTER TABLE leases RENAME TO {_FROZEN}")
            db.execute('CREATE VIEW leases AS SELECT * FROM "a newer graphquilt has taken this home over"')
        db.execute("COMMIT")
    return True


def read(file: Path, now: float) -> State:
    """The catalog, with each lease that has not run out renewed `now`."""
    state = State(revision=1, written=now, log=secrets.token_hex(8), nonce=secrets.token_hex(8))
    with _errors(file), closing(_connect_to_read(file)) as db:
        db.execute("BEGIN")
        if "clock" not in (tables := _tables(db)):
            return state
        _refuse_first_version(db)
        leases = _FROZEN if _FROZEN in tables else "leases"
        for lease, seconds in db.execute(
            f"SELECT id, seconds FROM {leases} WHERE {_IS_LIVE}", [time.monotonic()]
        ):
            state.leases[lease] = Term(seconds, now)
        for key, value, revision, lease in db.execute("SELECT key, value, revision, lease FROM entries"):
            if lease is None or lease in state.leases:
                state.entries[key] = Entry(value, revision)
            if lease in state.leases:
                state.lease_of[key] = lease
        # A new lease takes its ID from the revision, and fences must go on growing.
        # This must not depend on the time, or two who move the catalog could begin two logs.
        numbers = db.execute(f"SELECT revision FROM clock UNION SELECT id FROM {leases}")
        state.revision = max([1, *(number for (number,) in numbers)])
    return state


def has_unfinished_run(file: Path) -> bool:
    """Whether an earlier version could still resume a run, or is taking the snapshot of one."""
    if is_frozen(file):
        return False
    entries = read(file, now=0).entries
    records = b"".join(entry.value for key, entry in entries.items() if key.startswith("runs/"))
    held = (key.split("/")[1].encode() for key in entries if key.startswith("holds/"))
    is_resumable = b'"state":"running"' in records or b'"state":"failed"' in records
    return is_resumable or any(space not in records for space in held)


def is_frozen(file: Path) -> bool:
    with _errors(file), closing(_connect_to_read(file)) as db:
        return "leases" not in _tables(db)


def _refuse_first_version(db: sqlite3.Connection) -> None:
    """Such a home is left as it is, so that its own version can still export from it."""
    for (record,) in db.execute("SELECT value FROM entries WHERE key GLOB 'runs/*'"):
        if b'"snapshot_cost"' in record and b'"terms"' not in record:
            raise FirstVersionError


def _connect_to_read(file: Path) -> sqlite3.Connection:
    """With no log beside it, nobody has the file open. Without `immutable`, SQLite would want to make one."""
    return _connect(file, "mode=ro" if Path(f"{file}-wal").exists() else "immutable=1")


def _connect(file: Path, how: str) -> sqlite3.Connection:
    return sqlite3.connect(f"{file.as_uri()}?{how}", uri=True, timeout=_BUSY_SECONDS, isolation_level=None)


def _tables(db: sqlite3.Connection) -> set[str]:
    return {name for (name,) in db.execute("SELECT name FROM sqlite_master WHERE type = 'table'")}


@contextmanager
def _errors(file: Path) -> Iterator[None]:
    try:
        yield
    except sqlite3.OperationalError as error:
        raise UnavailableError(f"waiting for the catalog at {file}: {error}") from error
    except sqlite3.DatabaseError as error:
        advice = "put it back, or start over with `graphquilt adopt`"
        raise CatalogDamagedError(f"{file} is damaged ({error}): {advice}") from error
