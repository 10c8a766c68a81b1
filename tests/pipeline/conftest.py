from functools import partial

import pytest

from tests.pipeline import from_outside


@pytest.fixture(scope="module", params=[None, 200], ids=["many landmarks", "few landmarks"])
def nodes_per_landmark(request):
    """A small graph has so many landmarks that they alone would hold its space. A large one has few."""
    return request.param


@pytest.fixture(scope="module")
def night(nodes_per_landmark):
    return partial(from_outside.night, nodes_per_landmark=nodes_per_landmark)
