"""What a worker and a coordinator say to each other. Requests and outcomes are opaque bytes here."""

from collections.abc import Iterator, Sequence
from typing import Any, Final, NamedTuple, TypeAlias, get_args

Task: TypeAlias = tuple[str, int, int]
"""The fields of a `TaskId`."""


class Hello(NamedTuple):
    """A worker's first message on each connection."""

    name: str
    slots: int
    code_version: str


class Lead(NamedTuple):
    """The coordinator leads with this fencing token, or is a standby if that is 0."""

    fence: int


class Assign(NamedTuple):
    """The leader says which work it is driving. The worker drops any other, and answers with `Present`."""

    number: int
    """This is repeated in the answer, so that an answer to an earlier question is not mistaken for it."""
    work: str
    """This is empty if no run is being driven."""


class Present(NamedTuple):
    """What a worker already has of the work, from an earlier leader or an earlier connection."""

    number: int
    running: Sequence[tuple[int, Task, int]]
    """The ID, the task and the threads of each attempt."""
    finished: Sequence[tuple[Task, bytes]]
    """The latest outcomes, which may never have reached the catalog."""


class Start(NamedTuple):
    attempt: int
    task: Task
    threads: int
    request: bytes
    expires: float
    """By the worker's own monotonic clock."""


class Abort(NamedTuple):
    attempt: int


class Running(NamedTuple):
    attempts: Sequence[int]


class Done(NamedTuple):
    attempt: int
    outcome: bytes


class Call(NamedTuple):
    """Work that is no part of a run. It takes no slot, and ends with the connection."""

    number: int
    request: bytes


class HangUp(NamedTuple):
    """The answer to this call is no longer wanted."""

    number: int


class Answer(NamedTuple):
    number: int
    answer: bytes
    error: str
    """Why there is no answer, or empty if there is one."""


Message: TypeAlias = Hello | Lead | Assign | Present | Start | Abort | Running | Done | Call | HangUp | Answer
_KINDS: Final = {kind.__name__: kind for kind in get_args(Message)}


def encode(message: Message) -> tuple[Any, ...]:
    return type(message).__name__, *message


def decode(encoded: Sequence[Sequence[Any]]) -> Iterator[Message]:
    """Kinds of message and trailing fields that a newer version has added are skipped."""
    for name, *fields in encoded:
        if kind := _KINDS.get(name):
            yield kind(*fields[: len(kind._fields)])
