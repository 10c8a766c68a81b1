"""`pin` keeps readers on one run, whatever else is asked of the home."""

import json
import subprocess
import sys
from contextlib import suppress

import pytest

import graphquilt
from graphquilt.driver import recorder
from graphquilt.following.follower import OvertakenError
from graphquilt.home import Home
from graphquilt.pin import connected
from graphquilt.runs import stepping
from graphquilt.runs.ledger import Ledger
from tests.earlier_homes import command
from tests.following.shop import Shop, hour

TODAY = "date=2027-01-10"


def current(shop: Shop) -> str:
    with graphquilt.open(shop.home) as run:
        assert isinstance(run, graphquilt.Run)
        return run.id


def exit_code(shop: Shop, *words: object) -> int:
    return subprocess.run(
        [sys.executable, "-m", "graphquilt", *words, "--home", shop.home], check=False
    ).returncode


@pytest.mark.parametrize("where", ["folder", "cluster"])
def test_nothing_takes_the_place_of_a_pinned_step_until_it_is_unpinned(tmp_path, request, where):
    shop = Shop(tmp_path, request.getfixturevalue("cluster").home.path if where == "cluster" else None)
    shop.night()
    with shop.followed() as follower:
        shop.write(f"{TODAY}/0", hour(0))
        shop.wait_for()
        command(shop.home, "pin")
        pinned = current(shop)
        follower.says(f"run {pinned} is pinned")
        shop.write(f"{TODAY}/1", hour(1))
        with pytest.raises(graphquilt.HeldError, match="is pinned"):
            shop.night("second")
        assert exit_code(shop, "run", shop.lake, "--incremental") == 3
        for words in ["promote", "second"], ["rollback", "night"], ["pin", "second"]:
            assert exit_code(shop, *words) == 2
        assert current(shop) == pinned and json.loads(command(shop.home, "status", "--json"))["pinned"]
        command(shop.home, "unpin")
        shop.wait_for()
    command(shop.home, "promote", "second")
    assert current(shop) == "second"


def test_pinning_an_earlier_run_rolls_back_to_it_and_a_backup_has_the_pin(shop, tmp_path):
    shop.write(f"{TODAY}/0", hour(0))
    shop.night("bad")
    for _ in range(2):
        command(shop.home, "pin", "night")
    assert json.loads(command(shop.home, "status", "--json", "--run=bad"))["rolled_back"]
    command(shop.home, "backup", tmp_path / "backup")
    command(shop.home, "pin", "bad")
    assert current(shop) == "bad"
    command(shop.home, "unpin")
    assert "no run is pinned" in command(shop.home, "unpin")
    command(shop.home, "restore", tmp_path / "backup")
    with pytest.raises(graphquilt.HeldError, match="night is pinned"):
        shop.night("fresh", fresh=True)
    assert current(shop) == "night"


@pytest.mark.parametrize("what", ["night", "step"])
def test_a_pin_that_comes_just_before_a_commit_stops_it(shop, monkeypatch, what):
    def pin(point: str) -> None:
        if point in ("before-publication", "before-committing-step"):
            command(shop.home, "pin")

    monkeypatch.setattr(recorder if what == "night" else stepping, "crash_point", pin)
    shop.write(f"{TODAY}/0", hour(0))
    with pytest.raises(graphquilt.HeldError, match="night is pinned"):
        shop.night("second") if what == "night" else shop.step()
    assert current(shop) == "night"


def test_each_output_says_what_times_its_run_knew(tmp_path):
    shop = Shop(tmp_path)
    shop.write(f"{TODAY}/0", hour(0))
    shop.night(date="2027-01-09", window="2d")
    with graphquilt.open(shop.home) as night, shop.step() as step:
        night.export(tmp_path / "vectors")
        night.similar_all("product", tmp_path / "table", workers=1, progress=False)
        step.export(tmp_path / "step")
    newest = [
        f"{shop.files[name].time.max():%Y-%m-%dT%H:%M:%SZ}" for name in ("date=2027-01-09/a", f"{TODAY}/0")
    ]
    of_the_night = ["2027-01-09", "2027-01-08T00:00:00Z/2027-01-10T00:00:00Z", newest[0]]
    expected = [of_the_night, of_the_night, [None, "2027-01-08T00:00:00Z/..", newest[1]]]
    listed = json.loads(command(shop.home, "outputs", "--json"))["outputs"]
    claims = [json.loads((tmp_path / name / "_EXPORT").read_text()) for name in ("vectors", "table", "step")]
    for found in listed, claims:
        assert [[each[key] for key in ("date", "window", "newest_edge")] for each in found] == expected


def test_a_follower_that_always_comes_first_does_not_starve_a_pin(shop, monkeypatch):
    def overtaken(ledger, *arguments, **options):
        shop.write(f"date=2027-01-10/{len(tries)}", hour(len(tries)))
        tries.append(None)
        assert len(tries) < 4
        with suppress(OvertakenError):
            look()
        return change(ledger, *arguments, **options)

    expected, tries, change = shop.expected(), [], Ledger.change
    with shop.looking() as look, connected(Home(shop.home)) as (ledger, _):
        with monkeypatch.context() as patch:
            patch.setattr(Ledger, "change", overtaken)
            ledger.roll_back("night", pin=True)
        assert shop.degrees() == expected
        command(shop.home, "unpin")
        look()
    assert shop.degrees() == shop.expected()
