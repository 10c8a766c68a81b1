"""The list of erased nodes lies on the stores. It is cheap at any length, and outlasts its catalog."""

import json
import shutil
from contextlib import closing
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pytest

import graphquilt
from graphquilt import pin
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.home import Home
from graphquilt.inputs.erased import Erased
from graphquilt.runs import erasures
from graphquilt.storage.blobs.folder import FolderBlobs
from tests.earlier_homes import command, extract
from tests.earlier_releases import Release
from tests.local_cluster import eventually
from tests.runs.test_erasing import GONE, Erasing


@pytest.fixture
def bare(tmp_path):
    with closing(Home(tmp_path).catalog()) as catalog, closing(Home(tmp_path).blobs()) as blobs:
        yield catalog, blobs


@pytest.fixture
def shop(tmp_path) -> Erasing:
    return Erasing(tmp_path)


def served(home) -> set[str]:
    with graphquilt.open(home) as run:
        return {id for id, is_known in zip(GONE, run.find("shopper", GONE).known, strict=True) if is_known}


def test_a_long_list_is_not_in_the_catalog_and_a_few_ids_read_little_of_it(bare, monkeypatch):
    def counted(self, wanted, read=FolderBlobs.read_sections):
        sizes.extend(map(len, sections := read(self, wanted)))
        return sections

    catalog, blobs = bare
    erasures.add(catalog, blobs, "a", pa.arange(0, 600_000))
    assert sum(len(entry.value) for entry in catalog.scan("erased").values()) < 1000
    sizes: list[int] = []
    monkeypatch.setattr(FolderBlobs, "read_sections", counted)
    erased = Erased.read(catalog, blobs)
    assert erased.among("a", pa.array([7, 599_999, 600_000]), blobs).tolist() == [True, True, False]
    assert sum(sizes) < 20_000
    erased = erasures.add(catalog, blobs, "a", pa.arange(599_950, 600_050))
    assert erased.erasures[-1].nodes == 50
    assert sum(sizes) < 500_000 < sum(each.blob.size for each in erased.segments) / 40


def test_many_erasures_make_few_segments_and_every_stretch_has_just_its_own(bare):
    catalog, blobs = bare
    random = np.random.default_rng(0)
    bounds = np.append(0, random.choice([1, 5, 40, 3000], 90, p=[0.5, 0.3, 0.15, 0.05]).cumsum())
    known = Erased()
    for start, stop in pairwise(bounds):
        erasures.add(catalog, blobs, "a", pa.arange(start, stop))
        known = Erased.read(catalog, blobs, known)
    erased, ids = Erased.read(catalog, blobs), pa.arange(0, bounds[-1] + 100)
    assert (known.erasures, known.segments) == (erased.erasures, erased.segments)
    assert len(erased.segments) < 20
    digests = ["", *(each.digest for each in erased.erasures)]
    for first, end in np.sort(random.integers(0, len(digests), (20, 2))):
        sent = erased.until(digests[end]).since(digests[first]).model_dump_json()
        found = Erased.model_validate_json(sent).among("a", ids, blobs)
        assert np.array_equal(np.flatnonzero(found), np.arange(bounds[first], bounds[end]))


def test_the_list_of_0_6_is_moved_whole_once_that_release_is_shut_out(tmp_path):
    extract("homes-0.6.tar.xz", tmp_path)
    home, old = tmp_path / "folder/home", Release("0.6", tmp_path)
    before = json.loads(command(home, "erase", "--status", "--json"))
    assert old.command(home, "similar", "shopper", "shopper-4")[0] == 0
    (ids := tmp_path / "ids.txt").write_text("shopper-3\n")
    assert "1 had been already" in command(home, "erase", "shopper", "--ids", ids)
    assert json.loads(command(home, "erase", "--status", "--json")) == before
    with closing(Home(home).catalog()) as catalog:
        assert not catalog.scan("erased/")
    code, said = old.command(home, "similar", "shopper", "shopper-4")
    assert code and "upgrade this machine" in said, said


def test_nothing_is_served_or_made_without_the_list(shop):
    shop.nights("a")
    shop.erase()
    command(shop.home, "backup", shop.folder / "backup")
    shutil.rmtree(Home(shop.home).path / "blobs/erased")
    with pytest.raises(UnavailableError, match="list of erased nodes"):
        graphquilt.open(shop.home)
    with pytest.raises(GraphquiltError, match="list of erased nodes"):
        shop.night(deadline="2s")
    for words in (["verify"], ["backup", shop.folder / "another"]):
        with pytest.raises(GraphquiltError):
            command(shop.home, *words)
    assert "Repeat any" in command(shop.home, "restore", shop.folder / "backup")
    assert not served(shop.home)


