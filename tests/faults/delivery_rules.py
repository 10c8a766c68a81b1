"""The rules for runs that are given `--export`. Each has a place that is named after it."""

from tests.faults.history import Event
from tests.faults.knowledge import Findings, History


def exported_only_once_published(history: History) -> Findings:
    """Not even the claim is written before that."""
    for event in history.answers("claimed", "marked", "delivery"):
        place = event.sent["place"]
        if run := event.got["run"] or (place if event.got.get("files") else None):
            states = {status.got["state"] for status in history.statuses(run) if status.start > event.end}
            for state in sorted(states - {"published", "unknown"}):
                yield event, f"{run} had written to {place}, and afterwards the run was {state}"


def exports_equal_their_runs(history: History) -> Findings:
    """Whenever a place has `_SUCCESS`, it holds each node of that run once, with the run's own vector."""
    for event in history.all("delivery"):
        if not event.ok:
            yield event, f"the place could not be looked at: {event.got['error']}"
        elif run := event.got["run"]:
            wanted = (history.reference(run) or {}).get("export")
            if not wanted or any(event.got.get(key) != value for key, value in wanted.items()):
                yield event, f"the complete export of {run} is not that run: {event.got}"


def exports_are_delivered(history: History) -> Findings:
    """An export is there when its command succeeds, or without its client, and stays for good."""
    for event in history.all("unattended"):
        if event.sent.get("exports") and event.got.get("delivered") != event.sent["run"]:
            yield event, f"the export of {event.sent['run']} was not finished without its client"
    for command in [*_exporting_commands(history), *history.all("rival")]:
        if command.got.get("exit") != 0:
            continue
        run = command.sent["run"]
        looks = _later_looks(history, command.sent.get("place", run), command)
        if not looks:
            yield command, f"nobody looked for the export of {run}"
        for look in looks:
            if look.got["run"] != run:
                yield look, f"the export of {run} was delivered, and the place holds {look.got['run']}"


def exports_replace_nothing(history: History) -> Findings:
    """A place has one run for good. Any other is refused with exit code 2, and only another is."""
    for event in history.answers("claimed", "marked", "delivery"):
        run = event.got["run"]
        for look in _later_looks(history, event.sent["place"], event) if run else ():
            may_be_unfinished = event.op == "claimed" and look.got["run"] is None
            if look.got["run"] != run and not may_be_unfinished:
                yield look, f"the place held {run}, and then {look.got['run']}"
    for rival in history.all("rival"):
        run = rival.sent["run"]
        code = rival.got.get("exit")
        holders = {look.got["run"] for look in _later_looks(history, rival.sent["place"], rival)}
        if not history.in_outage(rival) and code != 0 and (code != 2 or not holders - {run, None}):
            yield rival, f"the export of {run} ended with {code}, and the place holds {holders}"


def _later_looks(history: History, place: str, event: Event) -> list[Event]:
    looks = history.answers("delivery")
    return [look for look in looks if look.sent["place"] == place and look.start > event.end]


def _exporting_commands(history: History) -> list[Event]:
    """Those that can lead to an export. A run that must be refused or held cannot, until it is promoted."""
    clients = [client for client in history.all("run") if client.sent.get("exports")]
    runs = {client.sent["run"] for client in clients if history.reference(client.sent["run"])}
    return [
        *(c for c in clients if c.sent["run"] in runs and not history.must_be_held(c.sent["run"])),
        *(promotion for promotion in history.all("promote") if promotion.sent["run"] in runs),
    ]
