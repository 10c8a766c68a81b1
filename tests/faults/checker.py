"""Judge a history against each promise. This knows nothing of graphquilt but what it promises."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import groupby, permutations

from tests.faults import delivery_rules, mishap_rules, operator_rules, spot
from tests.faults.history import Event
from tests.faults.knowledge import Findings, History

TAKEOVER_SECONDS = 30
READS = ("open", "lookup", "status", "export")
OUTCOMES = ("published", "held", "refused", "failed")
WITH_A_STORE = ("store", "zone", "leader's zone")
COMPLETE = ("published", "held")


@dataclass(frozen=True)
class Violation:
    promise: str
    time: float
    what: str


def atomic_publication(history: History) -> Findings:
    """Whoever learns that a run is published, by any means, is never contradicted later."""
    published = history.published
    for event in history.sightings:
        if event.got.get("state", "published") != "published":
            yield event, f"the current run, {event.got['run']}, is {event.got['state']}"
    for event in history.answers("status"):
        run, state = event.got["run"], event.got["state"]
        known = event.start > published.get(run, math.inf)
        if known and state != "published" and not history.rightly_retired(event):
            yield event, f"{run} was published, and is now {state}"
    for run, client in history.first_clients.items():
        # Any run that was published before this one began has been replaced by it.
        replaced = {other for other, moment in published.items() if moment < client.start}
        for event in history.unprompted_sightings:
            if event.start > published.get(run, math.inf) and event.got["run"] in replaced:
                yield event, f"{run} was published, and the earlier {event.got['run']} is still current"


def monotonic_publication(history: History) -> Findings:
    """Unless an operator asks, a replaced run does not come back, and no snapshot replaces a newer one."""
    first_seen: dict[str, float] = defaultdict(lambda: math.inf)
    last_seen: dict[str, Event] = {}
    for event in history.unprompted_sightings:
        first_seen[event.got["run"]] = min(first_seen[event.got["run"]], event.end)
        last_seen[event.got["run"]] = event
    submitted = history.submitted
    for one, other in permutations(last_seen.keys() & submitted.keys(), 2):
        if first_seen[other] < last_seen[one].start:
            if submitted[one] < history.first_clients[other].start:
                yield last_seen[one], f"{one} is current after {other}, whose snapshot is newer"
            elif first_seen[one] < last_seen[other].start < last_seen[one].start:
                yield last_seen[one], f"{one} and {other} took turns at being current"


def unmixed_reads(history: History) -> Findings:
    """Every byte that a reader gets is the byte that its own run should have."""
    for event in history.answers("lookup"):
        run = event.sent["run"]
        if (calm := history.reference(run)) and event.got["answer"] != calm["answers"][event.sent["probe"]]:
            yield event, f"a lookup in {run} gave vectors that are not that run's"
    for event in history.answers("export"):
        run = event.got["run"]
        if (calm := history.reference(run)) and event.got["vectors"] != calm["export"]["vectors"]:
            yield event, f"an export of {run} holds vectors that are not that run's"
        if not event.got["whole"] or event.sent["run"] not in (None, run):
            yield event, f"an export of {run} is unfinished, or is not the run that was asked for"


def one_vector_a_node(history: History) -> Findings:
    for event in history.all("reference"):
        if any(event.got["export"][key] != value for key, value in event.got["input"].items()):
            yield event, f"the calm run of {event.sent['recipe']} has other nodes than its input"
    for event in history.answers("export"):
        run = event.got["run"]
        if (calm := history.reference(run)) and event.got["nodes"] != calm["input"]["nodes"]:
            rows, wanted = event.got["rows"], calm["input"]["rows"]
            yield event, f"the {rows} rows of {run} are not its input's {wanted} nodes, once each"
        if not event.got["unit"]:
            yield event, f"{run} has a vector that is not of unit length"


def saved_partitions_stay_saved(history: History) -> Findings:
    saved: dict[tuple[str, int], float] = {}
    for event in sorted(history.answers("status"), key=lambda event: event.end):
        for partition in event.got["partitions"]:
            if partition["saved"]:
                saved.setdefault((event.got["run"], partition["id"]), event.end)
    for event in history.all("start"):
        run, number = event.sent["run"], event.sent["number"]
        if event.sent["step"] == "train" and event.start > saved.get((run, number), math.inf):
            yield event, f"partition {number} of {run} was saved, and was started again"
    for event in history.answers("status"):
        if event.got["state"] not in ("refused", "cancelled") and not history.rightly_retired(event):
            kept = {partition["id"] for partition in event.got["partitions"] if partition["saved"]}
            for (run, number), moment in saved.items():
                if run == event.got["run"] and moment < event.start and number not in kept:
                    yield event, f"partition {number} of {run} was saved, and is no longer"


def two_copies(history: History) -> Findings:
    """Copies may be short only between a storage node's fault and the repair, which needs nobody."""
    faults = [fault for fault in history.all("fault") if "clock" not in fault.sent.get("kind", "")]
    excuses = [fault for fault in faults if fault.sent["role"] in WITH_A_STORE] + history.all("outage")
    for event in history.all("verify"):
        if not event.got.get("sound") and not any(event.overlaps(excuse) for excuse in excuses):
            yield event, f"with every storage node well, verify failed: {event.got}"
    for event in history.all("disks"):
        if event.got.get("short") and not any(event.overlaps(excuse) for excuse in excuses):
            yield event, f"with every storage node well, the disks lacked copies: {event.got['short']}"
    for event in history.all("repair"):
        if not event.got.get("sound"):
            yield event, f"copies were not repaired in {event.end - event.start:.0f} s: {event.got}"


