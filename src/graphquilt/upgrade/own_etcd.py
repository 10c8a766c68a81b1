"""In an etcd of the user's own nothing can turn a client of 0.3 away, so the catalog moves out of its sight.

It lay right under the cluster's prefix, and goes to `MOVED` within that. The bolt freezes the old place.
Whoever then wants to commit copies the keys, and one last commit bolts the new place and empties the old.
"""

import ssl
import time
from base64 import b64decode
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from itertools import groupby
from typing import Any, Final, TypeVar

from graphquilt.errors import UnavailableError
from graphquilt.storage.catalog import ABSENT, Entry, Lease
from graphquilt.storage.catalog.etcd import FORMING, EtcdCatalog, as_text, bolt_for, key_span
from graphquilt.storage.catalog.ownership import IDENTITY_KEY
from graphquilt.storage.catalog.versions import FORMAT, FORMAT_KEY

T = TypeVar("T")

MOVED: Final = "catalog/"
_MOVER: Final = "mover"
_MOVER_SECONDS: Final = 10
_PATIENCE_SECONDS: Final = 60
_ORDER: Final = "order"
_NOTE: Final = b"a newer graphquilt has moved this catalog: upgrade this machine"
"""Every earlier release fails at this, in place of a number, before it begins a run or a rollback."""
_LEFT_BEHIND: Final = {FORMING, FORMAT_KEY, IDENTITY_KEY, _ORDER}


class OwnEtcdCatalog(EtcdCatalog):
    """The catalog in its old place until it has moved, and in the new one from then on."""

    def __init__(self, endpoints: Sequence[str], tls: ssl.SSLContext, *, prefix: str, **options: Any) -> None:
        super().__init__(endpoints, tls, prefix=prefix, **options)
        self._new = EtcdCatalog(endpoints, tls, prefix=prefix + MOVED, **options)
        self._new._proofs = self._proofs
        self._is_known_to_have_moved = False

    def get(self, key: str) -> Entry | None:
        return self._read_with(EtcdCatalog.get, key)

    def hint(self, key: str) -> Entry | None:
        return self._read_with(EtcdCatalog.hint, key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        return self._read_with(EtcdCatalog.scan, prefix)

    def commit(
        self,
        *,
        expect: Mapping[str, int],
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        lease: int | None = None,
    ) -> int | None:
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while not self._has_moved():
            bolt = super().get(FORMING)
            if not (bolt and bolt.value == bolt_for(FORMAT)):
                unfrozen = {**expect, FORMING: bolt.revision if bolt else ABSENT}
                revision = super().commit(expect=unfrozen, put=put, delete=delete, lease=lease)
                if revision or super().get(FORMING) == bolt:
                    return revision
            elif self._confirms or not self._move():  # A reader cannot move it.
                if time.monotonic() > deadline:
                    raise UnavailableError("waiting for the catalog to be moved within its etcd")
                time.sleep(0.2)
        return self._new.commit(expect=expect, put=put, delete=delete, lease=lease)

    def delete_prefix(self, prefix: str, fence: Mapping[str, int] | None = None) -> None:
        if not self._has_moved():
            super().delete_prefix(prefix, fence)
        if self._has_moved():
            self._new.delete_prefix(prefix, fence)

    def close(self) -> None:
        super().close()
        self._new.close()

    def _has_moved(self) -> bool:
        if not self._is_known_to_have_moved and self._new.get(FORMING):
            self._is_known_to_have_moved = True
        return self._is_known_to_have_moved

    def _read_with(self, read: Callable[[EtcdCatalog, str], T], key: str) -> T:
        if not self._has_moved():
            found = read(self, key)
            if not self._has_moved():
                return found
        return read(self._new, key)

    def _move(self) -> bool:
        """Returns False if another is at it, or has taken over from us."""
        if super().get(_MOVER):
            return False
        with ExitStack() as stack:
            lease = Lease(self, _MOVER_SECONDS)
            stack.callback(lease.release)
            unclaimed = {_MOVER: ABSENT, MOVED + FORMING: ABSENT}
            claim = super().commit(expect=unclaimed, put={_MOVER: b"1"}, lease=lease.id)
            return claim is not None and self._copy_and_switch({_MOVER: claim})

    def _copy_and_switch(self, fence: Mapping[str, int]) -> bool:
        """Keys keep the order of their revisions, and readers their leases. The leader is elected anew."""
        super().delete_prefix(MOVED, fence)
        pairs = sorted(self._pairs(""), key=lambda pair: int(pair["mod_revision"]))
        names: set[str] = set()
        for (_, lease), group in groupby(pairs, key=lambda pair: (pair["mod_revision"], pair.get("lease"))):
            together = {self._name(pair): b64decode(pair.get("value", "")) for pair in group}
            names |= together.keys()
            put = {MOVED + name: together[name] for name in together.keys() - {FORMING, _MOVER, "leader"}}
            if put:  # If this fails, either its lease has ended, or the switch will fail too.
                super().commit(expect=fence, put=put, lease=int(lease) if lease else None)
        tops = {"".join(name.partition("/")[:2]) for name in names} - _LEFT_BEHIND
        spans = [key_span(self._prefix + top) if "/" in top else {"key": self._key(top)} for top in tops]
        switch = {MOVED + FORMING: bolt_for(FORMAT), _ORDER: _NOTE}
        operations = [{"request_delete_range": span} for span in spans]
        operations += [
            {"request_put": {"key": self._key(key), "value": as_text(switch[key])}} for key in switch
        ]
        return self._transact({"compare": self._comparisons(fence), "success": operations}) is not None
