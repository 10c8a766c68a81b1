"""Steps get what their parameters say, and plans whose steps do not fit are rejected."""

import subprocess
import sys
from collections.abc import Sequence
from types import SimpleNamespace
from typing import Annotated

import numpy as np
import pytest

from graphquilt.dataflow import (
    Facts,
    Kept,
    Lookup,
    Outputs,
    Parcel,
    Shuffle,
    Task,
    build,
    every,
    joined,
    own,
    step,
    total,
)
from graphquilt.dataflow.planning import PlanError
from graphquilt.dataflow.tasks import Output
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, Mask, Ragged, Weights, Width
from graphquilt.settings import Frozen
from graphquilt.storage.blobs.folder import FolderBlobs

TASKS = {"shard": 3, "partition": 2}


class Numbers(Columns):
    values: I64


class Mixed(Columns):
    points: Annotated[F32, Width(2)]
    flags: Mask
    weights: Weights
    lengths: I32
    text: Ragged[U8]


class Pairs(Columns):
    left: I32
    right: Annotated[I64, Width(2)]


class Size(Facts):
    rows: int


class Counts(Frozen):
    by_position: list[int]
    by_name: dict[str, int]


class Made(Outputs):
    numbers: Numbers
    sent: Shuffle[Mixed]
    pairs: Kept[Lookup[Pairs]]
    counts: Counts
    size: Size


@step("index", per="shard")
def make(task: Task) -> Made:
    i = task.index
    mixed = Mixed(
        points=np.float32([[i, -0.5], [i, 1e30], [i, 3]]),
        flags=np.array([True, False, True]),
        weights=np.float32([1, 1e-45, 1000]),
        lengths=np.int32([2, 0, 1]),
        text=np.uint8([i, 8, 9]),
    )
    return Made(
        numbers=Numbers(np.arange(i) + 10 * i),
        sent=Shuffle(mixed, np.array([0, 1, 3])),
        pairs=Lookup.write(task, Pairs(np.int32([i, -i]), np.array([[i, 2**40], [0, 1]]))),
        counts=Counts(by_position=[1] * i, by_name={f"only {i}": 1, "all": 2}),
        size=Size(rows=i),
    )


def received(folder, kind, connect, per="shard"):
    """What each task of a step gets for a parameter of this kind."""
    seen = []

    @step("index", per=per)
    def look(task: Task, value: kind) -> Size:
        seen.append(value)
        return Size(rows=0)

    run(folder, look(connect(make())))
    return seen


def run(folder, last):
    results = {}
    for each in build(last, TASKS):
        results[each.name] = []
        for index in range(each.tasks):
            of_all = {read.step: results[read.step] for read in each.reads_all}
            of_own = {read.step: results[read.step][index] for read in each.reads_own}
            task = Task(SimpleNamespace(), index, FolderBlobs(folder), "space", of_all, of_own)
            results[each.name].append(each.work(task))


def test_a_task_gets_the_output_with_its_own_index(tmp_path):
    seen = received(tmp_path, Numbers, lambda made: made.numbers)
    assert [each.values.tolist() for each in seen] == [[], [10], [20, 21]]


def test_outputs_can_be_joined_listed_or_added_up(tmp_path):
    [numbers] = received(tmp_path, Numbers, lambda made: joined(made.numbers), "run")
    [sizes] = received(tmp_path, Sequence[Size], lambda made: every(made.size), "run")
    [counts] = received(tmp_path, Counts, lambda made: total(made.counts), "run")
    assert numbers.values.tolist() == [10, 20, 21]
    assert [size.rows for size in sizes] == [0, 1, 2]
    assert counts == Counts(by_position=[2, 1], by_name={"all": 6, "only 0": 1, "only 1": 1, "only 2": 1})


def test_a_shuffle_brings_each_row_to_its_task_and_says_who_sent_it(tmp_path):
    first, second = received(tmp_path, Shuffle[Mixed], lambda made: made.sent, "partition")
    assert (first.bounds.tolist(), second.bounds.tolist()) == ([0, 1, 2, 3], [0, 2, 4, 6])
    assert first.rows.points.tolist() == [[0, -0.5], [1, -0.5], [2, -0.5]]
    assert (first.rows.text.tolist(), second.rows.text.tolist()) == ([0, 8, 1, 8, 2, 8], [9, 9, 9])
    assert second.rows.flags.tolist() == [False, True] * 3
    assert second.rows.weights[0] > 0
    assert second.rows.weights[1] == pytest.approx(1000, rel=0.02)


