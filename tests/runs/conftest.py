from contextlib import closing

import pytest

from graphquilt.home import Home
from graphquilt.runs import submission
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from tests.runs.nights import Nights


@pytest.fixture
def nights(tmp_path, monkeypatch):
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    home = Home(tmp_path / "home")
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        nights = Nights(tmp_path, Ledger(catalog), blobs)
        yield nights
        for term in nights.terms:
            term.lease.release()


@pytest.fixture
def pause(monkeypatch):
    """Has something happen, once, between a client's snapshot and its queueing of the run."""
    moves = []

    def crash_point(name):
        if name == "before-submission" and moves:
            moves.pop()()

    monkeypatch.setattr(submission, "crash_point", crash_point)
    return moves.append
