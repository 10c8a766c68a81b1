"""When a night must *forget*, which is to train from nothing. Days count from 1970."""

from graphquilt.settings import Frozen, RunSettings


class Debt(Frozen):
    """What a run knows of that before it has counted its rows."""

    is_owed: bool = False
    """Whether the vectors that it continues may have a trace of rows that are gone, and did not expire."""
    since: int | None = None
    """The first night that lacked them. If nothing is owed, the first that was tried after those vectors."""
    noticed: int = 0
    """The same night, by the clock of whoever submitted it."""
    today: int | None = None
    """The run's own night. It is None if the newest edge is to say."""
    forgotten: str = ""
    """The digest of the erased nodes of which the vectors that it continues have no trace."""

    def began(self, today: int) -> int:
        return today if self.since is None else min(self.since, today)

    def due(self, today: int, settings: RunSettings) -> int | None:
        """The first night that must forget, if anything is owed."""
        return None if settings.forget_days == "never" else self.began(today) + settings.forget_days

    def is_due(self, today: int, settings: RunSettings) -> bool:
        return (due := self.due(today, settings)) is not None and due <= today
