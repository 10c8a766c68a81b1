"""Outputs, steps, pins and an erasure give on someone else's Dask or Ray just what they give embedded."""

import secrets
import signal
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.home import Home
from tests.engines.stock_dask import StockDask
from tests.engines.test_ray import StockRay
from tests.export.looking import contents
from tests.export.test_every_night import TOP
from tests.faults.commands import Commands
from tests.runs.test_erasing import Erasing, with_traces

NAMES = "features", "top", "alike", "rings"


@pytest.fixture(params=["dask", pytest.param("ray", marks=pytest.mark.integration)])
def engine(request, tmp_path, s3_url, monkeypatch):
    """The scheduler's address, and the folder that has its workers' disks."""
    if request.param == "dask":
        with closing(StockDask(tmp_path / "dask", {})) as dask:
            dask.start_scheduler()
            dask.start_worker("a")
            dask.start_worker("b")
            dask.wait_for_workers(2)
            yield dask.address, dask.folder
        return
    monkeypatch.setenv("RAY_AUTH_MODE", "token")
    monkeypatch.setenv("RAY_AUTH_TOKEN", secrets.token_hex())
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:  # Ray's sockets need a short path.
        ray = StockRay(Path(folder), {})
        try:
            ray.start("--head", f"--port={ray.head.split(':')[1]}", "--include-dashboard=false")
            ray.start(f"--address={ray.head}")
            yield f"ray://{ray.head}", ray.folder
        finally:
            for node in ray.nodes:
                ray.signal(node, signal.SIGKILL)
                node.wait()


class Week(Erasing):
    def __init__(self, folder: Path, bucket: str, scheduler: str = "") -> None:
        folder.mkdir()
        super().__init__(folder, f"{bucket}/home", f"{bucket}/out")
        self.where = ["--scheduler", scheduler] if scheduler else []
        keys = (
            'kind = "vectors"',
            f'{TOP}exclude_edges = "{self.lake}"',
            'kind = "similar"\ntype = "shopper"',
            'kind = "groups"\ntype = "shopper"',
        )
        kept = {name: f"{each}\nkeep = 1" for name, each in zip(NAMES, keys, strict=True)}
        self.ask("keep_runs = 1\nkeep_hours = 0\n", **kept)

    def do(self, *words: object, expect: int = 0, **environment: str) -> str:
        code, output, errors = Commands(self.folder, environment, self.home).attempt(*words)
        assert code == expect, errors
        return output

    def run(self, run_id: str, *more: str, **options) -> None:
        where = self.where or ["--workers=2"]
        self.do("run", self.lake, "--run-id", run_id, "--partitions=2", *where, *more, **options)

    def delivered(self) -> dict[str, object]:
        """The current run's digest, and the bytes of its outputs."""
        found = {"digest": self.run_status()["digest"]}
        for name in NAMES:
            files = contents(f"{self.out}/{name}/{self.latest(name)}")
            found[name] = {path: data for path, data in files.items() if path.endswith(".parquet")}
            assert found[name]
        return found


def live(week: Week) -> list[dict[str, object]]:
    seen = []
    week.run("a")
    seen.append(week.delivered())
    with week.followed() as follower:
        week.grow()
        week.wait_for()

        week.do("pin")
        week.run("b", expect=3)
        assert week.latest("top") == "a"
        week.do("unpin")
        week.do("promote", "b", *week.where)
        assert {week.latest(name) for name in NAMES} == {"b"}
        seen.append(week.delivered())

        week.grow()
        week.run("killed", GRAPHQUILT_CRASH_AT="after-receipts", expect=-signal.SIGKILL)
        assert with_traces(week.home) and with_traces(week.out)
        week.erase()
        assert ("run", "killed") in week.holders()
        week.do("cancel", "killed", *week.where)
        week.run("c")
        assert not with_traces(week.out)
        assert not week.status()["finished"]
        seen.append(week.delivered())

        week.run("d", "--forget", GRAPHQUILT_CRASH_AT="before-marking-export", expect=-signal.SIGKILL)
        week.run("d", "--forget")
        seen.append(week.delivered())
        week.grow()
        week.wait_for()
        follower.terminate()
        assert follower.wait() == 0
    week.grow()
    week.run("step", "--incremental")
    assert week.run_status()["run_id"] == "step" and week.degrees() == week.expected()
    week.run("e")
    seen.append(week.delivered())
    assert week.status()["finished"], week.status()
    return seen


@pytest.mark.integration  # It takes several minutes.
@pytest.mark.timeout(1800)
def test_a_week_is_the_same_as_embedded_and_the_workers_keep_nobody_who_was_erased(tmp_path, s3_url, engine):
    address, disks = engine
    week = Week(tmp_path / "guest", f"{s3_url}/guest", address)
    seen = live(week)
    assert not with_traces(week.home, week.out, disks)
    assert seen == live(Week(tmp_path / "embedded", f"{s3_url}/embedded"))


@pytest.mark.parametrize("then", ["cleared", "gone"])
def test_an_erasure_is_not_finished_while_a_killed_drivers_workers_keep_its_scratch(
    tmp_path, s3_url, engine, then
):
    address, disks = engine
    week = Week(tmp_path / "shop", s3_url, address)
    Home(week.home).top().put("graphquilt.toml", b"keep_runs = 1\nkeep_hours = 0\n")
    week.night("a")
    week.run("killed", GRAPHQUILT_CRASH_AT="before-publication", expect=-signal.SIGKILL)
    week.erase()
    week.do("cancel", "killed", "--unpublished", expect=1)
    week.nights("b", "c", forget=True)
    assert with_traces(disks) and not with_traces(week.home)
    assert {kind for kind, _ in week.holders()} == {"workers"}

    if then == "cleared":
        week.run("d")
        assert not with_traces(disks)
    else:
        for _, name in week.holders():
            assert not week.status()["finished"]
            week.do("outputs", "--abandon", name)
    assert week.status()["finished"]