def zones_share_no_blob(history: History) -> Findings:
    """Just before a zone fails, the other zones' disks have every blob of the current run."""
    for event in history.all("fault"):
        if blobs := event.got.get("only_there"):
            yield event, f"{len(blobs)} published blob(s) were only on {event.sent['nodes']}"


def same_bits(history: History) -> Findings:
    for event in history.answers("status", "open"):
        run, digest = event.got["run"], event.got.get("digest")
        complete = event.got.get("state", "published") in COMPLETE
        if complete and (calm := history.reference(run)) and digest != calm["digest"]:
            yield event, f"{run} has the digest {digest}, and a calm run has {calm['digest']}"


def the_gate(history: History) -> Findings:
    published = history.published
    for run, client in history.first_clients.items():
        threshold = client.sent["threshold"]
        if history.reference(run) is None and run in published:
            yield client, f"{run} cannot meet a threshold of {threshold}, and was published"
        for event in history.statuses(run):
            partitions = event.got["partitions"]
            failing = [p for p in partitions if (p["alignment_error"] or 0) > threshold]
            if any(p["saved"] or event.got["state"] in COMPLETE for p in failing):
                yield event, f"{run} kept a partition whose error exceeds {threshold}"
            if event.got["state"] == "refused":
                if not event.got["reason"]:
                    yield event, f"{run} was refused without a reason"
                if not any(p["attempts"] > 1 for p in failing):
                    yield event, f"{run} was refused, though no failing partition had been tried again"


def runs_finish_unaided(history: History) -> Findings:
    for event in history.all("run"):
        run, code = event.sent["run"], event.got.get("exit")
        expected = _exit_codes(history, run)
        if operator_rules.is_surely_rolled_back(history, run, event):
            expected = [3]
        elif operator_rules.may_be_rolled_back(history, run, event):
            expected = [*expected, 3]
        excused = (code is None and event.sent["doomed"]) or (code == 1 and history.in_outage(event))
        if code not in expected and not excused:
            yield event, f"the client of {run} ended with {code}, not {expected}: {event.got}"
    for event in history.all("unattended"):
        if event.got.get("state") not in ("published", "unknown"):
            yield event, f"{event.sent['run']} did not finish without its client: {event.got}"
    for event in history.answers("status"):
        if event.got["state"] == "failed":
            yield event, f"{event.got['run']} failed: {event.got['reason']}"
    for event in history.all("fault", "outage"):
        if not event.ok:
            yield event, f"the cluster did not recover from {event.sent}: {event.got['error']}"


def _exit_codes(history: History, run: str) -> list[int]:
    """Whether it was right to cancel or hold the run is for other rules to say."""
    sent = history.first_clients[run].sent
    if history.statuses(run, "cancelled"):
        return [1]
    if history.reference(run) is None or sent.get("looks_wrong"):
        return [3]
    if history.statuses(run, "held") and operator_rules.may_be_out_of_order(history, run):
        return [0, 3] if sent.get("no_promote") else [3]
    return [0]


