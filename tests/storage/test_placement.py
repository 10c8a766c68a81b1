import hashlib
import random
from collections import Counter

import pytest

from graphquilt.storage.formats import FOR_NEXT_RUN, SCRATCH, SPARE, BlobRef
from graphquilt.storage.transport.placement import ChangingRing, Ring

REFS = [BlobRef("space", hashlib.sha256(b"%d" % n).hexdigest(), 1, 0, 1, 0) for n in range(30_000)]
NAMES = [f"store{n}" for n in range(60)]


def test_copies_spread_evenly() -> None:
    ring = Ring(NAMES)
    loads = Counter(node for ref in REFS for node in ring.likely_holders(ref)[:2])
    assert 750 < min(loads.values()) <= max(loads.values()) < 1250


def test_removing_a_node_leaves_the_others_in_order() -> None:
    before, after = Ring(NAMES), Ring(reversed(NAMES[1:]))
    for ref in REFS[:100]:
        assert sorted(before.order(ref)) == sorted(NAMES)
        assert [node for node in before.order(ref) if node != NAMES[0]] == list(after.order(ref))


def test_the_blobs_of_one_step_are_dealt_out_exactly_evenly() -> None:
    ring = Ring(NAMES)
    step = [ref._replace(affinity=place) for place, ref in enumerate(REFS[: 3 * len(NAMES)])]
    assert Counter(node for ref in step for node in ring.likely_holders(ref)[:2]) == dict.fromkeys(NAMES, 6)
    assert [ring.likely_holders(ref)[0] for ref in step] == 3 * ring.names
    assert sorted(ring.order(step[0])) == ring.names


def zoned(sizes: list[int], copies: int = 2) -> Ring:
    """The names are scattered over the zones."""
    labels = [f"z{zone}" for zone, size in enumerate(sizes) for _ in range(size)]
    random.Random(0).shuffle(labels)
    zones = {f"store{number}": label for number, label in enumerate(labels)}
    return Ring(zones, zones, zones, copies)


@pytest.mark.parametrize("sizes", [[1, 1, 1], [20, 20, 20], [28, 20, 12], [30, 30], [30, 29, 1], [4] * 15])
def test_zones_of_any_sizes_share_no_blob_and_their_stores_are_loaded_alike(sizes: list[int]) -> None:
    ring = zoned(sizes)
    step = [ref._replace(affinity=place) for place, ref in enumerate(REFS[: 5 * sum(sizes)])]
    for ref in step + REFS[:1000]:
        assert len(ring.zones_of(ring.likely_holders(ref)[:2])) == 2
        assert len(ring.zones_of(ring.likely_holders(ref)[:3])) == min(3, len(sizes))
        assert sorted(ring.order(ref)) == ring.names
    assert set(Counter(node for ref in step for node in ring.likely_holders(ref)[:2]).values()) == {10}
    loads = Counter(node for ref in REFS for node in ring.likely_holders(ref)[:2])
    assert all(0.75 < load * sum(sizes) / (2 * len(REFS)) < 1.25 for load in loads.values())


def test_a_zone_with_most_of_the_stores_has_one_copy_of_each_blob_and_the_others_share_the_rest() -> None:
    ring = zoned([40, 12, 8])
    step = [ref._replace(affinity=place) for place, ref in enumerate(REFS[:6000])]
    loads = Counter(node for ref in step for node in ring.likely_holders(ref)[:2])
    assert {loads[name] for name in ring.names if ring.zones[name] != "z0"} == {300}
    assert all(130 < loads[name] < 170 for name in ring.names if ring.zones[name] == "z0")


def test_the_second_copy_of_a_workers_scratch_is_in_another_zone() -> None:
    workers = [f"worker{n}" for n in range(6)]
    zones = {name: f"z{number % 3}" for number, name in enumerate(NAMES[:6] + workers)}
    ring = Ring(NAMES[:6], workers, zones)
    for place, ref in enumerate(REFS[:60]):
        first, second, *_ = ring.order(ref._replace(space="step.scratch", affinity=place))
        assert first == workers[place % 6]
        assert zones[first] != zones[second]


def test_without_zones_precious_blobs_lie_where_version_0_4_put_them() -> None:
    ring = Ring(NAMES, [*NAMES[:7], "worker"])
    refs = [ref._replace(affinity=place) for place, ref in enumerate(REFS[:300])]
    orders = repr([list(ring.order(ref)) for ref in refs + REFS[:300]])
    assert hashlib.sha256(orders.encode()).hexdigest()[:16] == "67df9c47ecff1c24"


def test_a_partition_has_the_same_holders_in_every_step_and_on_every_night() -> None:
    ring = Ring(NAMES, NAMES)
    spaces = ["run-1-a.scratch", "run-1-b-stashed.scratch", "run-1-c.cache", "run-2-c.cache"]
    seconds = []
    for place in range(10 * len(NAMES)):
        refs = (REFS[place + n]._replace(space=space, affinity=place) for n, space in enumerate(spaces))
        [holders] = set(map(ring.likely_holders, refs))
        seconds.append(holders[1])
    assert set(Counter(seconds).values()) == {10}
    assert len(set(seconds[:: len(NAMES)])) == 10


@pytest.mark.parametrize("zones", [0, 6])
def test_scratch_of_one_affinity_is_sought_where_its_order_begins(zones: int) -> None:
    ring = Ring(NAMES[:-3], NAMES[2:], {name: f"z{at % zones}" for at, name in enumerate(NAMES) if zones})
    guests = ChangingRing(NAMES[3:], lambda space: tuple(NAMES[: 10 + len(space)]), ring.zones)
    for ref in REFS[:200]:
        for space in ("a" + SCRATCH, "bb" + SCRATCH, "a" + FOR_NEXT_RUN, "a" + SPARE, "a"):
            placed = ref._replace(space=space, affinity=int(ref.digest[:4], 16) % 40)
            for each in (ring, guests):
                assert each.likely_holders(placed) == tuple(each.order(placed))[: each.reach]