@pytest.mark.parametrize("lost", ["nothing", "its last commits", "its catalog"])
def test_a_restore_has_the_later_erasures_whatever_the_home_has_lost(shop, lost):
    shop.nights("a")
    shop.erase(GONE[:1])
    command(shop.home, "backup", shop.folder / "backup")
    earlier = set((log := Home(shop.home).path / "catalog").iterdir())
    shop.erase(GONE[1:2])
    for file in {"nothing": (), "its last commits": set(log.iterdir()) - earlier}.get(lost, log.iterdir()):
        file.unlink()
    said = command(shop.home, "restore", shop.folder / "backup")
    assert ("Repeat any" in said) == (lost != "nothing")
    assert served(shop.home) == {GONE[2]}
    assert [each["nodes"] for each in shop.status()["erasures"]] == [1, 1]
    command(shop.home, "verify")


def test_another_homes_backup_brings_its_erasures_too(tmp_path):
    shops = []
    for at, name in enumerate("ab"):
        (tmp_path / name).mkdir()
        shops.append(shop := Erasing(tmp_path / name))
        shop.nights(name)
        shop.erase([GONE[at]])
    command(shops[1].home, "backup", tmp_path / "backup")
    assert "Repeat any" in command(shops[0].home, "restore", tmp_path / "backup")
    assert served(shops[0].home) == {GONE[2]}


def test_starting_over_takes_the_list_from_the_stores(shop):
    shop.nights("a")
    for id in GONE[:2]:
        shop.erase([id])
    shutil.rmtree(Home(shop.home).path / "catalog")
    assert "has 2 erasure(s)" in command(shop.home, "adopt", "--delete-unknown")
    shop.nights("b")
    assert served(shop.home) == {GONE[2]}


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_reader_that_is_open_learns_of_an_erasure_by_itself(shop, monkeypatch, is_restored):
    monkeypatch.setattr(pin, "_CHECK_SECONDS", 0.05)
    shop.nights("a")
    with graphquilt.open(shop.home) as run:
        assert run.find("shopper", GONE).known.all()
        if is_restored:
            command(shop.home, "backup", shop.folder / "backup")
            command(shop.home, "restore", shop.folder / "backup")
        shop.erase()
        eventually(lambda: not run.find("shopper", GONE).known.any())


def test_no_skipped_row_is_quoted_once_anything_is_erased(tmp_path):
    rows = "".join(f"person-{number % 50},{number % 23}\n" for number in range(900))
    (orders := tmp_path / "orders.csv").write_text(f"src,dst\n{rows}{GONE[0]},1\n{GONE[0]}\n{rows}")
    night = "run", orders, "--default", "src_type=shopper", "--default", "dst_type=item", "--max-bad-rows", 5
    command(home := tmp_path / "home", *night)
    assert GONE[0] in command(home, "status")
    (ids := tmp_path / "ids.txt").write_text(GONE[0])
    command(home, "erase", "shopper", "--ids", ids)
    command(home, *night)
    assert "orders.csv" in (said := command(home, "status"))
    assert GONE[0] not in said


def test_a_catalog_that_has_gone_back_to_a_merged_segment_that_is_lost_gets_its_list_again(bare):
    catalog, blobs = bare
    [first] = erasures.add(catalog, blobs, "a", pa.array([0])).segments
    head = catalog.get("erased-last").value
    for id in range(1, 9):
        whole = erasures.add(catalog, blobs, "a", pa.array([id]))
    assert first not in whole.segments
    catalog.commit(expect={}, put={"erased-last": head})
    blobs.delete([first.blob])
    assert not erasures.gather(catalog, blobs).doubt
    assert Erased.read(catalog, blobs).erasures == whole.erasures


@pytest.mark.parametrize("is_rotten", [False, True])
def test_starting_over_says_so_if_a_part_of_the_list_is_lost(bare, tmp_path, is_rotten):
    catalog, blobs = bare
    for id in (7, 8):
        first, *_ = erasures.add(catalog, blobs, "a", pa.array([id])).segments
    catalog.commit(expect={}, delete=["erased-last"])
    file = tmp_path / "blobs/erased" / first.blob.digest
    file.write_bytes(bytes(first.blob.size)) if is_rotten else file.unlink()
    assert "lost or damaged" in erasures.gather(catalog, blobs).doubt
