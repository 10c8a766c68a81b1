"""However two exports to one place interleave, `_SUCCESS` never stands over wrong files."""

import itertools
import json
import os
from contextlib import suppress
from pathlib import Path

import pytest

from graphquilt.errors import UsageError
from graphquilt.export import staging
from graphquilt.export.bucket import Bucket
from graphquilt.export.options import ExportOptions
from graphquilt.export.places import TakenOverError, open_place
from tests.export.looking import contents, exported_run


def draft(place, run):
    """Every run writes one name that all use, as NumPy exports do, and one of its own, like Parquet."""
    for name in ("type/vectors.npy", f"int-00000-{run.encode().hex():0>12}.parquet"):
        with place.drafting(name) as file:
            file.write(run.encode())
    return place.drafts[-2:]


def commit(place, run, drafts):
    claim = staging.Claim.of(run, run, ExportOptions(place=""), drafts)
    staging.clear(place, claim, drafts)
    for each in drafts:
        place.reveal([each])
    staging.mark(place, claim, drafts)


def begun(out):
    (place := open_place(out)).create()
    staging.begin(place)
    return place


def export(out, run):
    commit(place := begun(out), run, draft(place, run))


def finished_run(out):
    """The run that `_SUCCESS` vouches for, once its files have been checked."""
    if "_SUCCESS" not in (found := contents(out)):
        return None
    claim = json.loads(found["_EXPORT"])
    files = {name: data.decode() for name, data in found.items() if not name.startswith("_")}
    assert files == dict.fromkeys(claim["files"], claim["run_id"])
    return claim["run_id"]


class Interleaver:
    """Runs something else just before the n-th request or file operation of an export."""

    def __init__(self, monkeypatch):
        self.countdown, self.meanwhile, self.check = -1, None, None
        operations = {Bucket: ["_our_errors"], Path: ["replace", "mkdir", "rmdir", "exists", "read_bytes"]}
        for owner, names in operations.items():
            for name in names:
                monkeypatch.setattr(owner, name, self._wrapped(getattr(owner, name)))

    def _wrapped(self, operation):
        def wrapped(*arguments, **options):
            countdown, self.countdown = self.countdown, -1
            if countdown == 0:
                self.meanwhile()
            elif countdown > 0:
                self.countdown = countdown - 1
            elif check := self.check:  # The process might die here, so the place must be sound already.
                self.check = None
                check()
                self.check = check
            return operation(*arguments, **options)

        return wrapped


@pytest.mark.parametrize(("earlier", "other"), [("old", "b"), ("old", "old"), ("old", "a"), (None, "b")])
def test_an_export_may_be_overtaken_at_any_step(place, monkeypatch, earlier, other):
    interleaver = Interleaver(monkeypatch)
    for step in itertools.count():
        out = place if earlier else f"{place}/{step}"
        if earlier:
            export(out, earlier)
            assert exported_run(out) == earlier

        def overtake(out=out):
            export(out, other)
            interleaver.check = lambda: finished_run(out)

        interleaver.countdown, interleaver.meanwhile = step, overtake
        with suppress(TakenOverError):
            export(out, "a")
        was_overtaken = interleaver.countdown < 0
        interleaver.countdown, interleaver.check = -1, None
        if not was_overtaken:
            assert step > 5
            assert exported_run(out) == "a"
            return
        # On S3 nothing can stop a deletion that was already on its way, which may take the mark.
        assert finished_run(out) or out.startswith("s3://")


def test_a_commit_may_be_repeated_by_another_worker_at_any_step(place, monkeypatch):
    interleaver = Interleaver(monkeypatch)
    for step in itertools.count():
        export(out := f"{place}/{step}", "old")
        drafts = draft(slow := begun(out), "a")

        def repeat(out=out, marker=slow.marker, drafts=drafts):
            with suppress(TakenOverError):  # The slow one has already finished.
                commit(open_place(out, marker), "a", drafts)
            assert finished_run(out) == "a"

        interleaver.countdown, interleaver.meanwhile = step, repeat
        with suppress(TakenOverError):
            commit(slow, "a", drafts)
        was_overtaken, interleaver.countdown = interleaver.countdown < 0, -1
        assert finished_run(out) == "a" or (was_overtaken and out.startswith("s3://"))
        if not was_overtaken:
            return


def test_drafts_are_invisible_and_those_of_a_killed_export_go_with_the_next(place):
    export(place, "old")
    draft(begun(place), "killed")
    assert finished_run(place) == "old"
    export(place, "next")
    assert exported_run(place) == "next"


def test_a_second_attempt_at_a_file_leaves_nothing_whether_it_is_early_or_late(place):
    zombie = open_place(place, (writer := begun(place)).marker)
    drafts = draft(writer, "a")
    early = draft(zombie, "a")
    commit(writer, "a", drafts)
    with pytest.raises(TakenOverError):
        draft(zombie, "a")
    with pytest.raises(TakenOverError):
        zombie.reveal(early)
    assert exported_run(place) == "a"


def test_an_export_that_has_lost_a_draft_spares_the_older(place):
    export(place, "old")
    drafts = draft(writer := begun(place), "a")
    writer.withdraw()
    writer.announce()
    with pytest.raises(TakenOverError):
        commit(writer, "a", drafts)
    assert finished_run(place) == "old"


def test_nothing_outside_a_folder_is_deleted_whatever_its_claim_lists(tmp_path):
    (tmp_path / "mine").mkdir()
    (tmp_path / "mine/notes").touch()
    (out := tmp_path / "out").mkdir()
    files = ["../mine/notes", str(tmp_path / "mine/notes"), "link/notes"]
    (out / "_EXPORT").write_text(json.dumps({"run_id": "", "digest": "", "files": files}))
    (out / "link").symlink_to(tmp_path / "mine")
    with pytest.raises(UsageError, match="holds link"):
        export(str(out), "a")
    (out / "link").unlink()
    export(str(out), "a")
    assert (tmp_path / "mine/notes").exists()


def test_every_file_is_synced_before_success_is(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    export(str(out := tmp_path / "out"), "a")
    before = synced[: synced.index((out / "_SUCCESS").stat().st_ino)]
    assert {path.stat().st_ino for path in out.rglob("*") if path.name != "_SUCCESS"} <= set(before)
