"""The home keeps text that it does not need."""

import zlib
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt import UsageError
from tests.earlier_homes import command
from tests.known_bugs.expected import open_bug, where_it_shows

SECRET = "ann.0c5e1d7a9b"
TYPES = "--default", "src_type=shopper", "--default", "dst_type=item"


def files_with_the_secret(home) -> list:
    def has_it(data: bytes) -> bool:
        texts, at = [data], -1
        while (at := data.find(b"\x78\x01", at + 1)) >= 0:
            with suppress(zlib.error):
                texts.append(zlib.decompressobj().decompress(data[at:]))
        return any(SECRET.encode() in text for text in texts)

    return [path for path in home.glob("blobs/*/*") if has_it(path.read_bytes())]


def erase(home, folder) -> None:
    (ids := folder / "ids.txt").write_text(SECRET)
    command(home, "erase", "shopper", "--ids", ids)


@open_bug("jk8")
def test_an_upload_stores_no_column_that_no_run_would_read(tmp_path):
    (orders := tmp_path / "orders.csv").write_text(f"src,dst,mail\n1,2,{SECRET}\n")
    with suppress(UsageError):
        command(tmp_path / "home", "upload", orders, "store://orders")
    with where_it_shows():
        assert not files_with_the_secret(tmp_path / "home")


@open_bug("jk11")
def test_no_later_night_keeps_the_name_of_an_erased_nodes_folder(tmp_path):
    for at, name in enumerate([SECRET, *(f"person-{number}" for number in range(19))]):
        (folder := tmp_path / f"lake/src={name}").mkdir(parents=True)
        pq.write_table(pa.table({"dst": [(at + step) % 23 for step in range(9)]}), folder / "0.parquet")
    (home := tmp_path / "home").mkdir()
    (home / "graphquilt.toml").write_text("keep_runs = 1\nkeep_hours = 0\n")
    command(home, "run", tmp_path / "lake", *TYPES)
    erase(home, tmp_path)
    for flags in (["--forget"], []):
        command(home, "run", tmp_path / "lake", *TYPES, *flags)
    assert "Nothing of them is left" in command(home, "erase", "--status")
    with where_it_shows():
        assert not files_with_the_secret(home)
