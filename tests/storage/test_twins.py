"""The second copy of the kept arcs, which their second holder makes for itself. A kept halo has none."""

from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt.dataflow import twins
from graphquilt.dataflow.tasks import Result, Step, Task
from graphquilt.driver.chores import Repairer
from graphquilt.storage.formats import FOR_NEXT_RUN, SCRATCH, SPARE
from graphquilt.storage.shares import Shares
from support.services import Authority, Stores
from tests.driver.bench import Bench, ref, step


@pytest.fixture
def stores(tmp_path: Path, authority: Authority) -> Iterator[Stores]:
    with closing(Stores(tmp_path, authority, 4)) as stores:
        stores.workers = dict(stores.urls)
        yield stores


@pytest.mark.parametrize("twin_runs", ["on the second holder", "elsewhere", "and differs"])
def test_the_cache_ends_with_two_sound_copies_wherever_the_twin_runs(stores: Stores, twin_runs: str) -> None:
    calls = []

    def work(task: Task) -> Result:
        calls.append(task.space)
        arcs = b"wrong" if len(calls) > 1 and twin_runs == "and differs" else b"arcs"
        task.blobs.put_sections(task.space, [b"other"], task.index)
        return Result(blobs={"arcs": task.blobs.put_sections("run-patch" + FOR_NEXT_RUN, [arcs], task.index)})

    first, twin = twins.of(Step("patch", "index", 4, work, caches=("arcs",)))
    hosts = stores.client().shares_of("run" + SCRATCH, {}).hosts(1)
    home, second = (stores.nodes[int(name[-1])] for name in hosts)
    other = next(node for node in stores.nodes if node not in (home, second))
    task = Task(Mock(), 1, stores.client(here=home), "run-patch" + SCRATCH, {}, {})
    result = first.work(task)
    assert stores.holders(arcs := result.blobs["arcs"]) == [home]

    blobs = stores.client(here=other if twin_runs == "elsewhere" else second)
    twin.work(replace(task, blobs=blobs, space="run-again" + SCRATCH, own={"patch": result}))
    assert len(calls) == (1 if twin_runs == "elsewhere" else 2)
    assert len(stores.holders(arcs)) == 2 and home in stores.holders(arcs)
    assert blobs.audit([arcs], deep=True) == [2]
    assert [each.digest for each in blobs.contents([arcs.space])] == [arcs.digest]
    assert "run-again" + SCRATCH not in blobs.spaces()


def test_a_twin_goes_to_the_other_holder_and_no_repair_copies_what_it_will_make() -> None:
    bench = Bench(*twins.of(step("x", 2, caches=("out",))), workers=[], roster="abc")
    bench.blobs.shares_of = lambda _, speeds: Shares("abc", lambda p: ["ac", "ba"][p], speeds)
    for name in "abc":
        bench.engine.join(name, 1)
    bench.wait(0.5)
    bench.finish(bench.latest("x"))
    assert bench.latest("x_again").worker == "c"
    assert ref("x") not in bench.schedule.recovery.at_risk()
    bench.finish(bench.latest("x_again"))
    assert ref("x") in bench.schedule.recovery.at_risk()


@pytest.mark.parametrize(("kind", "alarms"), [(SPARE, 0), (FOR_NEXT_RUN, 1)])
def test_no_alarm_asks_for_a_copy_of_a_rotten_halo(stores: Stores, kind: str, alarms: int) -> None:
    blobs = stores.client()
    rotten = blobs.put_sections("run" + kind, [b"rows"], affinity=0)
    for holder in stores.holders(rotten):
        holder.file(rotten).write_bytes(b"?" * rotten.size)
    assert blobs.audit([rotten], deep=True) == [0]
    repairer = Repairer(Mock(blobs=blobs, engine=Mock(machines=dict)), lasting=lambda: [rotten], passing=list)
    repairer.repair()
    assert (repairer.short, repairer.lost) == (alarms, alarms)
