"""The calls that administer one etcd member, through its JSON gateway."""

from base64 import b64encode
from typing import Any, NamedTuple

import httpx

from graphquilt.errors import UnavailableError
from graphquilt.home import Credentials, Node, Port

_READER_MAY_WRITE = b"holds/", b"holds0"
_EVERY_KEY = b"\0", b"\0"


class Identity(NamedTuple):
    """An entry in etcd's list of members."""

    id: str
    node: str
    """Empty until it has started for the first time."""
    peer_url: str
    is_learner: bool


class Progress(NamedTuple):
    is_leader: bool
    is_learner: bool
    has_alarm: bool
    committed: int
    applied: int


class Admin:
    """Any call raises `UnavailableError` if the member does not answer, or declines."""

    def __init__(self, http: httpx.Client, node: Node, credentials: Credentials) -> None:
        self._http, self._node, self._credentials = http, node, credentials
        self._headers: dict[str, str] = {}

    def progress(self) -> Progress:
        status = self._call("maintenance/status")
        return Progress(
            is_leader=status.get("leader") == status["header"]["member_id"],
            is_learner=status.get("isLearner", False),
            has_alarm=any("alarm:" in error for error in status.get("errors", [])),
            committed=int(status.get("raftIndex", 0)),
            applied=int(status.get("raftAppliedIndex", 0)),
        )

    def log_in(self) -> None:
        """This goes through Raft, so it also proves that the member has a quorum and is up to date."""
        name, password = self._credentials.login()
        self._headers = {
            "Authorization": self._call("auth/authenticate", name=name, password=password)["token"]
        }

    def secure(self) -> None:
        """Log in, having created the users if the catalog is new. An interrupted call can be repeated."""
        try:
            self.log_in()
        except UnavailableError as error:
            if "authentication is not enabled" not in str(error):
                raise
            self._create_users()
            self._call("auth/enable")
            self.log_in()

    def identities(self) -> list[Identity]:
        return _identities(self._call("cluster/member/list"))

    def add_learner(self, peer_url: str) -> list[Identity]:
        return _identities(self._call("cluster/member/add", peerURLs=[peer_url], isLearner=True))

    def promote(self, identity: Identity) -> None:
        self._call("cluster/member/promote", ID=identity.id)

    def remove(self, identity: Identity) -> None:
        self._call("cluster/member/remove", ID=identity.id)

    def disarm(self) -> list[str]:
        """Clear the alarms, which stop all writes, and return their kinds. A true one soon comes back."""
        alarms = self._call("maintenance/alarm", action="GET").get("alarms", [])
        for alarm in alarms:
            self._call("maintenance/alarm", action="DEACTIVATE", **alarm)
        return [alarm["alarm"] for alarm in alarms]

    def _create_users(self) -> None:
        root, reader = self._credentials.login(), self._credentials.reader.login()
        for name, password in (root, reader):
            self._call("auth/user/add", name=name, password=password)
            self._call("auth/role/add", name=name)
            self._call("auth/user/grant", user=name, role=name)
        for permission, keys in (("READ", _EVERY_KEY), ("READWRITE", _READER_MAY_WRITE)):
            first, end = (b64encode(key).decode() for key in keys)
            granted = {"permType": permission, "key": first, "range_end": end}
            self._call("auth/role/grant", name=reader[0], perm=granted)

    def _call(self, method: str, /, **request: object) -> dict[str, Any]:
        url = f"{self._node.url(Port.CATALOG)}/v3/{method}"
        try:
            response = self._http.post(url, json=request, headers=self._headers)
        except httpx.HTTPError as error:
            raise UnavailableError(f"{self._node.name} did not answer {method}: {error!r}") from error
        if response.is_success:
            return dict(response.json())
        if "name already exists" in response.text:
            return {}
        raise UnavailableError(f"{self._node.name} declined {method}: {response.text}")


def _identities(answer: dict[str, Any]) -> list[Identity]:
    return [
        Identity(member["ID"], member.get("name", ""), member["peerURLs"][0], member.get("isLearner", False))
        for member in answer["members"]
    ]
