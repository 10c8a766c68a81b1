"""`erase` takes nodes out of later runs, and says that nothing is left only once that is so."""

import json
import os
import shutil
import subprocess
import sys
import zlib
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import graphquilt
from graphquilt import HeldError, UsageError
from graphquilt.home import Home
from graphquilt.kernels.keys import Keys
from graphquilt.published.export import stamps
from graphquilt.runs import erasures
from graphquilt.runs.exporting import outputs
from graphquilt.storage.object_stores import locate
from tests.earlier_homes import command
from tests.export.test_every_night import TOP, Team
from tests.following.shop import MARKETS, QUIETLY, eventually, purchases, trade
from tests.inputs.reading import upload

GONE = [f"s-{name}-0c5e1d7a9b" for name in ("ann", "bob", "eve")]
SWEEPING_SECONDS = 120
"""A cluster's leader sweeps after the command has returned."""


class Erasing(Team):
    """Its lake never loses the rows of those who are erased."""

    def __init__(self, *places) -> None:
        super().__init__(*places)
        self.gone: list[str] = []
        for at, (name, rows) in enumerate(self.files.items()):
            self.write(name, rows, theirs(-1440 * at - 600))

    def write(self, name: str, *rows: pd.DataFrame) -> None:
        super().write(name, *rows)
        self.files[name].to_parquet(self.path(name), index=False, compression=None)

    def grow(self) -> None:
        minutes = 60 * self.hours
        self.write(f"date=2027-01-10/{self.hours}", trade(300, minutes, minutes + 60), theirs(minutes))
        self.hours += 1

    def erase(self, ids=GONE, type: str = "shopper", *flags: str) -> str:
        (file := self.folder / "ids.txt").write_text("".join(f"{id}\n" for id in ids))
        said = command(self.home, "erase", type, "--ids", file, *flags)
        self.gone += ids
        return said

    def expected(self) -> Counter:
        rows = pd.concat(self.files.values())
        return self.degrees_in(rows[~rows.src.isin(self.gone) & ~rows.dst.isin(self.gone)])

    def status(self) -> dict:
        return json.loads(command(self.home, "erase", "--status", "--json"))

    def holders(self) -> set[tuple[str, str]]:
        rows = self.status()["holders"]
        return {(row["kind"], row["name"].removeprefix(f"{self.folder}/")) for row in rows}

    def left(self) -> list[str]:
        return [each["left"] for each in self.status()["erasures"]]

    def run_status(self) -> dict:
        return json.loads(command(self.home, "status", "--json"))


def theirs(minutes: float) -> pd.DataFrame:
    return purchases(np.zeros(9, int), np.arange(9) * MARKETS, minutes).assign(src=GONE * 3)


def with_traces(*places: Path | str) -> list[str]:
    """The files that have one of the ids, also within a compressed part, or a hash by which runs know it."""
    keys = Keys.of(np.zeros(len(GONE), np.int32), pa.array(GONE, pa.large_string()))
    needles = [id.encode() for id in GONE] + [
        each.tobytes() for each in (*keys.words, *keys.hashes(["shopper"]))
    ]
    files = {}
    for place in places:
        if "://" in str(place):
            files |= objects_in(place)
        for path in (Path(folder, name) for folder, _, names in os.walk(place) for name in names):
            with suppress(OSError):
                files[str(path)] = path.read_bytes() if path.is_file() else b""
    return [
        name for name, data in files.items() if any(n in part for part in unpacked(data) for n in needles)
    ]


def objects_in(place: str) -> dict[str, bytes]:
    """The log is compacted in the background, so this starts again if an object goes while it reads."""
    store, prefix = locate(place)
    while True:
        paths = [each["path"] for each in store.list(prefix).collect()]
        with suppress(FileNotFoundError):
            return {path: bytes(store.get(path).bytes()) for path in paths}


def unpacked(data: bytes):
    yield data
    at = -1
    while (at := data.find(b"\x78\x01", at + 1)) >= 0:
        with suppress(zlib.error):
            yield zlib.decompressobj().decompress(memoryview(data)[at:])


@pytest.fixture
def shop(tmp_path) -> Erasing:
    return Erasing(tmp_path)


