"""What `cluster status` warns of: mistakes that leave every node running, and looking well."""

from collections.abc import Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Final

from graphquilt.cluster.reports import NodeReport
from graphquilt.home import Home

RENEWAL_NOTICE: Final = timedelta(days=90)
_NAMES_LISTED: Final = 5


def concerns(home: Home, answers: Mapping[str, NodeReport], catalog: str | None) -> list[str]:
    """`answers` came from each node's address, whoever gave them. `catalog` is its identity, if known."""
    wrong = {name: report.name for name, report in answers.items() if not report.is_from(name)}
    own = {name: report for name, report in answers.items() if name not in wrong}
    return [
        *(f"{name}'s address leads to {other}: check cluster.toml and DNS" for name, other in wrong.items()),
        *_foreign_stores(own, catalog),
        *_expiring(home, own),
    ]


def _foreign_stores(answers: Mapping[str, NodeReport], catalog: str | None) -> Iterator[str]:
    foreign = [name for name, report in answers.items() if report.store_catalog not in ("", catalog)]
    if foreign and catalog is not None:
        yield (
            f"another catalog owns {_some(foreign)}, so nothing can be written there: "
            "bring that catalog back, or start over with `graphquilt adopt`"
        )


def _expiring(home: Home, answers: Mapping[str, NodeReport]) -> Iterator[str]:
    dates = {"this home": home.credentials.expiry()}
    dates |= {
        name: report.credentials_expire for name, report in answers.items() if report.credentials_expire
    }
    now = datetime.now(UTC)
    if soon := {name: date for name, date in dates.items() if date - now < RENEWAL_NOTICE}:
        first = min(soon.values())
        verb = "expire" if first > now else "expired"
        whose = _some(list(soon))
        yield f"the credentials of {whose} {verb} on {first:%Y-%m-%d}: see `graphquilt cluster renew`"


def _some(names: list[str]) -> str:
    more = len(names) - _NAMES_LISTED
    return ", ".join(names[:_NAMES_LISTED]) + (f" and {more} more" if more > 0 else "")
