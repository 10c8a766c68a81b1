"""The faults of spot machines, and the rules for what they may cost.

To `drain` workers is to send them SIGTERM and, once they have left, to replace them and their disks.
To `reclaim` them is to do that with no notice.
"""

import os
import signal
import time
from collections.abc import Iterator

from tests.faults.history import Event, Json
from tests.faults.knowledge import Findings, History
from tests.faults.signals import processes, wait

KINDS = ("drain", "reclaim")
CHECKPOINTS = ("collect", "pack", "last_stitch")
NOTICE_SECONDS = 60
LOSER_SECONDS = 1
"""The loser of a race may be on its way, and start this much later."""


def give_notice(nodes: list[Json]) -> Json:
    began = time.time()
    signalled = {node["pgid"] for node in nodes}
    for pid in signalled:
        os.kill(pid, signal.SIGTERM)
    left = wait(lambda: signalled.isdisjoint(each.pid for each in processes(nodes)), NOTICE_SECONDS, 0.2)
    return {"left": left, "seconds": time.time() - began}


def drains_lose_nothing(history: History) -> Findings:
    for fault in history.all("fault"):
        if fault.got.get("left") is False:
            yield fault, f"{fault.sent['nodes']} had not left {NOTICE_SECONDS} s after their notice"
    for run in _met_only(history, {"drain"}):
        for status in history.statuses(run):
            if status.got.get("redone"):
                yield status, f"{run} met only drains, and has redone tasks"
            yield from _started_again(history, status, status.got.get("finished", []))


def checkpoints_hold(history: History) -> Findings:
    for run in _met_only(history, set(KINDS)):
        for status in history.statuses(run):
            finished = status.got.get("finished", [])
            last = max((at for at, step in enumerate(finished, 1) if step in CHECKPOINTS), default=0)
            yield from _started_again(history, status, finished[:last])


def _met_only(history: History, kinds: set[str]) -> Iterator[str]:
    """The runs that met some of these faults, and no other."""
    for run, client in history.first_clients.items():
        starts = [start.start for start in history.all("start") if start.sent["run"] == run]
        span = Event("run", client.start, max([client.end, *starts]))
        met = {fault.sent.get("kind") for fault in history.all("fault", "outage") if fault.overlaps(span)}
        if met and met <= kinds:
            yield run


def _started_again(history: History, status: Event, steps: list[str]) -> Findings:
    run = status.got["run"]
    for start in history.all("start") if steps else ():
        is_later = start.start > status.end + LOSER_SECONDS
        if is_later and start.sent["run"] == run and start.sent["step"] in steps:
            yield start, f"{start.sent['step']} of {run} had finished, and was started again"
