"""The rules for runs that are given `--export`. All of them export to one place, one after another."""

import math

from tests.faults.history import Event
from tests.faults.knowledge import Findings, History


def exported_only_once_published(history: History) -> Findings:
    for event in history.answers("marked", "delivery"):
        if run := event.got["run"]:
            states = {status.got["state"] for status in history.statuses(run) if status.start > event.end}
            for state in sorted(states - {"published", "unknown"}):
                yield event, f"the export of {run} was marked complete, and afterwards the run was {state}"


def exports_equal_their_runs(history: History) -> Findings:
    """Whenever the place has `_SUCCESS`, it holds each node of that run once, with the run's own vector."""
    for event in history.all("delivery"):
        if not event.ok:
            yield event, f"the place could not be looked at: {event.got['error']}"
        elif run := event.got["run"]:
            wanted = (history.reference(run) or {}).get("export")
            if not wanted or any(event.got.get(key) != value for key, value in wanted.items()):
                yield event, f"the complete export of {run} is not that run: {event.got}"


def exports_are_delivered(history: History) -> Findings:
    """An export is there when its command succeeds, or without its client, and stays until the next one."""
    for event in history.all("unattended"):
        if event.sent.get("exports") and event.got.get("delivered") != event.sent["run"]:
            yield event, f"the export of {event.sent['run']} was not finished without its client"
    for command in _deliveries(history):
        run, until = command.sent["run"], _next_chance(history, command)
        looks = [look for look in history.answers("delivery") if look.start > command.end]
        if not looks:
            yield command, f"nobody looked for the export of {run}"
        for look in looks:
            if look.end < until and look.got["run"] != run:
                yield look, f"the export of {run} was delivered, and the place holds {look.got['run']}"


def _deliveries(history: History) -> list[Event]:
    """The commands that ended with 0 and had to complete an export."""
    return [command for command in _exporting_commands(history) if command.got.get("exit") == 0]


def _next_chance(history: History, command: Event) -> float:
    """When another run might first have begun to replace this command's export."""
    others = (other for other in _exporting_commands(history) if other.sent["run"] != command.sent["run"])
    return min((other.start for other in others if other.start > command.start), default=math.inf)


def _exporting_commands(history: History) -> list[Event]:
    """Those that can lead to an export. A run that must be refused or held cannot, until it is promoted."""
    clients = [client for client in history.all("run") if client.sent.get("exports")]
    runs = {client.sent["run"] for client in clients if history.reference(client.sent["run"])}
    return [
        *(c for c in clients if c.sent["run"] in runs and not history.must_be_held(c.sent["run"])),
        *(promotion for promotion in history.all("promote") if promotion.sent["run"] in runs),
    ]