def test_any_row_of_a_table_can_be_gathered(tmp_path):
    [table] = received(tmp_path, Lookup[Pairs], lambda made: made.pairs, "run")
    pairs = table.gather(np.int32([2, 1, 2]), np.int32([1, 0, 0]))
    assert (pairs.left.tolist(), pairs.right.tolist()) == ([-2, 1, 2], [[0, 1], [1, 2**40], [2, 2**40]])
    parts = received(tmp_path, Lookup[Pairs], lambda made: own(made.pairs))
    assert [part.read().left.tolist() for part in parts] == [[0, 0], [1, -1], [2, -2]]


def test_dependencies_follow_from_the_parameters():
    @step("cut", per="shard")
    def use(task: Task, numbers: Numbers, sizes: Sequence[Size], turn: int) -> Numbers:
        return numbers

    made = make()
    source, first, second = build(use(use(made.numbers, every(made.size), 1), every(made.size), 2), TASKS)
    assert (source.keeps, first.name, second.name) == (("pairs",), "use-1", "use-2")
    assert (first.reads_own, first.reads_all) == ((Output("make", "numbers"),), (Output("make"),))
    assert second.reads_own == (Output("use-1", "result"),)


def test_a_task_cannot_ask_for_its_own_part_of_an_output_that_is_divided_otherwise(tmp_path):
    with pytest.raises(PlanError, match="no part of that output is its own"):
        received(tmp_path, Numbers, lambda made: made.numbers, "partition")


def test_a_saved_step_must_keep_the_name_by_which_its_receipts_are_found():
    @step("train", per="shard", saved=True)
    def train(task: Task, numbers: Numbers) -> Numbers:
        return numbers

    once = train(make().numbers)
    assert [each.saved for each in build(once, TASKS)] == [False, True]
    with pytest.raises(PlanError, match="train-1: the saved step"):
        build(train(once), TASKS)


def test_a_column_of_the_wrong_type_is_not_written(tmp_path):
    task = Task(SimpleNamespace(), 0, FolderBlobs(tmp_path), "space", {}, {})
    with pytest.raises(TypeError, match=r"Numbers\.values to be int64"):
        Lookup.write(task, Numbers(np.int32([1])))


def test_an_input_that_is_not_used_is_not_read():
    unused = Numbers.deferred(lambda: pytest.fail("it was read"))
    assert isinstance(unused, Numbers)
    assert Numbers.deferred(lambda: Numbers(np.arange(2))).values.tolist() == [0, 1]


def test_mypy_rejects_a_mismatch(tmp_path):
    (tmp_path / "wrong.py").write_text(
        "from graphquilt.pipeline.cut.votes import price\n"
        "from graphquilt.pipeline.index.parse import parse\n"
        "price(parse().keys, None)\n"
        "parse().edges.sauces\n"
        "price(parse(), None)\n"
        "from graphquilt.dataflow import joined\n"
        "joined(parse().labels)\n"
    )
    said = subprocess.run(
        [sys.executable, "-m", "mypy", tmp_path / "wrong.py"], capture_output=True, text=True
    )
    assert 'has incompatible type "Shuffle[SplitKeys]"; expected "SampledBids"' in said.stdout
    assert 'has incompatible type "Parsed"; expected "SampledBids"' in said.stdout
    assert '"joined" cannot be "SplitLabels"' in said.stdout
    assert '"SplitEdges" has no attribute "sauces"' in said.stdout


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_reader_makes_a_stashed_output_again_only_if_it_is_not_there(tmp_path, monkeypatch, is_lost):
    calls = []

    @step("index", per="shard", stashed=True)
    def doubled(task: Task, numbers: Numbers) -> Numbers:
        calls.append(task.index)
        return Numbers(2 * numbers.values)

    if is_lost:
        monkeypatch.setattr(FolderBlobs, "stash", lambda *_: None)
    seen = received(tmp_path, Numbers, lambda made: doubled(made.numbers))
    assert [each.values.tolist() for each in seen] == [[], [20], [40, 42]]
    assert calls == [0, 1, 2] * (1 + is_lost)
    with pytest.raises(PlanError, match="cannot be stashed"):
        step("index", per="shard", stashed=True, saved=True)(doubled.function)


