"""Upgrades the catalog of a cluster, whose members or whose own etcd must be running."""

import json
import time
from contextlib import suppress
from typing import Final, cast

from graphquilt.errors import UnavailableError
from graphquilt.storage.catalog import ABSENT, Catalog, Entry, etcd
from graphquilt.storage.catalog.versions import FORMAT, UNSTATED, cluster_format
from graphquilt.upgrade import UpgradeNeededError, records
from graphquilt.upgrade.records import Converted

_LEADER: Final = "leader"
LEADER_SECONDS: Final = 20
"""The lease of a leader that was stopped has ended by then."""


def opened(catalog: Catalog, home: str, *, is_reader: bool = False, is_coordinator: bool = False) -> Catalog:
    """A coordinator must work beside the last release, so it upgrades a catalog only if that is new.

    Otherwise its `Leader` chooses the moment, unless a client's write comes first.
    """

    def admit() -> None:
        is_unstated = cluster_format(catalog) == UNSTATED
        has_data = is_unstated and (catalog.scan("runs/") or catalog.scan("graphs/"))
        if has_data and cluster_format(catalog) == UNSTATED:  # A new cluster may have begun meanwhile.
            raise UpgradeNeededError(home)

    def before_writing() -> None:
        if not (is_reader or (is_coordinator and cluster_format(catalog) != UNSTATED)):
            upgrade(catalog)

    return cast(Catalog, Converted(catalog, admit=admit, upgrade=before_writing))


def upgrade(catalog: Catalog) -> bool:
    """Returns whether there was anything to do. An earlier release's leader is left to lead."""
    deadline = time.monotonic() + LEADER_SECONDS
    was_old = False
    while cluster_format(catalog) < FORMAT:
        was_old = True
        if not _is_older(leader := catalog.get(_LEADER)):
            etcd.shut_out_older_releases(catalog, {_LEADER: leader.revision if leader else ABSENT})
        elif time.monotonic() < deadline:
            time.sleep(0.2)
        else:
            raise UnavailableError("waiting for the cluster's leader to be upgraded: upgrade its nodes first")
    return mend(catalog) or was_old


def mend(catalog: Catalog) -> bool:
    return records.mend(catalog.stored if isinstance(catalog, Converted) else catalog)


def look_again(catalog: Catalog) -> None:
    """For a client that outlasts a restore, which may have brought old records back."""
    cast(Converted, catalog).look_again()


def _is_older(leader: Entry | None) -> bool:
    with suppress(ValueError):
        return leader is not None and json.loads(leader.value).get("format", UNSTATED) < FORMAT
    return True
