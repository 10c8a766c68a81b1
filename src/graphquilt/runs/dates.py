"""The date that a run stands for, and the edges that it keeps. Times are seconds since the epoch."""

from datetime import UTC, datetime
from typing import Final, NamedTuple

from graphquilt.errors import UsageError
from graphquilt.settings import as_moment, as_span

HOUR: Final = 3600
DAY: Final = 24 * HOUR


class Date(NamedTuple):
    """A whole day, or a moment. A day and its moments are in no order, up to the midnight that ends it."""

    first: int
    end: int
    """The edges before this time belong to it."""

    def is_before(self, other: "Date") -> bool:
        return self.end <= other.first and self.end < other.end

    def __str__(self) -> str:
        moment = as_datetime(self.first)
        return f"{moment:%Y-%m-%d}" if self.end > self.first else f"{moment:%Y-%m-%dT%H:%M:%SZ}"


def moment(seconds: int) -> Date:
    return Date(seconds, seconds)


def as_datetime(seconds: int) -> datetime:
    return datetime.fromtimestamp(seconds, UTC)


def parse_date(given: object) -> Date:
    """`given` is text, a date or a datetime."""
    try:
        first = int(as_moment(given).timestamp())
        is_a_day = len(str(given)) <= len("2027-01-05")
        date = Date(first, first + DAY * is_a_day)
        as_datetime(date.end)
    except (ValueError, OverflowError) as error:
        raise UsageError(f"date: {error}") from error
    return date


def date_of_id(run_id: str) -> Date | None:
    """A counter may have eight digits too, so only these two centuries count."""
    try:
        return parse_date(run_id) if run_id.startswith(("19", "20")) else None
    except UsageError:
        return None


def parse_window(given: object) -> int:
    return as_span(given, "window")
