"""What a catalog member makes of names that do not resolve, with no process."""

import socket
from unittest.mock import MagicMock, Mock

import httpx
import pytest

from graphquilt.cluster.membership.checkup import Checkup
from graphquilt.home import Node


def test_a_leader_does_not_stand_down_because_no_name_resolves(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(socket, "getaddrinfo", Mock(side_effect=socket.gaierror(socket.EAI_AGAIN, "no DNS")))
    members = [Node(name=name, host=name, roles=("catalog",)) for name in "abc"]
    home = MagicMock()
    home.require_cluster().having.return_value = members
    with httpx.Client(trust_env=False) as http:
        checkup = Checkup(home, members[0], MagicMock(), http, MagicMock())
        checkup._me = MagicMock()
        checkup.voters = list("abc")
        assert not checkup._leads_in_vain()