class Weighed(Columns):
    weights: Weights


class Several(Outputs):
    weighed: Weighed
    private: Numbers
    public: Numbers
    lasting: Kept[Numbers]


@pytest.mark.parametrize("is_lost", [False, True])
def test_only_what_no_other_task_reads_is_stashed_and_a_lost_chain_is_made_again_once(
    tmp_path, monkeypatch, is_lost
):
    calls, stashed, seen = [], [], []

    @step("index", per="shard", stashed=True)
    def several(task: Task, numbers: Numbers) -> Several:
        calls.append("several")
        return Several(Weighed(np.array([1.001], np.float32)), numbers, numbers, numbers)

    @step("index", per="shard", stashed=True)
    def summed(task: Task, weighed: Weighed, private: Numbers) -> Numbers:
        calls.append("summed")
        return Numbers(private.values + int(1000 * weighed.weights[0]))

    @step("index", per="shard")
    def last(task: Task, sums: Numbers, public: Numbers, lasting: Numbers) -> Size:
        seen.append((sums.values.tolist(), len(public.values), len(lasting.values)))
        return Size(rows=0)

    def stash(blobs, blob):
        stashed.append(blob.ref)
        if not is_lost:
            blobs.put(blob)

    monkeypatch.setattr(FolderBlobs, "stash", stash)
    made = several(make().numbers)
    run(tmp_path, last(summed(made.weighed, made.private), joined(made.public), made.lasting))
    assert seen == [([], 3, 0), ([1010], 3, 1), ([1020, 1021], 3, 2)]
    assert [ref.affinity for ref in set(stashed)].count(2) == 3
    assert (calls.count("several"), calls.count("summed")) == ((9, 6) if is_lost else (3, 3))


def test_the_shuffles_of_a_parcel_share_a_blob_and_keep_their_own_bounds(tmp_path):
    class Both(Parcel):
        first: Shuffle[Numbers]
        second: Shuffle[Numbers]

    @step("index", per="shard")
    def tell(task: Task) -> Both:
        rows = Numbers(np.arange(3) + 10 * task.index)
        return Both(Shuffle(rows, np.array([0, 1, 3])), Shuffle(rows, np.array([0, 3, 3])))

    @step("index", per="partition")
    def look(task: Task, both: Both) -> Size:
        assert [len(each.blobs) for each in task.every["tell"]] == [1, 1, 1]
        seen.extend((each.rows.values.tolist(), each.bounds.tolist()) for each in (both.first, both.second))
        return Size(rows=0)

    seen = []
    run(tmp_path, look(tell()))
    assert seen == [
        ([0, 10, 20], [0, 1, 2, 3]),
        ([0, 1, 2, 10, 11, 12, 20, 21, 22], [0, 3, 6, 9]),
        ([1, 2, 11, 12, 21, 22], [0, 2, 4, 6]),
        ([], [0, 0, 0, 0]),
    ]


def test_all_the_shuffles_of_a_task_come_in_one_read(tmp_path, monkeypatch):
    reads, seen = [], []
    read = FolderBlobs.read
    monkeypatch.setattr(FolderBlobs, "read", lambda *given: reads.append(read(*given)))

    @step("index", per="shard")
    def tell(task: Task) -> Shuffle[Numbers]:
        return Shuffle(Numbers(np.array([task.index, -task.index])), np.arange(3))

    @step("index", per="partition")
    def look(task: Task, first: Shuffle[Mixed], second: Shuffle[Numbers]) -> Size:
        seen.append((second.rows.values.tolist(), first.rows.text.tolist()))
        return Size(rows=0)

    run(tmp_path, look(make().sent, tell()))
    assert seen == [([0, 1, 2], [0, 8, 1, 8, 2, 8]), ([0, -1, -2], [9, 9, 9])]
    assert len(reads) == TASKS["partition"]
