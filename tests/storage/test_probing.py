"""How often a silent store is probed, given that every process of the fleet may be probing it."""

from statistics import mean
from unittest.mock import Mock

import pytest

from graphquilt.storage.transport.connections import StoreConnections, Timing


def pauses(stores):
    """Those of one client, between a thousand probes that get no answer."""
    client = StoreConnections({f"store{at}": "https://unused" for at in range(stores)}, Mock(), Timing())
    client._closed = Mock(wait=Mock(side_effect=[False] * 1000 + [True]))
    client._answered = lambda routes: ()
    client._silent, client._probe_until = {"store0"}, float("inf")
    client._probe()
    return [call.args[0] for call in client._closed.wait.call_args_list]


def test_a_small_cluster_probes_four_times_a_second():
    assert set(pauses(4) + pauses(8)) == {0.25}


@pytest.mark.parametrize("stores", [30, 250, 600])
def test_a_silent_store_gets_no_more_probes_in_a_large_fleet_and_not_all_at_once(stores):
    waits = pauses(stores)
    assert stores / mean(waits) == pytest.approx(8 / 0.25, rel=0.2)
    assert max(waits) > 1.5 * min(waits)
