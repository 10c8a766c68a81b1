"""The kept graph is only a cache: whatever befalls it or the lake, `--reread` gives the same run.

`CACHE_SEEDS=20 pytest tests/runs/test_cache.py` tries more histories.
"""

import itertools
import math
import os
import time
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.cluster import local
from graphquilt.dataflow import cache
from graphquilt.dataflow.transport import read_columns
from graphquilt.driver import driver
from graphquilt.driver.dealing import Dealer
from graphquilt.driver.schedule import Schedule
from graphquilt.errors import HeldError
from graphquilt.home import Home
from graphquilt.kernels.keys import Keys
from graphquilt.pipeline.held import RawArcs
from graphquilt.published.format import Manifest
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.formats import SPARE, STASHED
from tests.local_cluster import LocalCluster, eventually

DAY = 86_400
FIRST_DAY = 19_700
DAYS = 12
ROWS = 1000
"""Of a day, and of a split."""


@pytest.fixture(autouse=True)
def small_splits(monkeypatch):
    monkeypatch.setattr("graphquilt.inputs.splits.split_rows", lambda _: ROWS)


class Lake:
    """Each public method is something that may happen to it between two nights."""

    def __init__(self, path, seed):
        self.path = path
        self.random = np.random.default_rng(seed)
        self.names = itertools.count()
        self.today = FIRST_DAY - 1
        self.erased = []
        self.options = {"partitions": 4, "task_memory_gib": 0.001, "max_alignment_error": 10}
        for _ in range(DAYS):
            self.append()

    def append(self):
        self.today += 1
        for _ in range(2):
            self._add(self.today, self._rows(self.today, ROWS // 2))

    def slide(self):
        self.append()
        for file in min(self._files()).parent.iterdir():
            file.unlink()

    def add_late_rows(self):
        self._add(self.today - 3, self._rows(self.today - 3, 50))

    def compact(self):
        files = sorted(self._any_file().parent.iterdir())
        self._write(
            files[0].with_name(f"{next(self.names)}.parquet"), pa.concat_tables(map(self._read, files))
        )
        for file in files:
            file.unlink()

    def rewrite_unseen(self):
        """The file keeps its size and its time of modification."""
        file = self._any_file()
        before, rows = file.stat(), self._read(file)
        self._write(file, rows.set_column(rows.column_names.index("time"), "time", rows["time"][::-1]))
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        assert file.stat().st_size == before.st_size

    def deliver_twice(self):
        self._add(self.today - 6, self._read(max(self._files())))

    def lose_a_file(self):
        self._any_file().unlink()

    def erase(self):
        person = pc.max(self._read(self._any_file())["src"]).as_py()
        self.erased.append(person)
        for file in self._files():
            if pc.any(is_theirs := pc.equal((rows := self._read(file))["src"], person)).as_py():
                self._write(file, rows.filter(pc.invert(is_theirs)))

    def toggle_hubs(self):
        """Two giants, with equal rows between them. They outweigh the rest, and so change the layout."""
        size = 18_000
        rows = self._rows(self.today, size, src=["robot"] * size)
        pairs = {"src": ["robot"] * size, "dst": np.full(size, -1), "weight": np.ones(size)}
        equal = self._rows(self.today, size, **pairs, time=rows["time"].take(np.arange(size) % 50))
        self._toggle("edges/hubs.parquet", pa.concat_tables([rows[:3000], equal]))

    def toggle_oddities(self):
        """A type and a relation that shift the others' codes, with self-loops, zeros and stray times."""
        rows = self._rows(self.today, 300, src_type=["a"] * 300, relation=["a"] * 300)
        loops = rows.set_column(3, "dst_type", rows["src_type"]).set_column(1, "src", rows["dst"])
        ends = pa.array(np.where(np.arange(300) < 200, rows["dst"], 7))
        times = pa.array(np.where(np.arange(300) > 296, np.datetime64("2099-01-01", "s"), rows["time"]))
        odd = loops.set_column(4, "dst", ends).set_column(6, "time", times)
        self._toggle("edges/odd.parquet", odd.set_column(5, "weight", pa.array(np.arange(300) % 5 * 1e-50)))

    def toggle_listed_nodes(self):
        ids = [f"person-{number:06}" for number in range(550, 700)]
        self._toggle("nodes/all.parquet", pa.table({"type": ["shopper"] * len(ids), "id": ids}))

    def move_the_window(self):
        self.options["window"] = f"{self.random.integers(8 * 24, 11 * 24)}h"

    def change_a_setting(self):
        changes = [
            {"seed": 5, "weights": "literal"},
            {"partitions": int(self.random.integers(2, 7))},
            {"relation_weights": {"viewed": float(self.random.choice([0, 2]))}},
            {"holdout_share": 0.01},
            {"holdout_edges": 5},
        ]
        self.options |= changes[self.random.integers(len(changes))]

    def stay(self):
        pass

    def _rows(self, day, count, **given):
        people = self.random.integers(0, 600, count)
        names = [f"person-{person:06}" if person >= 12 else f"visitor-{day}-{person:02}" for person in people]
        columns = {
            "src_type": ["shopper"] * count,
            "src": ["someone-else" if name in self.erased else name for name in names],
            "relation": self.random.choice(["bought", "viewed"], count),
            "dst_type": ["item"] * count,
            "dst": people % 12 * 25 + self.random.integers(0, 25, count),
            "weight": self.random.lognormal(size=count),
            "time": (day * DAY + self.random.integers(0, DAY, count)).astype("datetime64[s]"),
        }
        return pa.table(columns | given)

    def _add(self, day, rows):
        self._write(self.path / f"edges/{day}/{next(self.names)}.parquet", rows)

    def _toggle(self, name, rows):
        file = self.path / name
        file.unlink() if file.exists() else self._write(file, rows)

    def _files(self):
        return sorted(self.path.glob("edges/*/*.parquet"))

    def _any_file(self):
        return self.random.choice(self._files())

    def _read(self, file):
        return pq.ParquetFile(file).read()

    def _write(self, file, rows):
        file.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(rows, file, compression="none", use_dictionary=False, store_schema=False)


EVENTS = [name for name in vars(Lake) if not name.startswith("_")]


def night(lake, home, **options):
    """The record of a run, which is made current whatever the checks say."""
    time.sleep(0.06)  # A file that has only just been written is not known again.
    run_id = f"run-{next(lake.names)}"
    date = str(np.datetime64(lake.today, "D"))
    with suppress(HeldError):
        graphquilt.embed(
            lake.path,
            home=home,
            run_id=run_id,
            date=date,
            workers=2,
            progress=False,
            **lake.options | options,
        ).close()
    with closing(Home(home).catalog()) as catalog:
        record = Ledger(catalog).run(run_id)
        Ledger(catalog).promote(run_id)
    return record


def outcome(home, record):
    sample = Manifest.read(Home(home).blobs(), record.manifest).row_sample
    return record.facts.model_dump(), len(record.concerns), sample.digest


def cached(home, record, output):
    blobs = Home(home).blobs()
    parts = range(len(cache.contents(blobs, record.cache)[output]))
    return [cache.find(blobs, record.cache, output, part) for part in parts]


def file_of(home, ref):
    return home / "blobs" / ref.space / ref.digest


def command(*words):
    return CliRunner().invoke(app, list(map(str, words)))


@pytest.mark.parametrize("seed", range(int(os.environ.get("CACHE_SEEDS", 2))))
def test_any_history_gives_the_runs_that_rereading_does(tmp_path, seed):
    lake = Lake(tmp_path / "lake", seed)
    homes = tmp_path / "kept", tmp_path / "reread"
    events = list(lake.random.permutation(EVENTS + [name for name in EVENTS if name.startswith("toggle")]))
    history = [[], *np.array_split(events, 10)]
    used = 0
    for happenings in history:
        for name in happenings:
            getattr(lake, name)()
        kept, reread = (night(lake, home, reread=home.name == "reread") for home in homes)
        assert outcome(homes[0], kept) == outcome(homes[1], reread), happenings
        assert reread.spec.cache is None and reread.borrows_from is None
        used += kept.spec.cache is not None
    assert used >= 6


@pytest.fixture
def lake(tmp_path):
    return Lake(tmp_path / "lake", seed=0)


def test_a_night_reads_and_copies_only_the_new_files(lake, tmp_path, monkeypatch):
    home = tmp_path / "home"
    night(lake, home)
    before = set(lake.path.glob("edges/*/*"))
    lake.slide()
    new = set(lake.path.glob("edges/*/*")) - before
    opened = set()
    really_open = Path.open
    monkeypatch.setattr(Path, "open", lambda path, *a, **k: opened.add(path) or really_open(path, *a, **k))
    second = night(lake, home)
    assert {path for path in opened if lake.path in path.parents} == new
    assert "the cache had 11 of the input's 12 splits" in command("status", "--home", home).output
    copied = sum(file.stat().st_size for file in (home / "blobs" / second.space).iterdir())
    assert copied < 1.5 * sum(file.stat().st_size for file in new)


def test_an_incremental_run_hands_on_no_cache_that_has_erased_rows(lake, tmp_path):
    home, person = tmp_path / "home", "someone-who-came-once"
    others = set(lake._files())
    lake._add(lake.today, lake._rows(lake.today, 3, src=[person] * 3))
    before = night(lake, home)
    arcs = cached(home, before, "collect.arcs")
    (set(lake._files()) - others).pop().unlink()
    refresh = night(lake, home, incremental=True)
    assert refresh.spec.cache.new_splits == 1
    keys = read_columns(Home(home).blobs(), Keys, cached(home, refresh, "number.keys"))
    assert person not in keys.in_full().ids(textual=True).to_pylist()
    assert not any(file_of(home, ref).exists() for ref in arcs)


def test_an_erased_person_leaves_the_cache_by_the_next_night(lake, tmp_path):
    home = tmp_path / "home"
    night(lake, home)
    lake.slide()
    before = night(lake, home)
    lake.erase()
    [person] = lake.erased

    def traces(record):
        keys = read_columns(Home(home).blobs(), Keys, cached(home, record, "number.keys"))
        copies = (
            file for file in home.glob(f"blobs/run-{'?' * 16}/*") if person.encode() in file.read_bytes()
        )
        return person in keys.in_full().ids(textual=True).to_pylist(), any(copies)

    assert traces(before) == (True, True)
    after = night(lake, home)
    assert after.state == "published" and after.spec.cache
    assert traces(after) == (False, False)
    arcs = read_columns(Home(home).blobs(), RawArcs, cached(home, after, "collect.arcs"))
    assert arcs.repeats.sum() == 2 * after.facts.edges
    assert all(after.owns(space.name) for space in home.glob("blobs/*.cache"))


def flip_every_section(file):
    file.write_bytes(bytes(byte ^ (at > 24) for at, byte in enumerate(file.read_bytes())))


@pytest.mark.parametrize("damage", [os.unlink, flip_every_section])
def test_a_damaged_cache_costs_only_time(lake, tmp_path, damage):
    home, calm = tmp_path / "home", tmp_path / "calm"
    last = night(lake, home)
    night(lake, calm)
    outputs = "collect.arcs", "collect.roll", "number.keys", "list_labels.kept"
    for what in (*outputs, "index", "copies", "everything"):
        blobs = Home(home).blobs()
        everything = cache.all_blobs(blobs, last.cache)
        copies = [ref for ref in everything if ref.size > 50_000 and not ref.space.endswith(".cache")]
        chosen = {"index": [last.cache], "copies": copies, "everything": everything}
        assert command("verify", "--home", home).exit_code == 0
        damaged = chosen.get(what) or cached(home, last, what)[-1:]
        for ref in damaged:
            damage(file_of(home, ref))
        # The list of the night's files is in the cache, but its steps need it too.
        assert command("verify", "--home", home, "--run", last.id).exit_code == (what == "everything"), what
        is_as_in_a_backup = damage is os.unlink and last.cache in damaged
        assert ("--reread" in command("verify", "--home", home).output) != is_as_in_a_backup, what
        lake.add_late_rows()
        last = night(lake, home)
        assert last.facts.digest == night(lake, calm).facts.digest, what
        assert not last.restarts


def test_copies_outlive_the_run_that_made_them_and_go_with_their_files(lake, tmp_path, monkeypatch):
    monkeypatch.setattr("graphquilt.runs.retention.NOTES_KEPT", 1)
    home = tmp_path / "home"
    first = night(lake, home)
    (home / "graphquilt.toml").write_text("keep_runs = 1\nkeep_hours = 0\n")
    for _ in range(3):
        lake.append()
        last = night(lake, home)
    assert first.id not in command("runs", "--home", home).output.split()
    assert [space.name for space in home.glob(f"blobs/{first.space}*")] == [first.space]
    assert "space(s)" not in command("adopt", "--home", home, "--delete-unknown").output
    assert all(file_of(home, ref).exists() for ref in cache.all_blobs(Home(home).blobs(), last.cache))

    for _ in range(DAYS):
        lake.slide()
    night(lake, home)
    night(lake, home)  # The last was held, and became current only after retention had run.
    assert not list(home.glob(f"blobs/{first.space}*"))


def test_a_backup_has_no_cache_and_a_rollback_does_without(lake, tmp_path):
    home, backup = tmp_path / "home", tmp_path / "backup"
    snapshot = night(lake, home).spec.snapshot
    assert command("backup", backup, "--home", home).exit_code == 0
    [space] = [space for space in backup.rglob("run-*") if space.suffix == ".cache" or len(space.name) == 20]
    assert {file.name for file in space.iterdir()} == {snapshot.listing.digest, snapshot.known_files.digest}
    assert command("verify", "--home", backup).exit_code == 0
    lake.slide()
    assert night(lake, home).facts.digest == night(lake, backup).facts.digest
    lake.slide()
    for each in (home, backup):
        assert command("rollback", "--home", each).exit_code == 0
    flags = ["--partitions", 4, "--max-alignment-error", 10, "--workers", 2]
    lake.options = {"partitions": 4, "max_alignment_error": 10}
    said = command("run", lake.path, "--home", backup, "--reread", *flags)
    assert night(lake, home).facts.digest[:16] in said.output


@pytest.mark.parametrize("is_small", [False, True])
def test_a_cache_that_is_lost_in_mid_run_costs_no_saved_partition(lake, tmp_path, monkeypatch, is_small):
    home, calm = tmp_path / "home", tmp_path / "calm"
    night(lake, home)
    night(lake, calm)
    lake._add(lake.today, lake._rows(lake.today, 10)) if is_small else lake.slide()
    expected = night(lake, calm)
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.lost_cache")
    monkeypatch.setenv("LOSING_HOME", str(home))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    found = night(lake, home)
    assert (tmp_path / "lost").exists() and found.spec.cache is None
    assert found.facts == expected.facts
    with closing(Home(home).catalog()) as catalog:
        starts = [entry.task for entry in Ledger(catalog).history(found) if entry.kind == "started"]
    assert sorted(task.number for task in starts if task.step == "train") == [0, 1, 2, 3]


def test_a_night_that_loses_its_cache_frees_its_scratch_before_it_begins_again(lake, tmp_path, monkeypatch):
    home = tmp_path / "home"
    night(lake, home)
    lake.slide()
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.lost_cache")
    monkeypatch.setenv("LOSING_HOME", str(home))
    monkeypatch.setenv("SPARED_STEP", "introduce")
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    assert night(lake, home).spec.cache is None
    assert (tmp_path / "lost").read_text() and not (tmp_path / "left").read_text()


def test_a_bucket_keeps_the_cache(lake, tmp_path, s3_url):
    for _ in range(2):
        lake.slide()
        last = night(lake, s3_url)
        assert last.facts == night(lake, tmp_path / "calm", reread=True).facts
    assert last.spec.cache.new_splits == 1
    assert all(last.owns(space) for space in Bucket(s3_url).folders("blobs") if space.endswith(".cache"))


def test_a_cluster_repairs_its_cache_and_does_not_wait_for_a_lost_one(lake, tmp_path, cluster):
    home = cluster.home.path

    def next_night():
        lake.slide()
        record = night(lake, home)
        assert record.facts == night(lake, tmp_path / "calm", reread=True).facts
        return record

    first = next_night()
    cluster.kill("store-0")
    cluster.wipe("store-0")
    cluster.start("store-0")
    with closing(cluster.home.blobs()) as blobs:
        refs = cache.all_blobs(blobs, first.cache)
        eventually(lambda: min(blobs.audit(refs, deep=False)) >= 2)
    second = next_night()
    assert second.spec.cache.new_splits == 1
    for node in cluster.names("store") + cluster.names("worker"):
        cluster.corrupt(node, cached(home, second, "collect.arcs")[0].digest)
    assert next_night().spec.cache is None


@pytest.fixture
def stores_that_work(tmp_path):
    home = Home(tmp_path / "cluster")
    nodes = [node for node in local._describe(3, 1) if node["roles"] != ["store"]]
    home.path.mkdir()
    local.create_cluster(
        home, [n | {"roles": ["worker", "store"]} if "worker" in n["roles"] else n for n in nodes]
    )
    cluster = LocalCluster(home.path, workers=3, stores=3)
    try:
        cluster.up()
        yield cluster
    finally:
        cluster.down()


def test_a_kept_halo_has_one_copy_goes_with_its_cache_and_is_not_missed(lake, tmp_path, stores_that_work):
    cluster, home = stores_that_work, stores_that_work.home.path
    for number in range(4):
        lake.add_late_rows()
        record = night(lake, home)
        assert record.facts == night(lake, tmp_path / "calm", reread=True).facts
        assert record.spec.keeps_halo == (number > 0) and not record.restarts
        if number == 2:
            with closing(cluster.home.blobs()) as blobs:
                for output in "stitch-1.whole", "last_stitch.patch":
                    assert blobs.audit(cached(home, record, output), deep=True) == [1] * 4
                cluster.kill("worker-0")
                cluster.wipe("worker-0")
                cluster.start("worker-0")
                eventually(lambda: min(blobs.audit(cache.outputs(blobs, record.cache), deep=False)) >= 2)  # noqa: B023
    with closing(cluster.home.blobs()) as blobs:
        eventually(lambda: [record.owns(each) for each in blobs.spaces() if "-spare" in each] == [True] * 2)
    assert command("verify", "--home", home).exit_code == 0


def test_a_sparse_graph_is_planned_again_only_on_its_first_night(lake, tmp_path):
    lake._add(lake.today, lake._rows(lake.today, 9000, dst=np.arange(9000) + 1000))
    assert night(lake, tmp_path / "home").restarts == 1
    lake.slide()
    second = night(lake, tmp_path / "home")
    assert not second.restarts and second.spec.cache


def test_a_graph_keeps_its_layout_and_its_cache_until_it_has_grown_by_a_tenth(lake, tmp_path):
    lake.options = {"task_memory_gib": 12_500 * 100 / 2**30, "max_alignment_error": 10}
    found = []
    for _ in range(4):
        record = night(lake, tmp_path / "home")
        found.append((record.partitions, record.spec.cache is not None))
        lake.append()
    assert found == [(4, False), (4, True), (8, False), (8, True)]


@pytest.mark.parametrize("stage", ["index", "stitch"])
def test_the_caches_give_way_to_a_run_that_waits_for_room(lake, tmp_path, monkeypatch, stage):
    usual, tight = tmp_path / "usual", tmp_path / "tight"
    night(lake, usual), night(lake, tight)
    lake.slide()
    expected = outcome(usual, night(lake, usual))
    give_up = time.monotonic() + 400
    waits = []

    old = set(tight.glob("blobs/*-collect.cache/*"))

    def lacks_room():
        caches = set(tight.glob("blobs/*-collect.cache/*"))
        return bool(caches & old if stage == "index" else caches)

    def start_if_there_is_room(dealer, state, held_back, start=Dealer._start_ready_tasks):
        if state.step.stage == stage and any(map(state.is_ready, state.due)) and lacks_room():
            waits.append(state)
        else:
            start(dealer, state, held_back)

    def advance_and_complain(schedule, advance=Schedule.advance):
        advance(schedule)
        if waits and lacks_room():
            assert time.monotonic() < give_up
            schedule.waiting_for = "waiting for 2 storage nodes; store-0: 507 No space left on device"

    with monkeypatch.context() as patch:
        patch.setattr(driver, "ROOM_SECONDS", 0.05)
        patch.setattr(Dealer, "_start_ready_tasks", start_if_there_is_room)
        patch.setattr(Schedule, "advance", advance_and_complain)
        second = night(lake, tight)
    assert waits and not second.cache and outcome(tight, second) == expected
    assert command("verify", "--home", tight).exit_code == 0
    lake.slide()
    assert outcome(tight, night(lake, tight)) == outcome(usual, night(lake, usual))


@pytest.mark.parametrize("disk", ["is nearly full", "has refused a put"])
def test_stashes_and_spares_give_way_before_the_cache_does(lake, tmp_path, monkeypatch, disk):
    """The disk ends a byte beyond what it holds when `publish` could begin, and that needs the room."""
    usual, tight = tmp_path / "usual", tmp_path / "tight"
    night(lake, usual), night(lake, tight)
    lake.slide()
    expected = outcome(usual, night(lake, usual))
    give_up = time.monotonic() + 400
    old = set(tight.glob("blobs/*"))
    in_the_way = []

    def as_on_a_cluster(*args, offered_to=driver.caches.offered_to):
        spec = offered_to(*args)
        return spec.model_copy(update={"cache": spec.cache.model_copy(update={"on_workers": True})})

    def lacks_room():
        return any(file.exists() for file in in_the_way)

    def start_if_there_is_room(dealer, state, held_back, start=Dealer._start_ready_tasks):
        assert time.monotonic() < give_up
        if state.step.name == "publish" and any(map(state.is_ready, state.due)):
            if not in_the_way:
                files = [*tight.glob(f"blobs/*{STASHED}/*"), *tight.glob(f"blobs/*{SPARE}/*")]
                in_the_way.extend(file for file in files if file.parent not in old)
            if lacks_room():
                return
        start(dealer, state, held_back)

    def advance_and_complain(schedule, advance=Schedule.advance):
        advance(schedule)
        if lacks_room():
            schedule.waiting_for = "waiting for 2 storage nodes; store-0: 507 No space left on device"

    with monkeypatch.context() as patch:
        patch.setattr(driver, "ROOM_SECONDS", 0.05)
        patch.setattr(driver.caches, "offered_to", as_on_a_cluster)
        patch.setattr(Dealer, "_start_ready_tasks", start_if_there_is_room)
        if disk == "is nearly full":
            patch.setattr(FolderBlobs, "free_bytes", lambda _: 1 if lacks_room() else 1 << 40)
        else:
            patch.setattr(Schedule, "advance", advance_and_complain)
            patch.setattr(driver, "LOOKS_FOR_ROOM", math.inf)
        second = night(lake, tight)
    spaces = {file.parent.name.split("-", 2)[2] for file in in_the_way}
    assert spaces >= {f"pack{STASHED}", f"last_stitch{SPARE}"}
    assert second.cache and outcome(tight, second) == expected
    assert command("verify", "--home", tight).exit_code == 0
    lake.slide()
    third = night(lake, tight)
    assert third.spec.cache and outcome(tight, third) == outcome(usual, night(lake, usual))


def test_with_low_disk_no_cache_outlasts_its_readers_and_no_bit_changes(lake, tmp_path, monkeypatch):
    usual, tight = tmp_path / "usual", tmp_path / "tight"
    night(lake, usual)
    arcs = cached(tight, night(lake, tight), "collect.arcs")
    (tight / "graphquilt.toml").write_text("run.low_disk = true")
    lake.slide()
    expected = outcome(usual, night(lake, usual))
    start_ready_tasks = Dealer._start_ready_tasks
    give_up = time.monotonic() + 300

    def once_the_caches_are_gone(dealer, state, held_back):
        assert time.monotonic() < give_up
        if state.step.stage != "stitch" or not any(tight.glob("blobs/*-collect.cache/*")):
            start_ready_tasks(dealer, state, held_back)

    assert all(file_of(tight, ref).exists() for ref in arcs)
    with monkeypatch.context() as patch:
        patch.setattr(Dealer, "_start_ready_tasks", once_the_caches_are_gone)
        second = night(lake, tight)
    assert second.spec.cache and not second.cache and outcome(tight, second) == expected
    assert command("verify", "--home", tight).exit_code == 0
    lake.slide()
    assert outcome(tight, night(lake, tight)) == outcome(usual, night(lake, usual))


def test_without_room_for_both_last_nights_cache_goes_before_the_stitch(lake, tmp_path, monkeypatch):
    usual, tight = tmp_path / "usual", tmp_path / "tight"
    night(lake, usual)
    arcs = cached(tight, night(lake, tight), "collect.arcs")
    lake.slide()
    expected = outcome(usual, night(lake, usual))
    start_ready_tasks = Dealer._start_ready_tasks
    give_up = time.monotonic() + 300

    def once_it_is_gone(dealer, state, held_back):
        assert time.monotonic() < give_up
        if state.step.stage != "stitch" or not any(file_of(tight, ref).exists() for ref in arcs):
            start_ready_tasks(dealer, state, held_back)

    with monkeypatch.context() as patch:
        patch.setattr(Dealer, "_start_ready_tasks", once_it_is_gone)
        patch.setattr(FolderBlobs, "free_bytes", lambda _: sum(ref.size for ref in arcs))
        assert outcome(tight, night(lake, tight)) == expected
    assert command("verify", "--home", tight).exit_code == 0
    lake.slide()
    third = night(lake, tight)
    assert third.spec.cache and outcome(tight, third) == outcome(usual, night(lake, usual))