@pytest.mark.parametrize("where", ["folder", "bucket", "cluster"])
def test_once_it_says_that_nothing_is_left_no_byte_of_the_home_has_them(tmp_path, request, where):
    bucket = request.getfixturevalue("s3_url") if where == "bucket" else None
    home = request.getfixturevalue("cluster").home.path if where == "cluster" else bucket
    shop = Erasing(tmp_path, home)
    shop.ask("keep_runs = 2\nkeep_hours = 0\n", all='kind = "vectors"\nkeep = 2')
    places = shop.home, Home(shop.home).path, shop.out
    shop.nights("a", "b")
    shop.nights("step", incremental=True)
    assert with_traces(shop.home) and with_traces(shop.out)
    shop.erase()
    assert shop.holders() >= {
        ("run", "a"),
        ("run", "b"),
        ("cache", "b"),
        ("overlay", "b"),
        ("output", "out/all/a"),
    }

    shop.nights("c")
    assert shop.degrees() == shop.expected()
    assert shop.run_status()["forget_due"] == "2027-02-09"
    assert shop.left() == ["ids"]
    shop.nights("d", "e")
    eventually(lambda: shop.left() == ["trace"], SWEEPING_SECONDS)
    assert not with_traces(*places)
    shop.nights("f", forget=True)
    shop.nights("step-2", incremental=True)
    eventually(lambda: shop.left() == ["trace"], SWEEPING_SECONDS)
    shop.nights("g", "h")
    eventually(lambda: shop.status()["finished"], SWEEPING_SECONDS)
    assert shop.degrees() == shop.expected()
    assert not with_traces(*places)


def test_a_night_has_the_bits_of_a_lake_without_their_rows_and_the_cache_serves_again(shop, s3_url):
    def night(run_id: str, lake, home) -> dict:
        command(home, "run", lake, "--run-id", run_id, "--workers=1", "--partitions=2")
        return json.loads(command(home, "status", "--json"))

    upload(shop.lake, s3_url)
    night("a", s3_url, shop.home)
    shutil.copytree(shop.home, other := shop.folder / "other")
    shop.erase()
    for run_id in "bc":
        shop.grow()
        upload(shop.path(f"date=2027-01-10/{shop.hours - 1}").parent, f"{s3_url}/edges/date=2027-01-10")
        rows = pd.concat(shop.files.values())
        rows[~rows.src.isin(GONE)].to_parquet(copy := shop.folder / f"{run_id}.parquet")
        assert night(run_id, s3_url, shop.home)["digest"] == night(run_id, copy, other)["digest"]


@pytest.mark.parametrize("type", ["shopper", "product"])
def test_a_large_erasure_holds_no_night_and_excuses_no_later_loss(shop, type):
    shop.nights("a")
    ids = [f"s{each}" for each in range(720)] if type == "shopper" else list(range(180))
    for part in np.array_split(ids, 3):
        shop.erase(part.tolist(), type)
    shop.nights("b")
    assert shop.degrees() == shop.expected()
    shop.remove("date=2027-01-08/a")
    with pytest.raises(HeldError, match="2027-01-08"):
        shop.nights("c")


def test_a_small_erasure_excuses_no_lost_day(shop):
    shop.nights("a")
    shop.erase()
    shop.remove("date=2027-01-08/a")
    with pytest.raises(HeldError, match="2027-01-08"):
        shop.nights("b")


def test_a_large_erasure_excuses_no_rows_that_are_lost_on_the_same_night(shop):
    shop.nights("a")
    for part in np.array_split([f"s{each}" for each in range(720)], 3):
        shop.erase(part.tolist())
    shop.write("date=2027-01-08/a", shop.files["date=2027-01-08/a"][:2400])
    with pytest.raises(HeldError, match="of 2027-01-08"):
        shop.nights("b")


