"""The catalog that a folder home had up to version 0.3, which was one SQLite file."""

import json
import secrets
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

from graphquilt.errors import FirstVersionError, UnavailableError
from graphquilt.paths import PYTHON
from graphquilt.storage import sqlite_jobs
from graphquilt.storage.catalog import CatalogDamagedError, Entry
from graphquilt.storage.commit_log import State, Term
from graphquilt.storage.ownership import IDENTITY_KEY
from graphquilt.storage.sqlite_jobs import Outcome, Rows

_BUSY_SECONDS: Final = 10
_LIMITS_SECONDS: Final = (5, 20, 80, 320)
"""How long each try at a job may take. The later ones are for a slow disk."""
_PROGRAM: Final = (*PYTHON, "-I", "-S", sqlite_jobs.__file__)


def read(file: Path, now: float) -> State:
    """The catalog, with each lease that has not run out renewed `now`."""
    return _state(*_look(sqlite_jobs.read, file, time.monotonic()), now=now)


def freeze(file: Path, now: float) -> State | None:
    """Shut earlier versions out and read the catalog, unless one is driving a run on this machine."""
    found = _result(file, _apart(sqlite_jobs.freeze, file, "mode=rw", time.monotonic()))
    return _state(*found, now=now) if found else None


def thaw(file: Path, state: State) -> None:
    """Give earlier versions the catalog back. Its revision is then later than the log's."""
    leases = [(lease, seconds, time.monotonic() + seconds) for lease, (seconds, _) in state.leases.items()]
    entries = [(key, *entry, state.lease_of.get(key)) for key, entry in state.entries.items()]
    _result(file, _apart(sqlite_jobs.thaw, file, "mode=rw", state.revision + 1, leases, entries))


def is_frozen(file: Path) -> bool:
    return bool(_look(sqlite_jobs.is_frozen, file))


def unfinished_runs(state: State) -> set[str]:
    """The spaces of the runs that can be resumed. No run returns to those, and no space is used twice."""
    spaces = set()
    for key, entry in state.entries.items():
        with suppress(ValueError, LookupError, TypeError):
            if key.startswith("runs/") and (record := json.loads(entry.value))["state"] in (
                "running",
                "failed",
            ):
                spaces.add(record["space"])
    return spaces


def is_taking_a_snapshot(state: State) -> bool:
    records = b"".join(entry.value for key, entry in state.entries.items() if key.startswith("runs/"))
    held = (key.split("/")[1].encode() for key in state.entries if key.startswith("holds/"))
    return any(space not in records for space in held)


def _state(revision: int, leases: Rows, entries: Rows, *, now: float) -> State:
    state = State(revision=revision, written=now, nonce=secrets.token_hex(8))
    state.leases = {lease: Term(seconds, now) for lease, seconds in leases}
    for key, value, written_at, lease in entries:
        # Such a home is left as it is, so that its own version can still export from it.
        if key.startswith("runs/") and b'"snapshot_cost"' in value and b'"terms"' not in value:
            raise FirstVersionError
        if lease is None or lease in state.leases:
            state.entries[key] = Entry(value, written_at)
        if lease in state.leases:
            state.lease_of[key] = lease
    # All who move the catalog must give its log one name.
    state.log = state.entries.get(IDENTITY_KEY, Entry(b"unnamed", 0)).value.decode(errors="replace")
    state.old_runs = sorted(unfinished_runs(state))
    return state


def _look(job: Callable[..., object], file: Path, *arguments: object) -> Any:
    """With no log beside it, nobody has the file open. Then we need no lock, and no right to write."""

    def version() -> int | None:
        with suppress(OSError):
            return None if Path(f"{file}-wal").exists() else file.stat().st_mtime_ns
        return None

    if before := version():
        outcome = sqlite_jobs.do(job.__name__, f"{file.as_uri()}?immutable=1", 0, arguments)
        if version() == before:
            return _result(file, outcome)
    return _result(file, _apart(job, file, "mode=ro", *arguments))


def _apart(job: Callable[..., object], file: Path, how: str, *arguments: object) -> Outcome:
    """Do the job in a process that is killed if it is paused, so that its locks end."""
    order = (job.__name__, f"{file.as_uri()}?{how}", _BUSY_SECONDS, arguments)
    with suppress(OSError):
        for limit in _LIMITS_SECONDS:
            given = sqlite_jobs.encode((limit, order))
            ended = subprocess.run(_PROGRAM, input=given, capture_output=True, start_new_session=True)
            if ended.returncode != -signal.SIGKILL:
                break
        else:
            return "unavailable", "it does not answer"
        with suppress(ValueError):
            kind, result = sqlite_jobs.decode(ended.stdout)
            return kind, result
    return sqlite_jobs.do(*order)  # No Python can be started, as in some servers that embed it.


def _result(file: Path, outcome: Outcome) -> Any:
    kind, result = outcome
    if kind == "unavailable":
        raise UnavailableError(f"waiting for the catalog at {file}: {result}")
    if kind == "damaged":
        advice = "put it back, or start over with `graphquilt adopt`"
        raise CatalogDamagedError(f"{file} is damaged ({result}): {advice}")
    return result
