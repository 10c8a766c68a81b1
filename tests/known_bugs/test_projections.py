"""Open bugs of reduced vectors."""

import numpy as np

from graphquilt.published.axes import Axes
from graphquilt.published.format import Manifest
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.chain import Chain
from tests.runs.test_wrecks_and_sound_changes import log


@open_bug("qc4")
def test_the_projection_outlasts_a_rollback_among_runs_that_have_none_of_their_own(tmp_path, monkeypatch):
    chain, write, older, axes = Chain(tmp_path), Manifest.write, [], []
    with monkeypatch.context() as patch:  # As version 0.4 wrote them.
        patch.setattr(Manifest, "write", lambda self, blobs, space, axes=None: write(self, blobs, space))
        for days in (8, 9):
            assert not chain.night(log([300] * days))
            older.append(chain.current)
    for chain.current in reversed(older):
        assert not chain.night(log([300] * 10))
        axes.append(Axes.read(chain.blobs, chain.current.manifest).directions)
    with where_it_shows():
        assert np.array_equal(*axes)
