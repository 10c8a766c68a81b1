"""Whatever takes a lock on the SQLite file of version 0.3. Each job is one transaction, and may be repeated.

A process that is paused keeps its locks. So this file is also a program, which does one job and has the
kernel kill it if that takes too long. It imports only the standard library, so that it starts quickly.
"""

import base64
import ctypes
import json
import signal
import sqlite3
import struct
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from typing import Any, Final, TypeAlias

Rows: TypeAlias = Sequence[Sequence[Any]]
Outcome: TypeAlias = tuple[str, Any]
"""Either "done" and the result, or "unavailable" or "damaged" and the reason."""

_FROZEN: Final = "leases_when_frozen"
_ADVICE: Final = "a newer graphquilt has taken this home over; repeat the run with it, and it gives it back"
_IS_LIVE: Final = "ends - ? BETWEEN 0 AND seconds + 1"
"""As those versions judged it, by the monotonic clock."""
_HAS_LEADER: Final = (
    f"SELECT 1 FROM entries JOIN leases ON lease = leases.id WHERE key = 'leader' AND {_IS_LIVE}"
)


def is_frozen(db: sqlite3.Connection) -> bool:
    return not _has_table(db, "leases")


def read(db: sqlite3.Connection, monotonic: float) -> tuple[int, Rows, Rows]:
    """The last revision, the live leases and the entries."""
    if not db.in_transaction:
        db.execute("BEGIN")
    if not _has_table(db, "clock"):
        return 1, [], []
    table = _FROZEN if _has_table(db, _FROZEN) else "leases"
    leases = db.execute(f"SELECT id, seconds FROM {table} WHERE {_IS_LIVE}", [monotonic]).fetchall()
    entries = db.execute("SELECT key, value, revision, lease FROM entries").fetchall()
    # A new lease takes its ID from the revision, and fences must go on growing.
    # This must not depend on the time, or two who move the catalog could begin two logs.
    numbers = db.execute(f"SELECT revision FROM clock UNION SELECT id FROM {table}")
    return max([1, *(number for (number,) in numbers)]), leases, entries


def freeze(db: sqlite3.Connection, monotonic: float) -> tuple[int, Rows, Rows] | None:
    """Make every later call of an earlier version fail, since each uses the table `leases`, and read."""
    db.execute("BEGIN IMMEDIATE")
    if not is_frozen(db):
        if db.execute(_HAS_LEADER, [monotonic]).fetchone():
            return None
        db.execute(f"ALTER TABLE leases RENAME TO {_FROZEN}")
        db.execute(f'CREATE VIEW leases AS SELECT * FROM "{_ADVICE}"')
    return read(db, monotonic)


def thaw(db: sqlite3.Connection, revision: int, leases: Rows, entries: Rows) -> None:
    """Let earlier versions go on from this state, unless the file has had it already."""
    db.execute("BEGIN IMMEDIATE")
    if not is_frozen(db) or db.execute("SELECT 1 FROM clock WHERE revision >= ?", [revision]).fetchone():
        return
    db.execute("DROP VIEW leases")
    db.execute(f"ALTER TABLE {_FROZEN} RENAME TO leases")
    db.execute("DELETE FROM entries")
    db.execute("DELETE FROM leases")
    db.executemany("INSERT INTO leases VALUES (?, ?, ?)", leases)
    db.executemany("INSERT INTO entries VALUES (?, ?, ?, ?)", entries)
    db.execute("INSERT OR REPLACE INTO clock VALUES (0, ?)", [revision])
    db.execute("UPDATE sqlite_sequence SET seq = ? WHERE name = 'leases'", [revision])


def do(job: str, uri: str, busy_seconds: float, arguments: Sequence[object]) -> Outcome:
    call: Callable[..., object] = globals()[job]
    try:
        with closing(sqlite3.connect(uri, uri=True, timeout=busy_seconds, isolation_level=None)) as db:
            db.execute("PRAGMA synchronous = FULL")
            result = call(db, *arguments)
            db.commit()
            return "done", result
    except sqlite3.OperationalError as error:
        return "unavailable", str(error)
    except sqlite3.DatabaseError as error:
        return "damaged", str(error)


def encode(message: object) -> bytes:
    return json.dumps(message, default=lambda data: {"bytes": base64.b64encode(data).decode()}).encode()


def decode(data: bytes) -> Any:
    return json.loads(data, object_hook=lambda wrapped: base64.b64decode(wrapped["bytes"]))


def die_after(seconds: int) -> None:
    """Only SIGKILL ends a process that is stopped, and only a timer of this kind can send it."""
    with suppress(OSError, AttributeError):
        library = ctypes.CDLL("librt.so.1")
        event = struct.pack("Pii", 0, signal.SIGKILL, 0).ljust(64, b"\0")  # C's `struct sigevent`.
        timer = ctypes.c_void_p()
        if library.timer_create(time.CLOCK_MONOTONIC, event, ctypes.byref(timer)) == 0:
            library.timer_settime(timer, 0, struct.pack("4l", 0, 0, seconds, 0), None)


def _has_table(db: sqlite3.Connection, name: str) -> bool:
    return bool(
        db.execute("SELECT 1 FROM sqlite_master WHERE type = 'table' AND name = ?", [name]).fetchone()
    )


if __name__ == "__main__":
    limit, order = decode(sys.stdin.buffer.read())
    die_after(limit)
    sys.stdout.buffer.write(encode(do(*order)))
