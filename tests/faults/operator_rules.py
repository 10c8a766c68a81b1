"""The rules for what operators do while runs go on: cancel, promote and rollback, and for retention."""

import math
import re
from collections.abc import Iterator

from tests.faults.history import Event
from tests.faults.knowledge import Findings, History, Switch

STOP_SECONDS = 30
"""After a cancel, tasks may still start until the leader, or its successor, has noticed."""


def cancelled_for_good(history: History) -> Findings:
    """A cancel either wins, and the run is never read or worked on again, or says that it came too late."""
    for run in history.first_clients:
        cancels = [event for event in history.attempts("cancel") if event.sent["run"] == run]
        seen = history.statuses(run, "cancelled")
        for event in seen:
            if not any(cancel.start < event.end for cancel in cancels):
                yield event, f"{run} is cancelled, and nobody asked for that"
        if proofs := seen + [
            cancel for cancel in cancels if cancel.got.get("exit") == 0 or cancel.got.get("left")
        ]:
            yield from _signs_of_life(history, run, min(proofs, key=lambda event: event.end))


def _signs_of_life(history: History, run: str, cancelled: Event) -> Findings:
    if run in history.published or any(event.got["run"] == run for event in history.answers("export")):
        yield cancelled, f"{run} was cancelled, and was published or read as well"
    for event in history.statuses(run):
        state = event.got["state"]
        in_time = state == "running" and event.start <= cancelled.end
        if state not in ("cancelled", "unknown") and not in_time:
            yield event, f"{run} was cancelled, and is {state}"
    for event in history.all("start"):
        if event.sent["run"] == run and event.start > cancelled.end + STOP_SECONDS:
            yield event, f"{run} was cancelled, and its tasks still start"


def held_until_promoted(history: History) -> Findings:
    """A run that was held, or had to be, never becomes current by itself."""
    for run, client in history.first_clients.items():
        if history.was_held(run) and (published := history.published.get(run)):
            promotions = (event for event in history.attempts("promote") if event.sent["run"] == run)
            if not any(event.start < published for event in promotions):
                yield client, f"{run} had to stay held, and was published without a promote"


def held_for_a_reason(history: History) -> Findings:
    """A sound night is not kept from its readers, and a run that is held says why."""
    for run in history.first_clients:
        for event in history.statuses(run, "held"):
            if not event.got["reason"]:
                yield event, f"{run} is held without a reason"
            if not (history.must_be_held(run) or may_be_out_of_order(history, run)):
                yield event, f"{run} is held, though nothing is wrong with it: {event.got['reason']}"


def may_be_out_of_order(history: History, run: str) -> bool:
    """Whether a rollback, or the publication of a newer snapshot, may have come while it was under way."""
    began, ended = history.first_clients[run].start, history.ended(run)
    rollbacks = (switch for switch in history.switches if switch.event.op == "rollback")
    return any(switch.end > began and switch.start < ended for switch in rollbacks) or any(
        history.may_be_published(other, ended) for other in history.may_be_newer(run, ended)
    )


def may_be_rolled_back(history: History, run: str, client: Event) -> bool:
    """Whether a rollback may have left the run after its publication, and not been undone in time."""
    if run not in history.published:
        return False
    unpublished = [history.first_clients[run], *history.statuses(run, "running", "held")]
    returns = [
        switch for switch in history.switches_to(run) if switch.confirmed and switch.end < client.start
    ]
    since = max(event.start for event in [*unpublished, *(switch.event for switch in returns)])
    return any(
        switch.end > since and switch.start < client.end and not _comes_after(history, switch.run, run)
        for switch in history.switches
        if switch.event.op == "rollback" and switch.run != run
    )


def is_stopped_by_a_rollback(history: History, export: Event) -> bool:
    """Whether it exited 3, unmarked, for a run that a rollback may have left while it was being written."""
    said = re.search(r"exited with 3: .*error: run (\S+) was rolled back", export.got.get("error", ""), re.S)
    if export.op != "export" or not said or export.got.get("whole") is not False:
        return False
    run = said[1]
    if run not in history.published or is_surely_rolled_back(history, run, export):
        return False
    returns = [switch for switch in history.switches if switch.run == run]
    for seen in history.sightings:
        if seen.got["run"] == run:
            if seen.start > export.end and not any(switch.end > export.start for switch in returns):
                return False  # It is still current afterwards.
        elif not export.sent["run"] and history.published[run] < seen.start and seen.end < export.start:
            may_be_back = any(switch.end > seen.start and switch.start < export.end for switch in returns)
            if not may_be_back:
                return False  # It had been replaced before.
    return export.sent["run"] in (None, run) and any(
        switch.event.op == "rollback"
        and switch.start < export.end
        and export.start < switch.end
        and (switch.run is None or _comes_after(history, run, switch.run))
        for switch in history.switches
    )


def is_surely_rolled_back(history: History, run: str, client: Event) -> bool:
    """Whether a rollback left the run before this client began, and nobody can have returned to it."""
    return any(
        switch.confirmed
        and history.published.get(run, math.inf) < switch.start
        and switch.end < client.start
        and _comes_after(history, run, switch.run)
        and not any(other.end > switch.start for other in history.switches_to(run, client.end))
        for switch in history.switches
        if switch.event.op == "rollback"
    )


