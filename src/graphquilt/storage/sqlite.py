"""The embedded catalog: one SQLite file, which the processes of one machine may share."""

import fcntl
import os
import random
import shutil
import sqlite3
import threading
import time
import weakref
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from graphquilt.errors import UnavailableError
from graphquilt.storage.catalog import ABSENT, Entry

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA foreign_keys = ON;
CREATE TABLE IF NOT EXISTS leases (id INTEGER PRIMARY KEY AUTOINCREMENT, seconds INTEGER, ends REAL);
CREATE TABLE IF NOT EXISTS entries (
    key TEXT PRIMARY KEY, value BLOB, revision INTEGER, lease INTEGER REFERENCES leases ON DELETE CASCADE
);
CREATE INDEX IF NOT EXISTS leased ON entries (lease) WHERE lease IS NOT NULL;
CREATE TABLE IF NOT EXISTS clock (id INTEGER PRIMARY KEY, revision INTEGER);
"""
_TICK = "INSERT INTO clock VALUES (0, 1) ON CONFLICT DO UPDATE SET revision = revision + 1 RETURNING revision"
_IS_LIVE = "(ends - monotonic() BETWEEN 0 AND seconds + 1)"
"""The processes of a machine share its monotonic clock, but the clock restarts at each boot. So a lease
that seems to have more time left than its whole length must date from before a boot.
"""
_BALLAST_BYTES = 1 << 20
_LAST_CHARACTER = "\U0010ffff"


def _adjust_ballast(ballast: Path) -> None:
    """SQLite must write even to be read. So we keep a file, and give up its space when the disk is full."""
    with suppress(OSError):
        free = shutil.disk_usage(ballast.parent).free
        if free < _BALLAST_BYTES:
            ballast.unlink()
        elif free > 4 * _BALLAST_BYTES and not ballast.exists():
            # A disk that compresses would not store zeros.
            ballast.write_bytes(random.randbytes(_BALLAST_BYTES))


_LOCK = threading.RLock()
_CATALOGS: "weakref.WeakSet[SqliteCatalog]" = weakref.WeakSet()


def _disconnect_all() -> None:
    """A child would inherit SQLite's record of its locks, but not the locks, and so corrupt the file."""
    _LOCK.acquire()
    for catalog in _CATALOGS:
        catalog.close()


os.register_at_fork(before=_disconnect_all, after_in_parent=_LOCK.release, after_in_child=_LOCK.release)


class SqliteCatalog:
    """Implements `Catalog`."""

    def __init__(self, path: Path | str) -> None:
        self._path = Path(path)
        self._path.parent.mkdir(parents=True, exist_ok=True)
        _adjust_ballast(Path(f"{path}-ballast"))
        self._lock = _LOCK
        self._connection: sqlite3.Connection | None = None
        with self._lock:
            _CATALOGS.add(self)
            _ = self._db

    @property
    def _db(self) -> sqlite3.Connection:
        if self._connection is None:
            db = sqlite3.connect(self._path, timeout=60, isolation_level=None, check_same_thread=False)
            db.create_function("monotonic", 0, lambda: time.monotonic())
            # SQLite does not wait for its lock while it switches a new file to WAL, so openers take turns.
            with Path(f"{self._path}-open").open("a") as turn, self._errors():
                fcntl.flock(turn, fcntl.LOCK_EX)
                db.executescript(_SCHEMA)
            self._connection = db
        return self._connection

    def get(self, key: str) -> Entry | None:
        return self._between(key, key).get(key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        return self._between(prefix, prefix + _LAST_CHARACTER)

    def commit(
        self,
        *,
        expect: Mapping[str, int],
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        lease: int | None = None,
    ) -> int | None:
        with self._transaction() as db:
            for key, expected in expect.items():
                found = db.execute("SELECT revision FROM entries WHERE key = ?", [key]).fetchone()
                if (found[0] if found else ABSENT) != expected:
                    return None
            live = "SELECT 1 FROM leases WHERE id = ?"
            if put and lease is not None and not db.execute(live, [lease]).fetchone():
                return None
            revision: int = db.execute(_TICK).fetchall()[0][0]
            db.executemany("DELETE FROM entries WHERE key = ?", [(key,) for key in delete])
            rows = [(key, value, revision, lease) for key, value in (put or {}).items()]
            db.executemany("INSERT OR REPLACE INTO entries VALUES (?, ?, ?, ?)", rows)
            return revision

    def delete_prefix(self, prefix: str) -> None:
        with self._transaction() as db:
            db.execute("DELETE FROM entries WHERE key BETWEEN ? AND ?", [prefix, prefix + _LAST_CHARACTER])

    def grant(self, seconds: int) -> int:
        with self._transaction() as db:
            insert = "INSERT INTO leases (seconds, ends) VALUES (?1, monotonic() + ?1) RETURNING id"
            return int(db.execute(insert, [seconds]).fetchall()[0][0])

    def renew(self, lease: int) -> bool:
        with self._transaction() as db:
            update = "UPDATE leases SET ends = monotonic() + seconds WHERE id = ?"
            return db.execute(update, [lease]).rowcount == 1

    def revoke(self, lease: int) -> None:
        with self._transaction() as db:
            db.execute("DELETE FROM leases WHERE id = ?", [lease])

    def close(self) -> None:
        with self._lock:
            if self._connection:
                self._connection.close()
                self._connection = None

    def _between(self, first: str, last: str) -> dict[str, Entry]:
        """Read without a write lock. Expired entries are hidden, and the next write removes them."""
        query = f"""SELECT key, value, revision FROM entries LEFT JOIN leases ON lease = leases.id
                   WHERE key BETWEEN ? AND ? AND (lease IS NULL OR {_IS_LIVE}) ORDER BY key"""
        with self._lock, self._errors():
            rows = self._db.execute(query, [first, last])
            return {key: Entry(value, revision) for key, value, revision in rows}

    @contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        with self._lock, self._errors(), self._db:
            self._db.execute("BEGIN IMMEDIATE")
            self._db.execute(f"DELETE FROM leases WHERE NOT {_IS_LIVE}")
            yield self._db

    @contextmanager
    def _errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.OperationalError as error:
            raise UnavailableError(f"waiting for the catalog at {self._path}: {error}") from error
