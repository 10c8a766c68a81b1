"""How a test says that it fails for an open bug, and must fail for nothing else."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


class BugShownError(Exception):
    pass


def open_bug(bug: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(raises=BugShownError, strict=True, reason=f"{bug} is in docs/known-issues.md")


@contextmanager
def where_it_shows(kind: type[BaseException] = AssertionError, saying: str = "") -> Iterator[None]:
    """Only this error, inside this block, is the expected failure."""
    try:
        yield
    except kind as error:
        if saying not in str(error):
            raise
        raise BugShownError(repr(error)) from error
