import numpy as np
import pytest

from tests.known_bugs.expected import open_bug, where_it_shows
from tests.pipeline.embedding import by_id
from tests.pipeline.test_erasure import (
    ADDRESSES,
    COMMUNITIES,
    COUNT,
    DEVICES_OF_SESSIONS,
    NODES,
    PEOPLE,
    SECRETS,
    SESSIONS,
    SESSIONS_OF_A_DEVICE,
    leaning,
    night,
    purchases,
)


@open_bug("ni13")
def test_a_night_leaves_no_more_of_erased_purchases_than_a_fresh_run(tmp_path):
    def standard_errors(done):
        vectors, _ = by_id(done)
        means = vectors[:NODES].reshape(COMMUNITIES, 100, -1).mean(axis=1)
        leanings = (vectors[PEOPLE] - means[(SECRETS + 1) % COMMUNITIES]) @ means.T
        secret = leanings[np.arange(COUNT), SECRETS] - np.median(leanings, axis=1)
        return secret.mean() / secret.std() * np.sqrt(COUNT)

    kept = [purchases(30, 1)]
    before = night(tmp_path, "before", kept, secret=15)
    after = night(tmp_path, "after", kept, before.manifest)
    assert standard_errors(night(tmp_path, "fresh", kept)) < 3
    with where_it_shows():
        assert standard_errors(after) < 3


PAGES = np.stack([SESSIONS_OF_A_DEVICE[1], SESSIONS_OF_A_DEVICE[1] + 40 * COUNT])


@open_bug("ni14")
@pytest.mark.parametrize("continuation", ["incremental", "full"])
@pytest.mark.parametrize(
    "kept",
    [[ADDRESSES, SESSIONS_OF_A_DEVICE, PAGES], [SESSIONS, DEVICES_OF_SESSIONS]],
    ids=["deep", "divided"],
)
def test_no_private_group_hands_the_old_vector_back(tmp_path, kept, continuation):
    before = night(tmp_path, "before", kept, secret=2)
    after = night(tmp_path, "after", kept, before.manifest, continuation)
    with where_it_shows():
        assert leaning(after, kept) < 0.1 * leaning(before, kept)
