"""What a history lets us know for certain, and what it leaves possible. The rules are built on this.

A call takes effect at some moment between its start and its end, so one event is known to come before
another only if it ended before the other began.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

from tests.faults.history import Event, Json

KEEP_RUNS = 3
LATE_COMMIT_SECONDS = 30
"""A command that got no answer from the catalog may still take effect for this long after it gave up."""

Findings = Iterator[tuple[Event, str]]


@dataclass(frozen=True)
class Switch:
    """A `promote` or a `rollback` that made a run current, or may have."""

    event: Event
    run: str | None
    """None for a plain rollback that got no answer, and so did not say where it went."""

    @property
    def confirmed(self) -> bool:
        return self.event.got.get("exit") == 0

    @property
    def start(self) -> float:
        return self.event.start

    @property
    def end(self) -> float:
        return self.event.end + (0 if self.confirmed else LATE_COMMIT_SECONDS)


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        self._events: dict[str, list[Event]] = defaultdict(list)
        self._statuses: dict[str, list[Event]] = defaultdict(list)
        for event in sorted(events, key=lambda event: event.start):
            self._events[event.op].append(event)
        for event in self.answers("status"):
            self._statuses[event.got["run"]].append(event)
        self.first_clients = {event.sent["run"]: event for event in reversed(self.all("run"))}
        self._references = {event.sent["recipe"]: event.got for event in self.all("reference")}

    def all(self, *ops: str) -> list[Event]:
        return [event for op in ops for event in self._events[op]]

    def answers(self, *ops: str) -> list[Event]:
        return [event for event in self.all(*ops) if event.ok]

    def attempts(self, *ops: str) -> list[Event]:
        """The operator's commands that may have had an effect. Exit code 2 says that there was none."""
        return [event for event in self.all(*ops) if event.got.get("exit") != 2]

    def reference(self, run: str) -> Json | None:
        """What a calm run gave. There is none for a run that must be refused, or that nobody started."""
        client = self.first_clients.get(run)
        return self._references.get(client.sent["recipe"]) if client else None

    def statuses(self, run: str, *states: str) -> list[Event]:
        return [event for event in self._statuses[run] if not states or event.got["state"] in states]

    def in_outage(self, event: Event) -> bool:
        return any(event.overlaps(outage) for outage in self.all("outage"))

    @cached_property
    def sightings(self) -> list[Event]:
        """Answers to the question of which run is current, in the order in which they were asked."""
        answers = (event for event in self.answers("open", "status", "export") if not event.sent.get("run"))
        return sorted(answers, key=lambda event: event.start)

    @cached_property
    def unprompted_sightings(self) -> list[Event]:
        """Those of a run that must have become current by itself, since no operator had asked for it yet."""
        return [event for event in self.sightings if not self.switches_to(event.got["run"], event.end)]

    @cached_property
    def switches(self) -> list[Switch]:
        events = sorted(self.attempts("promote", "rollback"), key=lambda event: event.start)
        return [Switch(event, event.sent["run"] or event.got.get("run")) for event in events]

    def switches_to(self, run: str, begun_before: float = math.inf) -> list[Switch]:
        def leads_there(switch: Switch) -> bool:
            return switch.run == run if switch.run else self.published.get(run, math.inf) < switch.end

        return [switch for switch in self.switches if switch.start < begun_before and leads_there(switch)]

    def must_be_held(self, run: str) -> bool:
        client = self.first_clients.get(run)
        return bool(client and (client.sent.get("no_promote") or client.sent.get("looks_wrong")))

    def was_held(self, run: str) -> bool:
        return self.must_be_held(run) or bool(self.statuses(run, "held"))

    @cached_property
    def published(self) -> dict[str, float]:
        """When each run was first known to be published."""
        moments = [(event.end, event.got["run"]) for event in self.answers("open")]
        moments += [(e.end, e.got["run"]) for e in self.answers("status") if e.got["state"] == "published"]
        moments += [(e.end, e.sent["run"]) for e in self.answers("await") if e.got["state"] == "published"]
        moments += [(s.end, s.run) for s in self.switches if s.confirmed and s.run]
        # A held run can be exported by its ID too, and its client may end with 0.
        for event in self.answers("export"):
            if not (event.sent["run"] and self.was_held(event.got["run"])):
                moments.append((event.end, event.got["run"]))
        for event in self.all("run"):
            if event.got.get("exit") == 0 and not event.sent.get("no_promote"):
                moments.append((event.end, event.sent["run"]))
        return {run: moment for moment, run in sorted(moments, reverse=True)}

    @cached_property
    def submitted(self) -> dict[str, float]:
        """When each run was first known to have been submitted."""
        return {
            run: min((e.end for e in self.statuses(run) if e.got["state"] != "unknown"), default=math.inf)
            for run in self.first_clients
        }

    def ended(self, run: str) -> float:
        """When it was first known to be over."""
        ends = (event.end for event in self.statuses(run) if event.got["state"] not in ("unknown", "running"))
        return min(ends, default=math.inf)

    def may_be_published(self, run: str, by: float) -> bool:
        still_not = any(event.start > by for event in self.statuses(run, "running", "held"))
        return run in self.published and self.first_clients[run].start < by and not still_not

    def may_be_newer(self, run: str, by: float) -> list[str]:
        """The other runs that may have been submitted after this one."""
        began = self.first_clients[run].start
        return [
            other
            for other, client in self.first_clients.items()
            if other != run and client.start < by and self.submitted[other] > began
        ]

    def reason_to_keep(self, run: str, by: float) -> str | None:
        """Why, by docs/runs.md, retention cannot have taken this run yet."""
        newer = self.may_be_newer(run, by)
        published = [other for other in newer if self.may_be_published(other, by)]
        if len(newer) < KEEP_RUNS:
            return f"it is among the last {KEEP_RUNS} runs"
        if run in self.published and len(published) < KEEP_RUNS:
            return f"it is among the last {KEEP_RUNS} published runs"
        if self.statuses(run, "held") and not published and sum(map(self.was_held, newer)) < KEEP_RUNS:
            return f"it is among the last {KEEP_RUNS} held runs that are newer than the current one"
        if self._is_within_plain_rollbacks(run, by):
            return f"it is among the last {KEEP_RUNS} runs that were current"
        return None

    def _is_within_plain_rollbacks(self, run: str, by: float) -> bool:
        """Whether it was current, and too few runs can have followed it. A later rollback may reject it."""
        seen = [event.start for event in self.sightings if event.got["run"] == run and event.end < by]
        if not seen:
            return False
        switches = [switch for switch in self.switches if switch.end > seen[-1] and switch.start < by]
        if any(switch.event.op == "rollback" and switch.run != run for switch in switches):
            return False
        successors = [
            other
            for other in self.first_clients
            if other != run and self.may_be_published(other, by) and self.published[other] > seen[-1]
        ]
        return len(successors) < KEEP_RUNS

    def rightly_retired(self, status: Event) -> bool:
        """A status that names no run asks for the current one, which retention never takes."""
        run = status.got["run"]
        return bool(run) and status.got["state"] == "unknown" and not self.reason_to_keep(run, status.end)
