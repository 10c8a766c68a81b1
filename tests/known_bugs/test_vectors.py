import numpy as np

from tests.known_bugs.expected import open_bug, where_it_shows
from tests.pipeline.embedding import by_id
from tests.pipeline.test_erasure import COMMUNITIES, COUNT, NODES, PEOPLE, SECRETS, night, purchases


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
