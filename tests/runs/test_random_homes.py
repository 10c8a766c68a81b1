"""Seeded homes of nights, steps, rollbacks, pins, erasures, outputs and uploads, whose stores then fail."""

import itertools
import random
from collections import Counter
from contextlib import closing, suppress

import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.home import Home
from graphquilt.pin import connected
from graphquilt.runs.steps import Steps
from tests.following.shop import Shop, hour
from tests.local_cluster import LocalCluster, eventually
from tests.runs.test_steps_upkeep import command, current
from tests.storage.test_whereabouts import hide_volume


class RandomHome:
    """Every kind of move comes at least once. It ends on a step, with no pin."""

    def __init__(self, folder, home, seed):
        self.shop, self.home = Shop(folder, home), home
        self.given = []
        self._random, self._numbers = random.Random(seed), itertools.count()
        home.mkdir(exist_ok=True)
        (home / "graphquilt.toml").write_text("keep_runs = 5\n")
        self._workers = None if (home / "cluster.toml").exists() else 1
        moves = [self.night, self.step, self.follow, self.roll_back, self.pin, self.export, self.upload]
        moves += [self.erase, *self._random.choices([self.step, self.follow, self.roll_back], k=2)]
        self._random.shuffle(moves)
        for move in self.night, self.follow, *moves, self.night, self.roll_back, self.follow, self.step:
            print(move.__name__)
            move()
            self.given.append(current(home))

    def new_rows(self):
        number = next(self._numbers)
        self.shop.write(f"date=2027-01-10/{number}", hour(number, count=60))
        return number

    def night(self):
        self.shop.night(f"night-{self.new_rows()}")

    def step(self, **options):
        self.shop.step(run_id=f"step-{self.new_rows()}", workers=self._workers, **options).close()

    def follow(self):
        before = current(self.home)
        self.new_rows()
        with self.shop.followed_here() as following:
            eventually(lambda: following.done() or current(self.home) != before)
        following.result()

    def roll_back(self):
        """To a step, since those are the most easily forgotten."""
        command(self.home, "rollback", self._random.choice([each for each in self.given if "." in each]))

    def pin(self):
        command(self.home, "pin", self._random.choice(self.given))
        command(self.home, "unpin")

    def erase(self):
        (ids := self.shop.folder / "ids.csv").write_text(f"id\ns{self._random.randrange(100)}\n")
        command(self.home, "erase", "shopper", "--ids", ids)

    def export(self):
        command(self.home, "export", self.shop.folder / f"export-{next(self._numbers)}")

    def upload(self):
        command(self.home, "upload", self.shop.lake, f"store://graph-{next(self._numbers)}")

    def read(self, run_id, home=None):
        with graphquilt.open(home or self.home, run_id) as run:
            return run.id, run.digest, [batch.to_pydict() for batch in run.scan()]

    def everything(self, home=None):
        """All that can be opened, and the stored graphs."""
        found = {run_id: self.read(run_id, home) for run_id in {None, *self.given}}
        return found | {"graphs": command(home or self.home, "graphs")}

    def lists(self, home=None):
        """What no reader opens, but steps and repeated commands need."""
        with connected(Home(home or self.home)) as (ledger, blobs):
            snapshots = [run.spec.snapshot for run in ledger.runs()]
            refs = [ref for each in snapshots for ref in (each.listing, each.known_files, each.erased_list)]
            return [bytes(blobs.read_whole(ref).data) for ref in refs if ref]


def passes(home, *words):
    return not CliRunner().invoke(app, [*words, f"--home={home}"]).exception


def copies_on_disks(cluster):
    """Of the blobs of vectors, steps and stored graphs."""
    patterns = "*-publish", "*-write_*", "*-overlay", "graph-*"
    return Counter(
        (path.parent.name, path.name)
        for name in cluster.names("store")
        for pattern in patterns
        for path in cluster.home.data_dir(name).glob(f"store/{pattern}/*")
    )


@pytest.mark.parametrize("seed", range(2))
def test_a_backup_of_any_home_reads_the_same(tmp_path, seed):
    built = RandomHome(tmp_path, tmp_path / "home", seed)
    before = built.everything(), built.lists()
    command(built.home, "backup", tmp_path / "backup")
    command(restored := tmp_path / "restored", "restore", tmp_path / "backup")
    assert (built.everything(restored), built.lists(restored)) == before
    command(restored, "verify")


@pytest.mark.parametrize("idle_cluster", [1], indirect=True)
def test_a_home_reads_the_same_once_every_store_is_replaced_and_it_is_restored(cluster, tmp_path):
    built = RandomHome(tmp_path, home := cluster.home.path, seed=2)
    before = built.everything(), built.lists()
    for name in cluster.names("store"):
        cluster.kill(name)
        cluster.wipe(name)
        cluster.start(name)
        cluster.wait_until_ready(name)
        eventually(lambda: passes(home, "verify"))
    assert (built.everything(), built.lists()) == before
    assert min(copies_on_disks(cluster).values()) >= 2

    command(home, "cluster", "backup", tmp_path / "catalog.gz")
    command(home, "cluster", "restore", tmp_path / "catalog.gz", "--accept-loss")
    eventually(lambda: passes(home, "verify"))
    assert (built.everything(), built.lists()) == before


def take_away(cluster: LocalCluster, names, how):
    """Returns the way back."""
    cluster.kill(*names)
    if how == "is down":
        return lambda: cluster.start(*names)
    with closing(cluster.home.catalog()) as catalog:
        mounts = [hide_volume(catalog, name, cluster.home.data_dir(name) / "store") for name in names]
    cluster.start(*names)
    eventually(
        lambda: all((each := cluster.report(name)) and "volume" in str(each.waiting) for name in names)
    )

    def bring_back():
        cluster.kill(*names)
        with closing(cluster.home.catalog()) as catalog:
            for mount in mounts:
                mount(catalog)
        cluster.start(*names)

    return bring_back


@pytest.mark.parametrize("idle_cluster", [1], indirect=True)
@pytest.mark.timeout(1200)
@pytest.mark.parametrize(("seed", "how"), [(3, "is down"), (4, "lacks its volume")])
def test_no_command_drops_anything_or_answers_wrongly_while_stores_are_away(cluster, tmp_path, seed, how):
    built = RandomHome(tmp_path, home := cluster.home.path, seed)
    before, stores = built.everything(), cluster.names("store")

    def state():
        with connected(Home(home)) as (ledger, _):
            return Steps(ledger).tip().line, [run.id for run in Steps(ledger).listed()]

    calm, said = state(), []
    for away in *itertools.combinations(stores, 2), stores:
        bring_back = take_away(cluster, away, how)
        with built.shop.followed_here(said.append) as following:
            for run_id in {None, *built.given}:
                with suppress(UnavailableError):
                    assert built.read(run_id) == before[run_id]
            with pytest.raises(UnavailableError):  # Nothing can be saved on one store.
                built.shop.step(run_id="meanwhile", workers=None, deadline="1s")
            assert not passes(home, "verify")
            assert "is lost" not in CliRunner().invoke(app, ["graphs", f"--home={home}"]).stdout
            for words in "runs", "status", "outputs", "erase --status", "cluster lost", "adopt":
                error = CliRunner().invoke(app, [*words.split(), f"--home={home}"]).exception
                assert isinstance(error, GraphquiltError | SystemExit | None), words
        following.result()
        bring_back()
        cluster.wait_until_ready(*away)
        assert state() == calm and not [each for each in said if "is lost" in each or "no list" in each]

    eventually(lambda: passes(home, "verify"))
    assert built.everything() == before
