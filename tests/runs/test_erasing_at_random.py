"""After a random history on two machines, whoever follows the advice of `erase --status` is left with no id.

The home is a bucket. Each machine has a temporary folder of its own, and a disk of its own at one path.
"""

import io
import os
import random
import shutil
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from graphquilt import GraphquiltError
from graphquilt.home import Home
from graphquilt.published.export import stamps
from graphquilt.storage.object_stores import locate
from tests.earlier_homes import command
from tests.runs.test_erasing import GONE, Erasing, objects_in, with_traces
from tests.runs.test_lapsed_holds import lapse

MACHINES = ("one", "two")
CRASHES = ("after-submission", "before-publication", "before-marking-export", "while-deleting-output")
ROUNDS_OF_ADVICE = 8


def erased_in(*places: Path | str) -> list[str]:
    """`with_traces`, and the Parquet files, whose pages may be compressed in another way."""
    files = {}
    for place in places:
        if "://" in str(place):
            files |= objects_in(place)
        else:
            files |= {str(path): path.read_bytes() for path in Path(place).rglob("*") if path.is_file()}
    tables = {name: data for name, data in files.items() if data[:4] == data[-4:] == b"PAR1"}
    columns = (
        (name, each) for name, data in tables.items() for each in pq.read_table(io.BytesIO(data)).columns
    )
    found = [
        name for name, each in columns if "string" in str(each.type) and set(each.to_pylist()) & set(GONE)
    ]
    return found + with_traces(*places)


class History(Erasing):
    def __init__(self, folder: Path, bucket: str, monkeypatch, seed: int) -> None:
        super().__init__(folder, f"{bucket}/home", f"{bucket}/out")
        self.bucket, self.monkeypatch, self.draw = bucket, monkeypatch, random.Random(seed)
        self.disk, self.machine, self.count = folder / "disk", MACHINES[0], 0
        self.backups: dict[Path, str] = {}
        self.loader_has_lost_them = False
        for machine in MACHINES:
            (folder / machine / "tmp").mkdir(parents=True)
        self.disk.mkdir()
        (folder / MACHINES[1] / "disk").mkdir()
        monkeypatch.setattr(stamps, "_identity", lambda path: f"{self.machine} {path}".replace("/", "-"))
        self.go_to(self.machine)
        self.ask("keep_runs = 2\nkeep_hours = 0\nhold_hours = 0\n", all='kind = "vectors"\nkeep = 2')

    def go_to(self, machine: str) -> None:
        self.disk.rename(self.folder / self.machine / "disk")
        (self.folder / machine / "disk").rename(self.disk)
        self.machine = machine
        self.monkeypatch.setenv("TMPDIR", str(self.folder / machine / "tmp"))

    def new_id(self) -> str:
        self.count += 1
        return f"n{self.count}"

    def a_night(self, **options) -> None:
        self.nights(self.new_id(), **options)

    def a_step(self) -> None:
        self.a_night(incremental=True)

    def an_export(self) -> None:
        command(self.home, "export", self.disk / self.new_id() / "vectors")

    def a_backup(self) -> None:
        command(self.home, "backup", place := self.disk / self.new_id() / "backup")
        self.backups[place] = self.machine

    def a_restore(self) -> None:
        place = self.draw.choice(sorted(self.backups))
        self.go_to(self.backups[place])
        command(self.home, "restore", place)

    def a_rollback(self) -> None:
        try:
            command(self.home, "rollback")
        except GraphquiltError as error:
            assert "no run that was current before" in str(error)

    def a_killed_night(self) -> None:
        self.grow()
        self.kill(self.draw.choice(CRASHES), "run", self.lake, "--run-id", self.new_id(), "--workers=1")

    def a_killed_export(self) -> None:
        self.kill("before-marking-export", "export", f"{self.out}/{self.new_id()}")

    def kill(self, point: str, *words: object) -> None:
        """Two minutes then pass, so its holds lapse."""
        words = sys.executable, "-m", "graphquilt", *words, "--home", self.home
        assert subprocess.run(words, env=os.environ | {"GRAPHQUILT_CRASH_AT": point}).returncode in (0, -9)
        with closing(Home(self.home).catalog()) as catalog:
            lapse(catalog)

    def load(self) -> None:
        """As docs/outputs.md says."""
        if run_id := self.latest("all"):
            has_them = bool(erased_in(f"{self.out}/all/{run_id}"))
            assert not (has_them and self.loader_has_lost_them)
            self.loader_has_lost_them = not has_them

    def follow(self, holder: dict) -> None:
        name, goes = holder["name"], holder["goes"]
        if holder["kind"] == "workers":
            [machine] = (each for each in MACHINES if str(self.folder / each) in name)
            self.go_to(machine)
            self.a_night()
        elif "graphquilt cancel" in goes:
            with suppress(GraphquiltError):  # It names the machine that has the scratch, as the status does.
                command(self.home, "cancel", name)
        elif "adopt --delete-unknown" in goes:
            command(self.home, "adopt", "--delete-unknown")
        elif goes.startswith("when you delete it"):
            self.delete(name)
            if "--abandon" in goes:
                with suppress(GraphquiltError):  # We may have gone to the machine that sees it meanwhile.
                    command(self.home, "outputs", "--abandon", name)

    def delete(self, name: str) -> None:
        if "://" in name:
            store, _ = locate(name)
            store.delete(list(objects_in(name)))
            return
        for disk in self.disk, *(self.folder / each / "disk" for each in MACHINES):
            shutil.rmtree(disk / Path(name).relative_to(self.disk), ignore_errors=True)


@pytest.mark.parametrize("seed", range(3))
def test_the_advice_leads_to_an_end_at_which_no_byte_has_them(tmp_path, s3_url, monkeypatch, seed):
    shop = History(tmp_path, s3_url, monkeypatch, seed)
    shop.a_night()
    shop.a_backup()
    events = [shop.a_night, shop.a_night, shop.a_step, shop.an_export, shop.a_backup, shop.a_restore]
    events += [shop.a_rollback, shop.a_killed_night, shop.a_killed_export]
    shop.draw.shuffle(events)
    events.insert(shop.draw.randrange(len(events) - 2), shop.erase)
    for event in events:
        shop.go_to(shop.draw.choice(MACHINES))
        print(f"{event.__name__} on {shop.machine}")
        event()
        shop.load()
    everywhere = s3_url, shop.disk, *(tmp_path / each for each in MACHINES)
    assert erased_in(*everywhere)

    for _ in range(ROUNDS_OF_ADVICE):
        if (status := shop.status())["finished"]:
            break
        print(*status["holders"], sep="\n")
        for holder in status["holders"]:
            shop.follow(holder)
        if any(holder["goes"].startswith("after") for holder in status["holders"]):
            shop.a_night(forget=True)
        shop.load()
    assert status["finished"]
    assert not erased_in(*everywhere)
    assert shop.loader_has_lost_them
