"""A snapshot that knows the last one's files is the same as one that reads them all."""

import gzip
import time
from pathlib import Path

import pytest

from graphquilt import Table
from graphquilt.inputs import files
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.inputs.splits import read_identities
from graphquilt.settings import InputSettings
from tests.inputs.reading import edges, rows_by_split, write

pytestmark = pytest.mark.usefixtures("small_splits")


@pytest.fixture
def opened(monkeypatch, graph):
    """The names of the graph's files that are read."""
    names = set()
    really_open = Path.open

    def noting(path, mode="r", *arguments, **keywords):
        if graph in path.parents and mode == "rb":
            names.add(path.name)
        return really_open(path, mode, *arguments, **keywords)

    monkeypatch.setattr(Path, "open", noting)
    return names


def next_snapshot(graph, blobs, last, opened, **settings):
    """Afterwards, `opened` has the files that it read."""
    time.sleep(2 * files._LONGEST_TICK_SECONDS)
    anew = take_snapshot(str(graph), blobs, "anew", InputSettings(**settings))
    opened.clear()
    found = take_snapshot(
        str(graph), blobs, "next", InputSettings(**settings), known_files=last and last.known_files
    )
    places = {"listing", "known_files"}
    assert found.model_dump(exclude=places) == anew.model_dump(exclude=places)
    assert read_identities(blobs, found) == read_identities(blobs, anew)
    assert rows_by_split(blobs, found) == rows_by_split(blobs, anew)
    return found


def write_day(graph, day, suffix):
    """On the third day the ids are words, which make all ids strings while they are in the window."""
    lines = [f"{'x' * (day == 3)}{row},{row + 1},2027-01-{day:02}T{row % 24:02}:00\n" for row in range(700)]
    text = "".join(["src,dst,time\n", *lines]).encode()
    (graph / "edges").mkdir(parents=True, exist_ok=True)
    (graph / f"edges/{day}{suffix}").write_bytes(gzip.compress(text) if suffix.endswith("gz") else text)


@pytest.mark.parametrize("suffix", [".csv", ".csv.gz"])
def test_text_is_scanned_again_only_where_an_end_of_the_window_has_passed(graph, blobs, opened, suffix):
    for day in range(1, 9):
        write_day(graph, day, suffix)
    first = next_snapshot(graph, blobs, None, opened, since="2027-01-03T12:00")
    write_day(graph, 9, suffix)
    second = next_snapshot(graph, blobs, first, opened, since="2027-01-04T12:00")
    assert opened == {f"{day}{suffix}" for day in (3, 4, 9)}
    assert [type(rows_by_split(blobs, each)[0][0][1]) for each in (first, second)] == [str, int]


@pytest.mark.parametrize("suffix", [".csv", ".csv.gz"])
@pytest.mark.parametrize("order", [1, -1])
def test_two_tables_know_one_folder_each_through_its_own_window(graph, blobs, opened, suffix, order):
    for day in range(2, 7):
        write_day(graph, day, suffix)
    time.sleep(2 * files._LONGEST_TICK_SECONDS)
    tables = [Table(graph, until="2027-01-04"), Table(graph, since="2027-01-05")][::order]
    first = take_snapshot(tables, blobs, "first", InputSettings())
    opened.clear()
    second = take_snapshot(tables, blobs, "second", InputSettings(), known_files=first.known_files)
    assert read_identities(blobs, second) == read_identities(blobs, first)
    assert rows_by_split(blobs, second) == rows_by_split(blobs, first)
    assert not opened


def test_a_file_whose_changes_might_not_show_is_read_every_time(graph, blobs, opened, monkeypatch):
    write(graph / "edges/a.parquet", edges(10))
    monkeypatch.setattr(files.time, "time", lambda: (graph / "edges/a.parquet").stat().st_ctime)
    next_snapshot(graph, blobs, next_snapshot(graph, blobs, None, opened), opened)
    assert opened == {"a.parquet"}


def test_files_that_come_and_go_change_only_the_splits_beside_them(graph, blobs, opened):
    for number in range(0, 1000, 2):
        write(graph / f"edges/{number:04}.parquet", edges(100, number))
    first = next_snapshot(graph, blobs, None, opened)
    (graph / "edges/0000.parquet").unlink()
    for number in (501, 1000):
        write(graph / f"edges/{number:04}.parquet", edges(100, number))
    second = next_snapshot(graph, blobs, first, opened)
    assert second.splits > 40
    assert len(set(read_identities(blobs, second)) - set(read_identities(blobs, first))) <= 6
    assert len(opened) <= 2 + 15
