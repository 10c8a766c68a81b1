"""However two exports to one place interleave, `_SUCCESS` never stands over wrong files."""

import itertools
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from graphquilt.errors import UsageError
from graphquilt.export.destinations import CLAIM, SUCCESS, WRITING, Bucket, Claim, Folder, exporting
from graphquilt.inputs import s3


def claim(run, parts=1):
    """Every run writes "shared", as NumPy exports do, and a file of its own, as Parquet exports do."""
    return Claim(run_id=run, digest=run, parts=parts, files=("type/shared", f"type/{run}"))


def export(out, claim, part=0, **options):
    with exporting(out, claim, part, **options) as place:
        for name in claim.files[part :: claim.parts]:
            with place.writing(name) as path:
                path.write_text(claim.run_id)


def try_export(out, claim, parts):
    for part in parts:
        with suppress(UsageError):
            export(out, claim, part)


def finished_run(out):
    """The run that `_SUCCESS` vouches for, once its files have been checked."""
    place = Bucket(out, "") if out.startswith("s3://") else Folder(Path(out), "")
    names = {name for name in place.names() if not name.startswith("_")}
    if SUCCESS not in place.names():
        return None
    claimed = Claim.model_validate_json(place.read(CLAIM))
    assert {name: place.read(name).decode() for name in names} == dict.fromkeys(claimed.files, claimed.run_id)
    return claimed.run_id


class Interleaver:
    """Runs something else just before the n-th request or file operation of an export."""

    def __init__(self, monkeypatch):
        self.countdown, self.meanwhile, self.check = -1, None, None
        operations = {s3: ["upload", "delete", "list_under"], Path: ["replace", "rename", "mkdir", "rmdir"]}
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


@pytest.mark.parametrize("kind", ["renamed", "in place", "s3"])
@pytest.mark.parametrize(
    ("earlier", "slow", "other"),
    [
        (claim("old"), claim("a"), claim("b")),
        (claim("old"), claim("a"), claim("a")),
        (claim("b", 2), claim("a"), claim("b", 2)),
        (None, claim("a", 2), claim("b")),
        (None, claim("a", 2), claim("b", 2)),
    ],
    ids=["two runs", "one run twice", "a part is repeated", "parts and a whole", "parts of two runs"],
)
def test_an_export_may_be_overtaken_at_any_step(request, tmp_path, monkeypatch, kind, earlier, slow, other):
    root = request.getfixturevalue("s3_url") if kind == "s3" else tmp_path
    if kind == "in place":
        monkeypatch.setattr(Path, "is_mount", lambda _: True)
    interleaver = Interleaver(monkeypatch)
    for step in itertools.count():
        out = f"{root}/{step}"
        if earlier:
            try_export(out, earlier, range(earlier.parts))

        def overtake(out=out):
            try_export(out, other, range(other.parts))
            interleaver.check = lambda: finished_run(out)

        interleaver.countdown, interleaver.meanwhile = step, overtake
        try_export(out, slow, range(slow.parts))
        was_overtaken = interleaver.countdown < 0
        interleaver.countdown, interleaver.check = -1, None
        if not was_overtaken:
            assert step > 5
            assert finished_run(out) == "a"
            return
        finished_run(out)
        export(out, claim("next"))
        assert finished_run(out) == "next"


def test_a_killed_export_does_not_block_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / f"{claim('a').writer_prefix}1").mkdir()
    (tmp_path / f"{claim('a').writer_prefix}1" / "draft").touch()
    export(".", claim("b"))
    assert sorted(path.name for path in tmp_path.iterdir()) == [CLAIM, SUCCESS, "type"]


def test_an_interrupted_export_to_s3_can_be_repeated_and_names_its_marker_to_others(s3_url):
    with pytest.raises(KeyboardInterrupt), exporting(s3_url, claim("a"), 0):
        raise KeyboardInterrupt
    export(s3_url, claim("a"))
    with pytest.raises(UsageError, match=f"delete {s3_url}/{WRITING}") as refusal:
        export(s3_url, claim("b"))
    assert finished_run(s3_url) == "a"
    s3.delete(str(refusal.value).split()[-1])
    export(s3_url, claim("b"))
    assert finished_run(s3_url) == "b"


@pytest.mark.parametrize("url", ["gs://bucket/out", "s3:/bucket/out"])
def test_other_urls_are_refused(tmp_path, monkeypatch, url):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(UsageError, match="taken for a URL"):
        export(url, claim("a"))


def test_an_export_to_s3_can_take_over_from_a_killed_one(s3_url, caplog):
    with pytest.raises(KeyboardInterrupt), exporting(s3_url, claim("a"), 0):
        raise KeyboardInterrupt
    export(s3_url, claim("a"))
    assert f"{s3_url}/{WRITING}" in caplog.text
    export(s3_url, claim("b"), take_over=True)
    export(s3_url, claim("c"))
    assert finished_run(s3_url) == "c"


def test_the_draft_of_a_killed_export_is_removed_by_the_next_and_a_live_one_is_not(tmp_path):
    out = str(tmp_path / "out")
    killed = "import os, sys; from tests.export.test_export_races import *\n"
    killed += "with exporting(sys.argv[1], claim('a'), 0): os._exit(0)"
    subprocess.run([sys.executable, "-c", killed, out], check=True, cwd=Path(__file__).parents[2])
    [dead] = tmp_path.iterdir()
    with exporting(out, claim("b"), 0):
        [live] = tmp_path.iterdir()
        export(out, claim("c"))
        assert live.exists() and not dead.exists()
    assert [path.name for path in tmp_path.iterdir()] == ["out"]


def test_the_old_export_stays_if_the_new_one_cannot_be_renamed_into_place(tmp_path, monkeypatch):
    def rename(path, target):
        if path.name == "new":
            raise OSError("no room")
        return path.replace(target)

    export(out := str(tmp_path / "out"), claim("a"))
    monkeypatch.setattr(Path, "rename", rename)
    with pytest.raises(UsageError, match="no room"):
        export(out, claim("b"))
    assert finished_run(out) == "a"


def test_every_file_is_synced_before_success_is(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    export(str(out := tmp_path / "out"), claim("a"))
    before = synced[: synced.index((out / SUCCESS).stat().st_ino)]
    assert {path.stat().st_ino for path in out.rglob("*") if path.name != SUCCESS} <= set(before)
