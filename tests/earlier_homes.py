"""Homes that the last build of 0.4 (commit 9a4aec29) made: a folder, a bucket and a cluster.

Each ran its `edges` as `night`, with `--partitions 1`. Two more files came by `refresh-1` and `refresh-2`. It
then stored them as `shop`, and wrote each run to `exports`.
"""

import shutil
import tarfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.cluster import local
from graphquilt.home import Home
from graphquilt.home.setup import create_cluster
from graphquilt.published.scan import vectors_of
from graphquilt.storage.bucket import Bucket, in_parallel
from tests.local_cluster import LocalCluster

RUNS = ("night", "refresh-1", "refresh-2")


def extract(name: str, folder: Path) -> None:
    with tarfile.open(Path(__file__).parent / "fixtures" / name) as archive:
        archive.extractall(folder, filter="data")


def upload(folder: Path, url: str) -> str:
    objects, files = Bucket(url), list(filter(Path.is_file, folder.rglob("*")))
    in_parallel(lambda file: objects.put(str(file.relative_to(folder)), file.read_bytes()), files)
    return url


@contextmanager
def unpacked_cluster(name: str, folder: Path) -> Iterator[LocalCluster]:
    """One of four stores, with new keys and ports. It is not started."""
    extract(name, folder)
    names = sorted(path.name for path in (folder / "nodes").iterdir())
    here = {"host": local.LOOPBACK, "listen": local.LOOPBACK, "slots": 1}
    nodes = [
        {"name": name, "roles": [name.partition("-")[0]], "port": port, **here}
        for name, port in zip(names, local.take_base_ports(len(names)), strict=True)
    ]
    create_cluster(home := Home(folder), nodes)
    home.founding_token.unlink()
    cluster = LocalCluster(folder, workers=2, stores=4)
    try:
        yield cluster
    finally:
        cluster.down()
        shutil.rmtree(folder / "nodes")


def unpack(folder: Path, bucket: str | None = None) -> tuple[str, Path]:
    """The home, which is put in the `bucket` if there is one, and the folder with its edges and exports."""
    extract("homes-0.4-late.tar.xz", folder)
    if not bucket:
        return str(folder / "folder/home"), folder / "folder"
    return upload(folder / "bucket/home", bucket), folder / "bucket"


def upgraded(folder: Path, bucket: str | None = None) -> tuple[str, Path]:
    home, beside = unpack(folder, bucket)
    command(home, "upgrade")
    return home, beside


def extract_upgraded(fixture: str, folder: Path, home: str = ".") -> Path:
    """The `home` within another fixture."""
    extract(f"{fixture}.tar.xz", folder)
    command(folder / home, "upgrade")
    return folder / home


def command(home: str, *words: object) -> str:
    result = CliRunner().invoke(app, [*map(str, words), "--home", str(home)], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def exported(beside: Path, run_id: str):
    [rows] = pq.read_table(beside / "exports" / run_id).combine_chunks().to_batches()
    [kind] = rows["type"].unique().to_pylist()
    return kind, rows["id"].to_pylist(), vectors_of(rows)


def assert_whole(home: str, beside: Path) -> None:
    for run_id in RUNS:
        command(home, "verify", "--run", run_id)
        kind, ids, vectors = exported(beside, run_id)
        with graphquilt.open(home, run_id) as run:
            assert sum(map(len, run.scan())) == len(ids)
            assert np.array_equal(run.vectors(kind, ids), vectors)
    with graphquilt.open(home) as run:
        assert run.id == RUNS[-1]


def assert_continued(home: str, beside: Path) -> None:
    kind, ids, vectors = exported(beside, RUNS[-1])
    (beside / "edges/3.csv").write_text("src,dst\nnew3,p3\n")
    for graph, incremental, added in (("store://shop", True, 0), (beside / "edges", False, 1)):
        with graphquilt.embed(graph, home, partitions=1, incremental=incremental, progress=False) as run:
            assert sum(map(len, run.scan())) == len(ids) + added
            # Vectors in two unrelated spaces would have cosines near zero.
            assert (run.vectors(kind, ids) * vectors).sum(1).mean() > 0.5
        command(home, "verify")
    with graphquilt.open(home, RUNS[-1]) as run:  # It shares the blobs of a night that need not be kept.
        assert np.array_equal(run.vectors(kind, ids), vectors)
