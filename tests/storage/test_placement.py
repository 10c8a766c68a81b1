import hashlib
from collections import Counter

from graphquilt.storage.placement import Ring

DIGESTS = [hashlib.sha256(b"%d" % n).hexdigest() for n in range(30_000)]
NAMES = [f"store{n}" for n in range(60)]


def test_copies_spread_evenly() -> None:
    ring = Ring(NAMES)
    loads = Counter(node for digest in DIGESTS for node in ring.likely_holders(digest)[:2])
    assert 750 < min(loads.values()) <= max(loads.values()) < 1250


def test_removing_a_node_leaves_the_others_in_order() -> None:
    before, after = Ring(NAMES), Ring(reversed(NAMES[1:]))
    for digest in DIGESTS[:100]:
        assert sorted(before.order(digest)) == sorted(NAMES)
        assert [node for node in before.order(digest) if node != NAMES[0]] == list(after.order(digest))
