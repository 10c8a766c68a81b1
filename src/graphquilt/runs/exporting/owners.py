"""Whose an [[output]] is. Only its owner deletes it, and no copy of a home inherits the owner.

A copy has the same records, and may have the same path or URL. So a folder or a bucket is known by what
copying cannot keep: when the file `owner/mark` came to be there. A restore leaves that file alone.

A cluster's home is a folder on each of its clients, so its owner is in the catalog. A restore on disks that
may be copies leaves no token in that key, and a new one is drawn. Someone else's etcd is copied without
our knowledge, so there the owner is its address, which the copy cannot share.
"""

import secrets
from typing import Final

from graphquilt.home import Home
from graphquilt.paths import birth_of
from graphquilt.runs.exporting.records import hashed
from graphquilt.runs.ledger import RESTORED_ELSEWHERE
from graphquilt.storage.catalog import Catalog, commit_log, value_of
from graphquilt.storage.catalog.generations import prefix_of

_FOLDER: Final = "owner"
_MARK: Final = "mark"
_BEFORE_THE_TOKEN: Final = " #"


def owner(home: Home, catalog: Catalog) -> str | None:
    """None if the home has yet to be given one."""
    if home.cluster and (etcd := home.cluster.etcd):
        return hashed(" ".join([etcd.prefix, *sorted(etcd.endpoints)]))
    if home.cluster:
        told = value_of(catalog, RESTORED_ELSEWHERE).decode()
        return told if not told or _BEFORE_THE_TOKEN in told else None
    if (token := home.top().get(f"{_FOLDER}/{_MARK}")) is None:
        return None
    if home.location == str(home.path):
        birth = birth_of(home.path / _FOLDER / _MARK)
    else:
        birth = str(home.top().list(_FOLDER)[_MARK].written)
    return hashed(f"{home.location} {bytes(token).hex()} {birth}")


def own(home: Home, catalog: Catalog) -> str:
    """The same, for a writer."""
    while (found := owner(home, catalog)) is None:
        token = secrets.token_hex(8).encode()
        if not home.cluster:
            home.top().create(
                f"{_FOLDER}/{_MARK}", token, through=prefix_of(home.generation) + commit_log.FOLDER
            )
        elif (told := catalog.get(RESTORED_ELSEWHERE)) and _BEFORE_THE_TOKEN not in told.value.decode():
            put = {RESTORED_ELSEWHERE: told.value + _BEFORE_THE_TOKEN.encode() + token}
            catalog.commit(expect={RESTORED_ELSEWHERE: told.revision}, put=put)
    return found
