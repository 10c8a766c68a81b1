"""The rules for machines that are sick, misconfigured or set to the wrong time, rather than dead."""

from tests.faults.knowledge import Findings, History

SLACK_SECONDS = 2
"""For the ordinary differences between clocks, and for rounding."""


def sick_machines_stop_no_run(history: History) -> Findings:
    """Such a fault is not healed until a whole run has passed, so the cluster has to cope by itself."""
    for event in history.answers("fault"):
        if event.got.get("outlasted") is False:
            seconds = event.end - event.start
            yield event, f"no run got through in the {seconds:.0f} s of {event.sent}"
        if event.got.get("named") is False:
            yield event, f"`cluster status` never named the sick worker of {event.sent}"


def strange_catalogs_delete_nothing(history: History) -> Findings:
    """A blank catalog is not founded unasked, and neither it nor another cluster's can harm the stores."""
    for event in history.all("fault", "outage"):
        if event.got.get("founded_unasked"):
            yield event, "a blank catalog was founded, and nobody asked for that"
        if damage := event.got.get("damage"):
            yield event, f"a {event.sent['kind']} catalog damaged a published run: {damage}"


def times_are_sane(history: History) -> Findings:
    """No duration that `status` reports is negative, or longer than the run can have lasted.

    docs/runs.md makes one exception: a run's total depends on the clocks of its client and of the leader.
    """
    steps = [fault for fault in history.all("fault") if "clock" in fault.sent.get("kind", "")]
    steps = [fault for fault in steps if fault.sent["role"] in ("client", "leader")]
    for run, client in history.first_clients.items():
        ended = history.ended(run)
        dated_wrongly = any(step.start < ended and step.end > client.start for step in steps)
        for event in history.statuses(run):
            longest = min(event.end, ended) - client.start + SLACK_SECONDS
            total = None if dated_wrongly else event.got.get("seconds")
            for what, seconds in {"the run": total, **event.got.get("durations", {})}.items():
                if seconds is not None and not 0 <= seconds <= longest:
                    kind = "a negative time" if seconds < 0 else "more time than has passed"
                    yield event, f"status of {run} reports {kind} for {what}"
