"""Mends what earlier releases recorded about runs. It edits their JSON, so today's models may move on.

Each mend changes nothing that it has mended already, so the work can be interrupted at any commit.
"""

import json
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from copy import deepcopy
from typing import Any, Final, NamedTuple, TypeAlias

from graphquilt.errors import RefusedError
from graphquilt.storage.catalog import ABSENT, Catalog, Entry, value_of
from graphquilt.storage.catalog.versions import MENDED
from graphquilt.upgrade import doubts

Json: TypeAlias = dict[str, Any]

CONCERNED: Final = ("runs/", "queue/", "outputs/", doubts.DOUBT, doubts.SIZES)
"""No other key is ever mended."""
ECHO: Final = "-echo"
"""The end of each key that we have written only for 0.5 to read."""
_LAST_CODE_WITHOUT_AXES: Final = 100
"""The last builds of 0.4 had them."""
_SAVED: Final = "/saved"
_BEYOND_FLOATS: Final = 2**1100
"""Once a run had a saved partition, version 0.4 added these to its key in the queue and to its `nodes`."""
_SURELY_LISTED: Final = 50
"""Up to 0.4 the succession had only the last hundred runs, of which a few may have been promoted late."""


class Mend(NamedTuple):
    value: bytes | None
    """None if the key goes."""
    revision: int


def mend(catalog: Catalog) -> bool:
    """Returns whether that was still to be done. Earlier releases must have been shut out."""
    was_due = False
    while catalog.get(MENDED) is None:
        was_due = True
        for key, (value, revision) in (mends := find_mends(catalog)).items():
            expect = {key: revision, MENDED: ABSENT}
            if value is None:
                catalog.commit(expect=expect, delete=[key])
            else:
                catalog.commit(expect=expect, put={key: value})
        if not mends:
            for key in [key for key in catalog.scan("deliveries/") if key.endswith(ECHO)]:
                catalog.commit(expect={}, delete=[key])
            catalog.commit(expect={MENDED: ABSENT}, put={MENDED: b"1"})
    return was_due


def find_mends(catalog: Catalog) -> dict[str, Mend]:
    stored = catalog.scan("runs/")
    were = {key: run for key, entry in stored.items() if (run := _parsed(entry.value)) and "spec" in run}
    runs = {key.removeprefix("runs/"): deepcopy(run) for key, run in were.items()}
    for run in runs.values():
        if (nodes := run["spec"].get("nodes") or 0) >= _BEYOND_FLOATS:
            run["spec"]["nodes"] = nodes - _BEYOND_FLOATS or None
    rejected = {key.removeprefix("rejected/") for key in catalog.scan("rejected/")}
    _record_rollbacks(catalog, runs, rejected)
    _share_axes(runs, current=value_of(catalog, "current").decode())
    mends = {
        key: Mend(json.dumps(run, separators=(",", ":")).encode(), stored[key].revision)
        for key, was in were.items()
        if (run := runs[key.removeprefix("runs/")]) != was
    }
    for key in _doubts(catalog, runs, rejected) if rejected else ():
        if catalog.get(key) is None:
            mends[key] = Mend(b"1", ABSENT)
    mends |= _expired_outputs(catalog, {run["space"] for run in runs.values()})
    queue = catalog.scan("queue/")
    for key, entry in queue.items():
        if (plain := key.removesuffix(_SAVED)) not in (key, "queue"):
            if plain not in queue:
                mends[plain] = Mend(b"1", ABSENT)
            mends[key] = Mend(None, entry.revision)
    return mends


def _parsed(value: bytes) -> Json:
    """A damaged record is left as it is."""
    with suppress(ValueError):
        if isinstance(record := json.loads(value), dict):
            return record
    return {}


def _expired_outputs(catalog: Catalog, spaces: set[str]) -> dict[str, Mend]:
    """Upgraded readers record outputs, of which 0.5 says nothing when it deletes their runs."""
    succession, mends = value_of(catalog, "succession").decode().split(), {}
    for key, entry in catalog.scan("outputs/").items():
        output = _parsed(entry.value)
        has_expired = output.get("run_id") in succession and output["space"] not in spaces
        if has_expired and not output.get("run_has_expired"):
            mends[key] = Mend(json.dumps(output | {"run_has_expired": True}).encode(), entry.revision)
    return mends


def _record_rollbacks(catalog: Catalog, runs: dict[str, Json], rejected: set[str]) -> None:
    """A rollback of 0.3 neither marked the runs that it left, nor cleared its target."""
    succession = {*value_of(catalog, "succession").decode().split(), value_of(catalog, "current").decode()}
    begun, last_rollback = (int(value_of(catalog, key, b"0")) for key in ("order", "rollback"))
    for run_id, run in runs.items():
        if run["state"] != "published":
            continue
        if run_id in succession:
            if run.get("rolled_back"):
                run.update(rolled_back=False, exit_code=0)
        elif run["order"] <= last_rollback and not run.get("rolled_back"):
            is_recent = begun - run["order"] < _SURELY_LISTED
            if is_recent or _fingerprint(run) in rejected or _awaits_its_export(catalog, run):
                run.update(rolled_back=True, exit_code=RefusedError.exit_code)


