"""A snapshot keeps little for each file."""

import time
import tracemalloc

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from graphquilt.inputs import files, snapshot, splits
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.inputs.splits import FileOutline, divide
from graphquilt.settings import InputSettings

SETTINGS = InputSettings(since="2020-01-01")


def lake(folder, count):
    folder.mkdir(parents=True)
    for number in range(count):
        times = pa.array([1_800_000_000 + number], pa.timestamp("s"))
        rows = pa.table({"src": [number], "dst": [1], "time": times, "note": ["not read"]})
        pq.write_table(rows, folder / f"{number:05}.parquet")
    time.sleep(2 * files._LONGEST_TICK_SECONDS)
    return str(folder)


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    monkeypatch.setattr(splits, "FILES_PER_SPLIT", 20)
    monkeypatch.setattr(snapshot, "_FILES_COPIED_AT_ONCE", 50)
    monkeypatch.setattr("graphquilt.inputs.known._FILES_PER_SECTION", 50)
    monkeypatch.setattr("graphquilt.storage.bucket._REQUESTS_AT_ONCE", 1)
    monkeypatch.setattr("graphquilt.storage.bucket._MOST_SHARES", 10)


def test_a_file_takes_under_four_kilobytes_whether_it_is_new_or_known(tmp_path, blobs):
    def peak_of(graph, known_files=None):
        tracemalloc.start()
        try:
            taken = take_snapshot(graph, blobs, "any", SETTINGS, known_files=known_files)
            return tracemalloc.get_traced_memory()[1], taken.known_files
        finally:
            tracemalloc.stop()

    peaks = []
    for count in (10, 100, 500):  # The first loads the libraries.
        when_new, known_files = peak_of(graph := lake(tmp_path / str(count), count))
        peaks.append((when_new, peak_of(graph, known_files)[0]))
    assert max((large - small) / 400 for small, large in zip(*peaks[1:], strict=True)) < 4000


def test_copying_a_batch_at_a_time_changes_nothing(tmp_path, blobs, monkeypatch):
    in_batches = take_snapshot(graph := lake(tmp_path / "lake", 200), blobs, "any", SETTINGS)
    monkeypatch.setattr(snapshot, "_FILES_COPIED_AT_ONCE", 1000)
    assert take_snapshot(graph, blobs, "any", SETTINGS) == in_batches


def test_a_graph_may_have_thousands_of_tables():
    outlines = [FileOutline(f"table {at}", "a.parquet", [5]) for at in range(3000)]
    assert [[rows.file for rows in split] for split in divide(outlines)] == [[at] for at in range(3000)]
