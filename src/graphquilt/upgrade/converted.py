"""A catalog whose records may not have been mended yet, as this release sees it."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

from graphquilt.storage.catalog import Catalog, Entry
from graphquilt.storage.catalog.versions import MENDED
from graphquilt.upgrade.records import CONCERNED, Mend, find_mends


class Converted:
    """Implements `Catalog`. It gives each record as it will be once mended, at the revision that it has.

    Until that has been done, `admit` is called before each use, and `upgrade` before each change.
    """

    def __init__(self, stored: Catalog, *, admit: Callable[[], None], upgrade: Callable[[], object]) -> None:
        self.stored = stored
        self._admit = admit
        self._upgrade = upgrade
        self.look_again()

    def look_again(self) -> None:
        self._is_mended = False
        self._needs_converting = True

    def get(self, key: str) -> Entry | None:
        if mend := self._mends(key).get(key):
            return None if mend.value is None else Entry(mend.value, mend.revision)
        return self.stored.get(key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        mends = self._mends(prefix)
        found = self.stored.scan(prefix)
        for key, (value, revision) in mends.items():
            if value is None:
                found.pop(key, None)
            elif key.startswith(prefix):
                found[key] = Entry(value, revision)
        return found

    def commit(
        self,
        *,
        expect: Mapping[str, int],
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        lease: int | None = None,
    ) -> int | None:
        self._before_writing()
        return self.stored.commit(expect=expect, put=put, delete=delete, lease=lease)

    def delete_prefix(self, prefix: str, fence: Mapping[str, int] | None = None) -> None:
        self._before_writing()
        self.stored.delete_prefix(prefix, fence)

    def __getattr__(self, name: str) -> Any:
        """Leases need no converting, nor does whatever else a kind of catalog offers."""
        return getattr(self.stored, name)

    def _is_old(self) -> bool:
        self._is_mended = self._is_mended or self.stored.get(MENDED) is not None
        if not self._is_mended:
            self._admit()
        return not self._is_mended

    def _mends(self, prefix: str) -> dict[str, Mend]:
        if not (self._needs_converting and self._is_old()):
            return {}
        if not any(prefix.startswith(each) or each.startswith(prefix) for each in CONCERNED):
            return {}
        mends = find_mends(self.stored)
        self._needs_converting = bool(mends)
        return mends

    def _before_writing(self) -> None:
        if self._is_old():
            self._upgrade()
