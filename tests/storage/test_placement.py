import hashlib
from collections import Counter

from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.transport.placement import Ring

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
