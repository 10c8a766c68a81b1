"""Merging the requests that wait into one call of the reader, much of whose cost is fixed."""

import asyncio
from collections import deque
from collections.abc import Callable, Hashable, Sequence
from itertools import islice
from typing import Any, Final, NamedTuple, TypeVar

Result = TypeVar("Result")

_ENOUGH_ITEMS: Final = 64
_PATIENCE_SECONDS: Final = 0.1
"""A call that takes longer may be waiting for a store, so the next begins beside it."""


class _Request(NamedTuple):
    items: Sequence[Any]
    results: asyncio.Future[list[Any]]


class _Call(NamedTuple):
    function: Callable[..., list[Any]]
    arguments: tuple[Hashable, ...]


class Batcher:
    """A request that finds no call of its kind under way waits for nothing."""

    def __init__(self) -> None:
        self._waiting: dict[_Call, deque[_Request]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def call(
        self, function: Callable[..., list[Result]], items: Sequence[Any], *arguments: Hashable
    ) -> list[Result]:
        """`function(items, *arguments)`, which gives a result for each item, in a thread."""
        call = _Call(function, arguments)
        if call not in self._waiting:
            self._waiting[call] = deque()
            self._keep(asyncio.create_task(self._drain(call)))
        request = _Request(items, asyncio.get_running_loop().create_future())
        self._waiting[call].append(request)
        return await request.results

    async def _drain(self, call: _Call) -> None:
        waiting = self._waiting[call]
        while waiting:
            batch, size = [], 0
            while waiting and size < _ENOUGH_ITEMS:
                batch.append(waiting.popleft())
                size += len(batch[-1].items)
            answering = self._keep(asyncio.create_task(_answer(call, batch)))
            await asyncio.wait([answering], timeout=_PATIENCE_SECONDS)
        del self._waiting[call]

    def _keep(self, task: asyncio.Task[None]) -> asyncio.Task[None]:
        """The event loop refers to its tasks only weakly."""
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


async def _answer(call: _Call, batch: list[_Request]) -> None:
    items = [item for request in batch for item in request.items]
    try:
        results = iter(await asyncio.to_thread(call.function, items, *call.arguments))
    except Exception as error:
        if len(batch) > 1:  # Only those that would have failed alone may fail.
            await asyncio.gather(*(_answer(call, [request]) for request in batch))
        elif not batch[0].results.cancelled():
            batch[0].results.set_exception(error)
        return
    for request in batch:
        own = list(islice(results, len(request.items)))
        if not request.results.cancelled():
            request.results.set_result(own)