def _awaits_its_export(catalog: Catalog, run: Json) -> bool:
    """Whether or not such a run was rolled back, it is far too old to be exported unasked."""
    export = _parsed(value_of(catalog, f"exports/{run['space']}/run"))
    return bool(export) and export.get("state") != "complete"


def _fingerprint(run: Json) -> str:
    return str(run["spec"]["snapshot"]["fingerprint"])


def _doubts(catalog: Catalog, runs: dict[str, Json], rejected: set[str]) -> Iterator[str]:
    """The keys for the rejected inputs that are known by their files alone, and not by their rows."""
    for run in runs.values():
        census = (run.get("facts") or {}).get("census") or {}
        if run.get("facts") and _fingerprint(run) in rejected and not census.get("checksum"):
            yield doubts.DOUBT
            if census:
                yield doubts.size_key(census["nodes"], census["edges"])
    for key, entry in catalog.scan("past/").items():
        past = _parsed(entry.value)
        is_gone = key.removeprefix("past/") not in runs and past.get("published", True)
        if is_gone and past.get("fingerprint") in rejected and not past.get("rows"):
            yield doubts.DOUBT


def _share_axes(runs: dict[str, Json], current: str) -> None:
    """Up to 0.4 a run had no axes. Each was fitted its own, which the runs of 0.5 that continued it took.

    So each space now goes by one run's: the current one's, or else its latest's. That run is kept meanwhile.
    """

    def source(run_id: str) -> str | None:
        """The run of 0.4 to which its axes were fitted, or a run that is gone, and may have been of 0.4."""
        while (run := runs.get(run_id)) and not _has_no_axes(run):
            if not _follows_on(run):
                return None
            run_id = run["continues"]
        return run_id

    leads_to = {run["space"]: run.get("continued_lineage") for run in runs.values() if _follows_on(run)}

    def space_of(run: Json) -> str:
        space: str = run["space"]
        while earlier := leads_to.get(space):
            space = earlier
        return space

    complete = [run for run in runs.values() if run.get("manifest") and not run.get("retired")]
    complete.sort(key=lambda run: (run["id"] == current, not run.get("axes_from"), run["order"]))
    lenders = {space_of(run): run for run in complete}
    for run in complete:
        lender = lenders[space_of(run)]
        if source(run["id"]) not in (None, source(lender["id"])) and not lender.get("axes_from"):
            run.setdefault("axes_from", lender["manifest"])
    for run in runs.values():
        if not run.get("manifest") and (axes := runs.get(run.get("continues", ""), {}).get("axes_from")):
            run["spec"]["axes_from"] = axes


def _has_no_axes(run: Json) -> bool:
    return bool(run["code_version"].isdecimal() and int(run["code_version"]) <= _LAST_CODE_WITHOUT_AXES)


def _follows_on(run: Json) -> bool:
    """Whether its vectors are comparable with those of the run that it continues."""
    return bool(run["spec"].get("previous")) and (run.get("facts") or {}).get("drift") is not None


class Converted:
    """A catalog whose records may not have been mended yet, as this release sees it.

    Implements `Catalog`. It gives each record as it will be once mended, at the revision that it has.

    Until that has been done, `admit` is called before each use, and `upgrade` before each change. That is
    also called before the first change in any case, since 0.6 needs no mending and must still be shut out.
    """

    def __init__(self, stored: Catalog, *, admit: Callable[[], None], upgrade: Callable[[], object]) -> None:
        self.stored = stored
        self._admit = admit
        self._upgrade = upgrade
        self.look_again()

    def look_again(self) -> None:
        self._is_mended = False
        self._needs_converting = True
        self._has_upgraded = False

    def get(self, key: str) -> Entry | None:
        if mend := self._mends(key).get(key):
            return None if mend.value is None else Entry(mend.value, mend.revision)
        return self.stored.get(key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        mends = self._mends(prefix)
        found = self.stored.scan(prefix)
        for key, (value, revision) in mends.items():
            if value is None:
                found.pop(key, None)
            elif key.startswith(prefix):
                found[key] = Entry(value, revision)
        return found

    def commit(
        self,
        *,
        expect: Mapping[str, int],
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        lease: int | None = None,
    ) -> int | None:
        self._before_writing()
        return self.stored.commit(expect=expect, put=put, delete=delete, lease=lease)

    def delete_prefix(self, prefix: str, fence: Mapping[str, int] | None = None) -> None:
        self._before_writing()
        self.stored.delete_prefix(prefix, fence)

    def __getattr__(self, name: str) -> Any:
        """Leases need no converting, nor does whatever else a kind of catalog offers."""
        return getattr(self.stored, name)

    def _is_old(self) -> bool:
        self._is_mended = self._is_mended or self.stored.get(MENDED) is not None
        if not self._is_mended:
            self._admit()
        return not self._is_mended

    def _mends(self, prefix: str) -> dict[str, Mend]:
        if not (self._needs_converting and self._is_old()):
            return {}
        if not any(prefix.startswith(each) or each.startswith(prefix) for each in CONCERNED):
            return {}
        mends = find_mends(self.stored)
        self._needs_converting = bool(mends)
        return mends

    def _before_writing(self) -> None:
        if self._is_old() or not self._has_upgraded:
            self._upgrade()
            self._has_upgraded = True
