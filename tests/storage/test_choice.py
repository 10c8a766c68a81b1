"""Which copies a reading asks for first."""

from collections import Counter

import pytest

from graphquilt.storage.blobs.readings import Sections
from graphquilt.storage.formats import SCRATCH, STASHED, BlobRef
from graphquilt.storage.transport.choice import holders_in_turn
from graphquilt.storage.transport.placement import Ring

NAMES = [f"m{number:03}" for number in range(200)]
RING = Ring(NAMES, NAMES, {name: f"zone{at % 10}" for at, name in enumerate(NAMES)})


def shuffle(blobs: int, section_bytes: int = 100, ending: str = SCRATCH) -> Sections:
    refs = (BlobRef("run" + ending, f"{at:064}", section_bytes, 0, 1, 0, at) for at in range(blobs))
    return Sections([(ref, 0) for ref in refs])


def asked(
    reading: Sections, speeds: dict[str, float] | None = None, suspects: set[str] | None = None
) -> set[str]:
    holders = holders_in_turn(reading, RING, speeds or {}, suspects or set())
    for ref, nodes in holders.items():
        assert nodes[0] in RING.preferred(ref, speeds or {})[:2]
        assert sorted(nodes) == sorted(set(RING.likely_holders(ref)) - (suspects or set()))
    return {nodes[0] for nodes in holders.values()}


@pytest.mark.parametrize(("blobs", "most"), [(256, 110), (512, 135)])
def test_small_parts_come_from_few_stores_and_all_readers_load_them_alike(blobs: int, most: int) -> None:
    readers = [asked(shuffle(blobs)) for _ in range(200)]
    requests = Counter(node for nodes in readers for node in nodes)
    assert requests.total() < most * len(readers)
    assert set(requests) == set(NAMES) and max(requests.values()) < 0.95 * len(readers)


def test_large_parts_come_from_all_stores() -> None:
    assert asked(shuffle(512, section_bytes=1 << 20)) == set(NAMES)


def test_no_store_is_asked_for_a_second_copy_that_there_never_is() -> None:
    assert asked(shuffle(100, ending=STASHED)) == set(NAMES[:100])


def test_slow_stores_and_suspects_are_not_asked() -> None:
    for _ in range(20):
        assert asked(shuffle(512), {"m007": 0.2}, {"m008"}).isdisjoint({"m007", "m008"})