def _comes_after(history: History, later: str | None, earlier: str | None) -> bool:
    """Whether the one was begun only once the other had been published."""
    if later not in history.first_clients or earlier not in history.published:
        return False
    return history.published[earlier] < history.first_clients[later].start


def switches_stick(history: History) -> Findings:
    """After a promote or a rollback, readers get that run until something later replaces it."""
    for switch in history.switches:
        if switch.confirmed:
            for event in history.sightings:
                run = event.got["run"]
                if event.start > switch.end and run != switch.run and not _may_follow(history, switch, event):
                    yield event, f"{run} is current after the {switch.event.op} to {switch.run}"
    for run in history.first_clients:
        yield from _returns_unasked(history, run)


def _may_follow(history: History, switch: Switch, sighting: Event) -> bool:
    run = sighting.got["run"]
    if any(other.end > switch.start for other in history.switches_to(run, sighting.end)):
        return True
    # A promote leaves a run under way free to become current. A rollback does not.
    known = history.submitted if switch.event.op == "rollback" else history.published
    return known.get(run, math.inf) > switch.start


def _returns_unasked(history: History, run: str) -> Findings:
    switches = history.switches_to(run)
    replaced = {id(switch): min(_replacements(history, run, switch), default=math.inf) for switch in switches}
    for event in history.sightings if switches else ():
        earlier = [switch for switch in switches if switch.start < event.end]
        if event.got["run"] == run and earlier and all(replaced[id(s)] < event.start for s in earlier):
            yield event, f"{run} was made current by hand, was replaced, and is current again"


def _replacements(history: History, run: str, switch: Switch) -> Iterator[float]:
    """The moments by which another run is known to have become current after this switch."""
    for event in history.sightings:
        if event.start > switch.end and event.got["run"] != run:
            yield event.end
    for other, client in history.first_clients.items():
        if client.start > switch.end and other in history.published:
            yield history.published[other]


def rollbacks_avoid_rejected_runs(history: History) -> Findings:
    """A plain rollback goes back, and never to a run that an earlier rollback left behind."""
    rollbacks = [(s, s.run) for s in history.switches if s.event.op == "rollback" and s.confirmed and s.run]
    for later, target in rollbacks:
        if later.event.sent["run"] or history.was_held(target) or target not in history.first_clients:
            continue
        began, submitted = history.first_clients[target].start, history.submitted[target]
        for earlier, refuge in rollbacks:
            rejected = history.published[refuge] < began and submitted < earlier.start < later.start
            asked_for = any(s.end > earlier.start for s in history.switches_to(target, later.start))
            if rejected and not asked_for and not history.switches_to(refuge, earlier.start):
                yield later.event, f"a plain rollback went to {target}, which a rollback had rejected"


def commands_are_obeyed(history: History) -> Findings:
    """The recorder asks only for what is allowed, so a command may be refused only for coming too late.

    While a fault lasts, a cancel may also say that it took effect and could not delete everything.
    """
    faults = history.all("outage") + [f for f in history.all("fault") if f.sent["role"] == "catalog"]
    for event in history.all("cancel", "promote", "rollback"):
        run, code = event.sent["run"], event.got.get("exit")
        unanswered = any(event.overlaps(fault) for fault in faults)
        is_hindered = event.got.get("left") and any(map(event.overlaps, history.all("fault")))
        may_fail = unanswered or is_hindered
        if not (code == 0 or (code == 2 and _came_too_late(history, event)) or (code == 1 and may_fail)):
            yield event, f"{event.op} of {run} ended with {code}: {event.got}"


def _came_too_late(history: History, command: Event) -> bool:
    """A cancel after the run's end, or the repeat of a promote that worked though it got no answer."""
    run = command.sent["run"]
    if command.op == "promote":
        return any(switch.event.op == "promote" for switch in history.switches_to(run, command.start))
    still_running = any(status.start > command.end for status in history.statuses(run, "running"))
    ended = history.statuses(run, "published", "held", "refused")
    return command.op == "cancel" and bool(ended) and not still_running


def retention(history: History) -> Findings:
    """Every run that docs/runs.md says is kept can still be found."""
    for run, submitted in history.submitted.items():
        absences = history.statuses(run, "unknown")
        absences += [event for event in history.answers("runs") if run not in event.got["runs"]]
        # The earliest proof that it is gone leaves retention the fewest excuses.
        if gone := min((e for e in absences if e.start > submitted), key=lambda e: e.end, default=None):
            reason = history.reason_to_keep(run, gone.end) or _later_use(history, run, gone.end)
            if reason:
                yield gone, f"{run} is gone, though {reason}"


def _later_use(history: History, run: str, gone: float) -> str | None:
    sightings = [event for event in history.sightings if event.got["run"] == run]
    last_current = sightings[-1].start if sightings else -math.inf
    if last_current > gone:
        return "it is current"
    for event in history.all("lookup"):
        # Retention may miss a hold that comes just as it acts, but not one from when the run was current.
        held = event.sent["run"] == run and event.sent.get("opened", math.inf) < last_current
        if held and event.sent.get("has_hold", True) and event.start > gone:
            return "a reader holds it"
    for event in history.answers("status"):
        if event.start > gone and event.got["state"] == "running" and event.got.get("continues") == run:
            return f"{event.got['run']} continues it"
    return None
