"""An open bug of the fence that keeps older releases out of a cluster's etcd."""

from unittest.mock import MagicMock, Mock

from graphquilt.cluster.membership import checkup, proxy
from tests.known_bugs.expected import open_bug, where_it_shows


@open_bug("zb4")
def test_a_format_that_an_earlier_build_stated_raises_no_fence(tmp_path, monkeypatch):
    etcd = Mock(awaited=list, identities=list, get=lambda _: "5")
    monkeypatch.setattr(checkup, "Admin", lambda *_: etcd)
    assert checkup.Checkup(MagicMock(), Mock(), Mock(folder=tmp_path), Mock(), Mock()).look() is None
    with where_it_shows():
        assert not (tmp_path / proxy.BOLTED).exists()
