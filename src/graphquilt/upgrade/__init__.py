"""All that this release knows of earlier releases' catalogs. docs/upgrading.md has the rules.

A catalog of 0.4 or earlier is refused until `graphquilt upgrade`. One of 0.5 is `Converted` as it is read,
and the first write shuts that release out and mends the `records` for good. The command does the same. What
an old release could still reach is moved: a folder's `old_catalog`, and the keys in the user's `own_etcd`.
"""

from typing import Final

from graphquilt.errors import UsageError

COMMAND: Final = "`graphquilt upgrade`"


class UpgradeNeededError(UsageError):
    def __init__(self, home: str) -> None:
        super().__init__(
            f"{home} is of graphquilt 0.4 or earlier: stop every process of that version, "
            f"and give `graphquilt upgrade --home {home}`"
        )
