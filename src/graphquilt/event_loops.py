"""Running a coroutine from plain code, even in a notebook, whose own event loop forbids `asyncio.run`."""

import asyncio
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")


def run_to_end(coroutine: Coroutine[Any, Any, T]) -> T:
    """Like `asyncio.run`, but on another thread. Ctrl-C cancels the coroutine, and lets it clean up."""
    loop = asyncio.new_event_loop()
    task = loop.create_task(coroutine)

    async def finish() -> T:
        return await task

    runner = asyncio.Runner(loop_factory=lambda: loop)
    with ThreadPoolExecutor(max_workers=1) as thread:
        try:
            return thread.submit(runner.run, finish()).result()
        finally:
            loop.call_soon_threadsafe(task.cancel)
            thread.submit(runner.close)