@pytest.mark.parametrize("shoppers", [2_000, 40_000])
@pytest.mark.parametrize("has_times", [False, True])
def test_an_erased_hub_excuses_the_shoppers_that_had_nothing_else_and_no_others(shop, shoppers, has_times):
    """All have the hub, and a third have nothing else. The larger graph is sampled."""
    draw = np.random.default_rng(0)
    regulars = np.arange(shoppers // 3, shoppers).repeat(4)
    products = regulars % MARKETS + MARKETS * draw.integers(1, 20, len(regulars))
    rows = pd.concat(
        [purchases(regulars, products, 0), purchases(np.arange(shoppers), np.zeros(shoppers, int), 0)]
    )
    rows = rows if has_times else rows.drop(columns="time")

    def night(run_id: str, rows: pd.DataFrame) -> None:
        rows.to_parquet(file := shop.folder / f"{run_id}.parquet")
        graphquilt.embed(file, shop.home, run_id=run_id, **QUIETLY).close()

    shop.ask("[checks]\nmax_drift = 2\nmax_recall_loss = 1\n")
    night("a", rows)
    shop.erase([0], "product")
    few = [f"s{each}" for each in range(shoppers * 2 // 3, shoppers)]
    with pytest.raises(HeldError, match="type 'shopper'"):
        night(
            "merged", rows.assign(src=rows.src.where(~rows.src.isin(few), "s" + rows.dst.astype(str) + "x"))
        )
    night("sound", rows)


def test_one_whose_rows_have_expired_still_makes_a_night_forget(shop):
    shop.ask("[run]\nforget_days = 0\n")
    shop.nights("a")
    assert "lacks 1 of them" in shop.erase(["long-gone"], "shopper", "--allow-unknown")
    shop.nights("b")
    assert shop.run_status()["forgot"]
    shop.nights("c")
    assert not shop.run_status()["forgot"] and not shop.run_status()["forget_due"]


@pytest.mark.parametrize("has_made_room", [False, True])
def test_a_run_is_resumed_with_the_list_that_it_began_with(shop, has_made_room):
    shop.nights("a")
    shop.erase(GONE[:1])
    shop.grow()
    shutil.copytree(shop.home, calm := shop.folder / "calm")
    shop.killed("b", "after-submission")
    shop.erase(GONE[1:])
    assert ("run", "b") in shop.holders()
    if has_made_room:
        shop.night("past", backfill=True, date="2027-01-08")
    shop.night("b")
    graphquilt.embed(shop.lake, calm, run_id="b", **QUIETLY).close()
    assert shop.run_status()["digest"] == json.loads(command(calm, "status", "--json"))["digest"]
    assert [row["ids_from"] for row in shop.status()["holders"] if row["name"] == "b"] == [2, 2]


def test_a_rollback_and_a_restore_bring_nobody_back_and_all_copies_are_named(shop):
    shop.ask("keep_runs = 1\n")
    shop.nights("a")
    command(shop.home, "backup", shop.folder / "before")
    command(shop.home, "upload", shop.lake, "store://lake")
    shop.erase()
    command(shop.home, "backup", shop.folder / "after")
    assert shop.holders() >= {("backup", "before"), ("backup", "after"), ("graph", "store://lake")}

    assert "as of" not in command(shop.home, "restore", shop.folder / "before")
    shop.nights("b", forget=True)
    shop.nights("c")
    assert shop.degrees() == shop.expected()
    assert shop.holders() == {("backup", "before"), ("backup", "after"), ("replaced", "home/blobs")}
    for name in "before", "home/blobs":
        shutil.rmtree(shop.folder / name)
    command(shop.home, "backup", shop.folder / "clean")
    assert shop.holders() == {("backup", "after")}
    assert not with_traces(shop.home, shop.folder / "clean")

    shop.home = shop.folder / "elsewhere"
    assert "erased nodes is whole only as of 20" in command(shop.home, "restore", shop.folder / "after")
    shop.nights("d")
    assert shop.degrees() == shop.expected()


def test_an_export_by_an_earlier_version_is_still_named_once_its_run_has_gone(shop):
    shop.ask("keep_runs = 1\n")
    command(shop.home, "run", shop.lake, "--run-id=a", "--workers=1", "--export", shop.folder / "old")
    with closing(Home(shop.home).catalog()) as catalog:
        catalog.delete_prefix("outputs/")  # It kept only the record that goes with the run.
    shop.erase()
    assert ("output", "old") in shop.holders()
    shop.nights("b", "c", forget=True)
    assert shop.holders() == {("output", "old")}


def only_outputs_are_left(shop: Erasing) -> set[str]:
    shop.erase()
    shop.nights("y", "z", forget=True)
    return {name for kind, name in shop.holders() if kind == "output"}


def killed_command(shop: Erasing, *words, **environment) -> None:
    words = sys.executable, "-m", "graphquilt", *words, "--home", shop.home
    environment = os.environ | {"GRAPHQUILT_CRASH_AT": "before-marking-export", **environment}
    assert subprocess.run(words, env=environment).returncode == -9


def test_an_output_is_named_however_many_have_come_after_it(shop, monkeypatch):
    monkeypatch.setattr(outputs, "REMEMBERED", 1)
    shop.ask("keep_runs = 1\n")
    for run_id in "abc":
        shop.nights(run_id)
        command(shop.home, "export", shop.out / run_id)
    assert only_outputs_are_left(shop) == {"out/a", "out/b", "out/c"}
    for run_id in "abc":
        shutil.rmtree(shop.out / run_id)
    command(shop.home, "export", shop.out / "a")
    assert shop.status()["finished"]


@pytest.mark.parametrize("has_work", [False, True])
def test_the_suspects_of_groups_that_were_killed_are_named(shop, has_work):
    shop.ask("keep_runs = 1\n")
    shop.nights("a")
    shop.out.mkdir()
    work = ["--work", shop.out / "work"] * has_work
    killed_command(shop, "groups", "shopper", "--workers=1", *work, TMPDIR=str(shop.out))
    [left] = {file.parent for file in shop.out.rglob("*.parquet")}
    assert only_outputs_are_left(shop) == {f"out/{left.name}"}
    shutil.rmtree(left)
    assert "output" not in dict(shop.holders())


def test_a_killed_export_is_still_named_once_its_repeat_has_been_refused(shop):
    shop.nights("a")
    killed_command(shop, "export", shop.out)
    shop.erase()
    with pytest.raises(UsageError, match="erasure"):
        command(shop.home, "export", shop.out)
    rows = shop.status()["holders"]
    assert 1 in [row["ids_from"] for row in rows if row["kind"] == "output"]


def test_an_export_of_a_run_that_was_opened_before_a_restore_is_named(shop):
    shop.nights("a")
    command(shop.home, "backup", shop.folder / "backup")
    with graphquilt.open(shop.home) as run:
        command(shop.home, "restore", shop.folder / "backup")
        run.export(shop.out)
    assert only_outputs_are_left(shop) == {"out"}


@pytest.mark.parametrize(("verb", "kind"), [("export", "output"), ("backup", "backup")])
def test_what_is_on_another_machines_disk_is_not_taken_for_deleted(shop, monkeypatch, verb, kind):
    shop.ask("keep_runs = 1\n")
    shop.nights("a")
    with monkeypatch.context() as elsewhere:
        elsewhere.setattr(stamps, "_identity", lambda folder: f"its own {folder}")
        command(shop.home, verb, shop.out)
    shutil.rmtree(shop.out)
    only_outputs_are_left(shop)
    assert shop.holders() == {(kind, "out")}
    command(shop.home, "outputs", "--abandon", shop.out)
    assert shop.status()["finished"]


def test_a_followers_folder_is_named_until_it_has_a_clean_night_or_is_given_up(shop):
    def folders() -> list[Path]:
        return [Path(name).parent for kind, name in shop.holders() if kind == "follower"]

    def follow(*words) -> None:
        with shop.followed(*words) as follower:
            shop.grow()
            follower.says("step ")
            follower.terminate()
            assert follower.wait() == 0

    shop.nights("a")
    follow("--state", state := shop.folder / "state")
    follow()
    shop.erase()
    shop.nights("b", forget=True)
    assert with_traces(state) and folders() == [Path("state")]
    follow("--state", state)
    assert not with_traces(state) and not folders()


def test_what_a_killed_snapshot_has_left_is_named(shop):
    shop.ask("keep_runs = 1\n")
    shop.nights("a")
    shop.erase()
    shop.nights("b", forget=True)
    shop.nights("c")
    assert shop.status()["finished"]
    shop.grow()
    shop.killed("d", "before-submission")
    assert with_traces(shop.home)
    assert [kind for kind, _ in shop.holders()] == ["leftovers"]


@pytest.mark.parametrize(
    ("keys", "column"), [('kind = "vectors"', "id"), (TOP, "source")], ids=["vectors", "table"]
)
def test_an_output_that_was_killed_before_an_erasure_is_begun_again(shop, keys, column):
    shop.ask(all=keys)
    shop.killed("a", "before-marking-export")

    def written() -> set[str]:
        return {id for file in shop.out.rglob("*.parquet") for id in pd.read_parquet(file)[column]}

    assert written() > set(GONE)
    shop.erase()
    command(shop.home, "promote", "a")
    assert shop.latest("all") == "a"
    assert written()
    assert not written() & set(GONE)


@pytest.mark.parametrize("then", ["nothing", "a repeat", "a night"])
def test_the_table_of_suspects_is_deleted_or_named(shop, then):
    work = shop.folder / "work"
    shop.ask(rings=f'kind = "groups"\ntype = "shopper"\nwork = "{work}/{{run}}"\nkeep = 1')
    if then == "nothing":
        shop.night("a")
    else:
        shop.killed("a", "before-marking-export")
        assert [*work.rglob("*.parquet")]
        shop.erase()
        assert ("output", "work/a") in shop.holders()
        if then == "a repeat":
            command(shop.home, "promote", "a")
        else:
            shop.nights("b")
        assert ("output", "work/a") not in shop.holders()
    assert shop.latest("rings")
    assert not [*work.rglob("*")]


def test_an_id_is_the_same_as_an_integer_and_as_text_and_only_of_its_type(tmp_path):
    with closing(Home(tmp_path).catalog()) as catalog, closing(Home(tmp_path).blobs()) as blobs:
        erasures.add(catalog, blobs, "a", pa.array([17, -3]))
        texts = pa.array(["17", "18", "019", "x", *map(str, range(100, 25_000))])
        found = erasures.add(catalog, blobs, "a", texts).loaded(blobs)
    assert [each.nodes for each in found.erasures] == [2, 24_903]
    assert found.among("a", pa.array([17, -3, 18, 19, 24_999])).tolist() == [True, True, True, False, True]
    assert found.among("a", pa.array(["17", "019", "19"], pa.large_string())).tolist() == [True, True, False]
    assert not found.among("b", pa.array([17])).any()
    assert not found.among("a", pa.arange(25_000, 5_000_000)).any()


def test_two_commands_at_once_lose_no_id(shop):
    shop.nights("a")
    for id in GONE:
        (shop.folder / id).write_text(f"{id}\ns1\n")
    words = sys.executable, "-m", "graphquilt", "erase", "shopper", "--home", shop.home, "--ids"
    commands = [subprocess.Popen([*words, shop.folder / id]) for id in GONE]
    assert [each.wait() for each in commands] == [0] * 3
    assert "erased 0 node(s) of type shopper, and 4 had been" in shop.erase([*GONE, "s1"])
    assert sum(each["nodes"] for each in shop.status()["erasures"]) == 4


@pytest.mark.parametrize(
    ("type", "ids", "complaint"),
    [
        ("shoper", GONE, "no node type 'shoper'"),
        ("product", ["17", "18", "guest", "19"], "guest"),
        ("shopper", [], "empty"),
        ("product", list(range(400)), "400 of the 400 nodes"),
        ("shopper", ["nobody", "17"], "no shopper of the run"),
        ("product", [10**9], "no product of the run"),
    ],
)
def test_a_mistake_erases_nothing(shop, type, ids, complaint):
    shop.night()
    with pytest.raises(UsageError, match=complaint):
        shop.erase(ids, type)
    assert shop.status() == {"finished": True, "erasures": [], "holders": []}


def test_a_cluster_that_is_restored_keeps_its_list(tmp_path, cluster):
    shop = Erasing(tmp_path, cluster.home.path)
    shop.nights("a")
    command(shop.home, "cluster", "backup", tmp_path / "catalog")
    shop.erase()
    command(shop.home, "cluster", "restore", tmp_path / "catalog", "--accept-loss")
    shop.nights("b")
    assert shop.degrees() == shop.expected()
