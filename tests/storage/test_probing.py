"""What keeps a whole fleet from swamping a busy store with probes and handshakes."""

import socket
from statistics import mean
from unittest.mock import Mock

import pytest

from graphquilt.storage.transport import handshakes
from graphquilt.storage.transport.connections import StoreConnections, Timing
from support.services import eventually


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


@pytest.mark.parametrize(
    ("stores", "late", "patience"), [(4, 2, 15), (64, 2, 15), (256, 8, 30), (600, 8, 30)]
)
def test_a_large_fleet_waits_longer_for_a_store(stores, late, patience):
    client = StoreConnections({}, Mock(), Timing())
    client.use({f"store{at}": "https://unused" for at in range(stores)}, relays=())
    assert client.timing == Timing(late, patience)


def test_a_store_knows_which_waiting_callers_have_hung_up():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as caller,
        listener.accept()[0] as accepted,
    ):
        caller.sendall(b"hello")
        assert not handshakes.has_hung_up(accepted)
        caller.close()
        eventually(lambda: handshakes.has_hung_up(accepted))
