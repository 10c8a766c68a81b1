"""Leaves one of a guest's only two workers out while they cannot reach each other's scratch.

A third would be their relay. Without one, a task whose inputs lie on both can run on neither.
"""

import logging
import math
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Final

from graphquilt.driver.requests import TaskFailure, read_outcome
from graphquilt.engines import Call, Engine, Machine, Report

log = logging.getLogger(__name__)

LEFT_OUT_SECONDS: Final = 600.0
"""Then the link is tried again."""


class WithoutDeadLink:
    """An engine that passes everything on to another, but lists the worker that is left out as unfit."""

    def __init__(self, engine: Engine, clock: Callable[[], float] = time.monotonic) -> None:
        self._engine = engine
        self._clock = clock
        self._left_out = ("", Machine(), -math.inf)
        """The worker's name, how it was listed, and until when."""

    def machines(self) -> Mapping[str, Machine]:
        """The worker is back at once if it has restarted, the other has gone, or a third has come."""
        machines = self._engine.machines()
        name, listed, until = self._left_out
        if self._clock() >= until or machines.get(name) != listed or name not in _only_two(machines):
            return machines
        return {**machines, name: Machine(problem="the only other worker cannot reach its scratch")}

    def submit(self, calls: Sequence[Call], listener: Callable[[Report], None]) -> None:
        def listen(report: Report) -> None:
            if report.kind == "answered":
                self._note(report)
            listener(report)

        self._engine.submit(calls, listen)

    def cancel(self, call: int) -> None:
        self._engine.cancel(call)

    def close(self) -> None:
        self._engine.close()

    def _note(self, report: Report) -> None:
        """Each of two keeps all the scratch. So one that needs the other's has also missed its write."""
        machines = self.machines()
        pair = _only_two(machines)
        if report.machine not in pair:
            return
        [other] = pair - {report.machine}
        outcome = read_outcome(report)
        if isinstance(outcome, TaskFailure) and other in outcome.unreached:
            log.warning("%s cannot reach the scratch of %s, which is left out", report.machine, other)
            self._left_out = (other, machines[other], self._clock() + LEFT_OUT_SECONDS)


def _only_two(machines: Mapping[str, Machine]) -> set[str]:
    """The workers that keep scratch, or none unless there are just two."""
    keepers = {name for name, machine in machines.items() if machine.store_url}
    return keepers if len(keepers) == 2 else set()
