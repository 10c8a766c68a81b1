"""Copies go to different zones, and are moved there if they are not."""

import shutil
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt.driver.schedule import Schedule
from graphquilt.errors import UnavailableError
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.transport.replicated import ReplicatedBlobs
from support.services import NODE, Authority, Store, Stores
from tests.storage.test_failing_disks import PATIENT

FULL = """
import shutil, types
shutil.disk_usage = lambda _: types.SimpleNamespace(used=1 << 30, free=0)
"""


@pytest.fixture
def six(tmp_path: Path, authority: Authority) -> Iterator[Stores]:
    with closing(Stores(tmp_path, authority, 6, cores=1)) as stores:
        yield stores


def client(stores: Stores, zones: str, copies: int = 2) -> ReplicatedBlobs:
    """`zones` has a letter for each store."""
    blobs = stores.client(timing=PATIENT)
    blobs.include(stores.urls, {}, dict(zip(stores.urls, zones, strict=False)), copies)
    return blobs


def put_some(blobs: ReplicatedBlobs, space: str = "run") -> list[BlobRef]:
    return [blobs.put_sections(space, [b"%d" % n], n if n < 24 else None) for n in range(48)]


def places(stores: Stores, zones: str, refs: list[BlobRef]) -> set[str]:
    """The zones of each blob's files."""
    return {"".join(zones[stores.nodes.index(node)] for node in stores.holders(ref)) for ref in refs}


def lose(nodes: list[Store]) -> None:
    for node in nodes:
        node.kill()
        shutil.rmtree(node.folder)


def test_the_copies_of_a_lost_zone_are_made_again_in_the_two_others(six: Stores) -> None:
    blobs = client(six, "aabbcc")
    refs = put_some(blobs) + put_some(blobs, "run.scratch") + put_some(blobs, "run.cache")
    assert places(six, "aabbcc", refs) == {"ab", "ac", "bc"}
    lose(six.nodes[:2])
    refs += put_some(client(six, "aabbcc"), "later")
    assert blobs.repair(refs, deep=False) == []
    assert places(six, "aabbcc", refs) == {"bc"}


def test_with_one_zone_of_three_left_only_scratch_is_acknowledged(six: Stores) -> None:
    lose(six.nodes[:4])
    with pytest.raises(UnavailableError, match="in two zones"):
        client(six, "aabbcc").put_sections("run", [b"precious"])
    assert places(six, "aabbcc", put_some(client(six, "aabbcc"), "run.scratch")) == {"cc"}


@pytest.mark.parametrize(("zones", "copies", "spread"), [("aabbbb", 2, "ab"), ("aabbcc", 3, "abc")])
def test_copies_share_a_zone_only_while_there_is_no_other(six: Stores, zones, copies, spread) -> None:
    lose(six.nodes[:2])
    refs = put_some(client(six, zones, copies))
    assert set(client(six, zones, copies).audit(refs, deep=False)) == {copies}
    for node in six.nodes[:2]:
        node.restart()
    blobs = client(six, zones, copies)
    assert set(blobs.audit(refs, deep=False)) == {copies - 1}
    blobs.trim(refs, lambda: True)
    assert blobs.repair(refs, deep=False) == []
    blobs.trim(refs, lambda: True)
    assert places(six, zones, refs) == {spread}


def test_copies_from_before_the_zones_are_named_and_moved(six: Stores) -> None:
    refs = put_some(client(six, ""))
    blobs = client(six, "aabbcc")
    crowded = {ref: zone for ref in refs for zone in "abc" if places(six, "aabbcc", [ref]) == {2 * zone}}
    assert blobs.crowded_zones(refs) == crowded != {}
    assert blobs.repair(refs, deep=False) == []
    blobs.trim(refs, lambda: True)
    assert places(six, "aabbcc", refs) == {"ab", "ac", "bc"}


def test_only_what_cannot_be_made_again_gets_a_third_copy(six: Stores) -> None:
    blobs = client(six, "aabbcc", copies=3)
    assert places(six, "aabbcc", put_some(blobs)) == {"abc"}
    cheap = put_some(blobs, "run.scratch") + put_some(blobs, "run.cache")
    assert blobs.repair(cheap, deep=True) == []
    assert places(six, "aabbcc", cheap) == {"ab", "ac", "bc"}


@pytest.mark.parametrize(("zones", "copies"), [("aaabbc", 3), ("aaaaab", 2)])
def test_a_zone_whose_only_store_is_full_keeps_no_partition_from_being_saved(
    six: Stores, zones, copies
) -> None:
    full = six.nodes[-1]
    full.command[2] = FULL + NODE
    full.restart()
    blobs = client(six, zones, copies)
    ref = blobs.put_sections("run", [b"a partition"])
    fleet = Mock(blobs=client(six, zones, copies), engine=Mock(machines=dict))
    assert Schedule._secure(Mock(_fleet=fleet), [ref]) == ([], [])
    assert len(six.holders(ref)) == copies
    assert ref in blobs.crowded_zones([ref]), "`verify` goes on saying so"


def test_copies_in_one_zone_of_three_are_not_saved(six: Stores) -> None:
    ref = client(six, "").put_sections("run", [b"a partition"])
    others = iter("bbcc")
    zones = "".join("a" if node in six.holders(ref) else next(others) for node in six.nodes)
    assert client(six, zones).unsaved([ref]) == [ref]