def outcomes_are_final(history: History) -> Findings:
    """A deposed coordinator that could still commit would show here, by rewriting a run that has ended."""
    for run in history.first_clients:
        statuses = history.statuses(run)
        ended = min(history.statuses(run, *OUTCOMES), key=lambda s: s.end, default=None)
        for event in statuses:
            if ended and event.start > ended.end and not history.rightly_retired(event):
                changed = [key for key, value in ended.got.items() if event.got.get(key) != value]
                if (ended.got["state"], event.got["state"]) == ("held", "published"):
                    changed = [key for key in changed if key not in ("state", "reason")]  # It was promoted.
                if changed:
                    yield event, f"{run} had ended, and then its {', '.join(changed)} changed"


def takeover(history: History) -> Findings:
    for event in history.answers("leaders"):
        if len(event.got["names"]) > 1:
            yield event, f"{event.got['names']} all lead"
    for seconds, event in leaderless_spells(history):
        if seconds > TAKEOVER_SECONDS:
            yield event, f"nobody led for at least {seconds:.0f} s"


def leaderless_spells(history: History) -> Iterator[tuple[float, Event]]:
    """How long each lasted at least, leaving out outages, and the last look that found no leader."""
    blows = [fault.start for fault in history.all("fault") if fault.sent["role"].startswith("leader")]
    led_until = 0.0
    looks = history.answers("leaders")
    for leaderless, group in groupby(looks, lambda look: not (look.got["names"] or history.in_outage(look))):
        first, *_ = spell = list(group)
        if leaderless:
            began = min([first.end, *(blow for blow in blows if led_until < blow < first.end)])
            yield spell[-1].start - began, spell[-1]
        led_until = spell[-1].start


def readers_are_served(history: History) -> Findings:
    """The loss of one machine may slow a reader down, and may not turn it away.

    Only a reader that has no hold may lose its run, and only once retention is free to take that run.
    """
    for event in history.all(*READS, "runs"):
        run = event.sent.get("run")
        rightly = event.op == "export" and run and history.reference(run) is None
        if not event.ok and event.sent.get("has_hold") is False:
            rightly = not history.reason_to_keep(event.sent["run"], event.end)
        rightly = rightly or operator_rules.is_stopped_by_a_rollback(history, event)
        if not (event.ok or rightly or history.in_outage(event)):
            yield event, f"{event.op} failed: {event.got['error']}"


def enough_evidence(history: History) -> Findings:
    """An empty history breaks no promise, and shows nothing."""
    for op in (*READS, "reference", "run", "start", "verify", "repair", "leaders"):
        if not history.answers(op):
            yield Event(op, 0, 0), f"the history has no {op} that succeeded"
    if history.all("start") and not any(event.sent["step"] == "train" for event in history.all("start")):
        yield Event("start", 0, 0), "no start of a partition was recorded"
    if any(event.sent.get("exports") for event in history.all("run")) and not history.answers("marked"):
        yield Event("marked", 0, 0), "runs were to be exported, and no export was seen to be completed"


PROMISES: tuple[Callable[[History], Findings], ...] = (
    atomic_publication,
    monotonic_publication,
    unmixed_reads,
    one_vector_a_node,
    saved_partitions_stay_saved,
    two_copies,
    zones_share_no_blob,
    same_bits,
    the_gate,
    runs_finish_unaided,
    outcomes_are_final,
    takeover,
    readers_are_served,
    delivery_rules.exported_only_once_published,
    delivery_rules.exports_equal_their_runs,
    delivery_rules.exports_are_delivered,
    delivery_rules.exports_replace_nothing,
    operator_rules.cancelled_for_good,
    operator_rules.held_until_promoted,
    operator_rules.held_for_a_reason,
    operator_rules.switches_stick,
    operator_rules.rollbacks_avoid_rejected_runs,
    operator_rules.commands_are_obeyed,
    operator_rules.retention,
    mishap_rules.sick_machines_stop_no_run,
    mishap_rules.strange_catalogs_delete_nothing,
    mishap_rules.times_are_sane,
    spot.drains_lose_nothing,
    spot.checkpoints_hold,
    enough_evidence,
)


def check(events: Iterable[Event]) -> list[Violation]:
    """Each distinct violation once, at the time when it was first seen."""
    history = History(events)
    first: dict[tuple[str, str], float] = {}
    for promise in PROMISES:
        for event, what in promise(history):
            key = promise.__name__, what
            first[key] = min(first.get(key, math.inf), event.start)
    return sorted(
        (Violation(promise, time, what) for (promise, what), time in first.items()), key=lambda v: v.time
    )
