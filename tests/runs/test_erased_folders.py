"""An erased id may be the name of a folder, and the lake may keep that."""

import json
import zlib
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.runs import submission
from tests.earlier_homes import command

SECRET = "ann.0c5e1d7a9b"
FLAGS = (
    "--default",
    "src_type=shopper",
    "--default",
    "dst_type=item",
    "--default",
    "relation=bought",
    "--workers=1",
)


def files_with_the_secret(home) -> list:
    def has_it(data: bytes) -> bool:
        texts, at = [data], -1
        while (at := data.find(b"\x78\x01", at + 1)) >= 0:
            with suppress(zlib.error):
                texts.append(zlib.decompressobj().decompress(data[at:]))
        return any(SECRET.encode() in text for text in texts)

    return [path for path in home.glob("blobs/*/*") if has_it(path.read_bytes())]


def write(lake, name: str, number: int, file: str = "0", **columns) -> None:
    (folder := lake / f"src={name}").mkdir(parents=True, exist_ok=True)
    items = [(number + step) % 23 for step in range(9)]
    pq.write_table(pa.table({"dst": items} | columns), folder / f"{file}.parquet")


@pytest.fixture
def erased(tmp_path):
    """A home with one night, after which the first shopper was erased, and its lake."""
    lake, home = tmp_path / "lake", tmp_path / "home"
    for number, name in enumerate([SECRET, *(f"person-{number}" for number in range(19))]):
        write(lake, name, number)
    home.mkdir()
    (home / "graphquilt.toml").write_text("keep_runs = 1\nkeep_hours = 0\n")
    command(home, "run", lake, *FLAGS)
    (ids := tmp_path / "ids.txt").write_text(SECRET)
    command(home, "erase", "shopper", "--ids", ids)
    return home, lake


def is_finished(home) -> bool:
    return json.loads(command(home, "erase", "--status", "--json"))["finished"]


def test_an_erasure_is_finished_only_once_no_night_or_step_has_the_folders_name(erased):
    home, lake = erased
    command(home, "run", lake, *FLAGS, "--forget")
    assert files_with_the_secret(home) and not is_finished(home)
    for _ in range(2):  # A repeat finds its input unchanged.
        command(home, "run", lake, *FLAGS, "--run-id=later")
    assert is_finished(home) and not files_with_the_secret(home)

    write(lake, SECRET, 3, "new")
    write(lake, "newcomer", 4)
    command(home, "run", lake, *FLAGS, "--incremental")
    with graphquilt.open(home) as run:
        assert run.night == "later" and run.degrees("shopper", ["newcomer"]).tolist() == [9]
    assert is_finished(home) and not files_with_the_secret(home)


def test_a_folder_of_another_type_with_the_same_id_keeps_its_rows(erased):
    home, lake = erased
    write(lake, SECRET, 3, "new", src_type=["seller"] * 9)
    for _ in range(2):
        command(home, "run", lake, *FLAGS, "--fresh")
    with graphquilt.open(home) as run:
        assert run.degrees("seller", [SECRET]).tolist() == [9]


def test_a_night_that_queued_behind_the_first_holds_the_name_and_can_be_repeated(erased, monkeypatch):
    home, lake = erased
    command(home, "run", lake, *FLAGS, "--forget")
    take = submission.take_snapshot
    with monkeypatch.context() as patch:  # Its snapshot is taken as while the night before was current.
        patch.setattr(submission, "take_snapshot", lambda *given: take(*given[:-1], erased_before=""))
        command(home, "run", lake, *FLAGS, "--run-id=queued")
    assert files_with_the_secret(home) and not is_finished(home)
    command(home, "run", lake, *FLAGS, "--run-id=queued")
    command(home, "run", lake, *FLAGS)
    assert is_finished(home) and not files_with_the_secret(home)


def test_an_erased_attributes_folder_is_reported_until_its_files_are_moved(tmp_path):
    home, products = tmp_path / "home", tmp_path / "products"
    for number, seller in enumerate([SECRET, *(f"seller-{number}" for number in range(15))]):
        (folder := products / f"seller={seller}").mkdir(parents=True)
        pq.write_table(pa.table({"id": range(number * 10, number * 10 + 10)}), folder / "0.parquet")
    orders = {"src": [row % 300 for row in range(4000)], "dst": [row * row % 157 for row in range(4000)]}
    pq.write_table(pa.table(orders), tmp_path / "orders.parquet")
    (graph := tmp_path / "graph.toml").write_text(
        '[[table]]\nsource = "orders.parquet"\nsrc_type = "shopper"\nrelation = "bought"\n'
        'dst_type = "product"\n'
        '[[table]]\nsource = "products"\nid = "id"\ntype = "product"\nattributes = ["seller"]\n'
    )
    home.mkdir()
    (home / "graphquilt.toml").write_text("keep_runs = 1\nkeep_hours = 0\n")
    command(home, "run", graph, "--workers=1")
    for kind, id in ("shopper", "7"), ("seller", SECRET):
        (ids := tmp_path / "ids.txt").write_text(id)
        command(home, "erase", kind, "--ids", ids)
    for flags in ["--forget"], []:
        command(home, "run", graph, "--workers=1", *flags)
    status = json.loads(command(home, "erase", "--status", "--json"))
    assert files_with_the_secret(home) and not status["finished"]
    assert [each["left"] for each in status["erasures"]] == ["nothing", "ids"]
    assert any("move the files" in each["goes"] for each in status["holders"])

    (products / f"seller={SECRET}").rename(products / "seller=__HIVE_DEFAULT_PARTITION__")
    command(home, "run", graph, "--workers=1")
    assert is_finished(home) and not files_with_the_secret(home)
