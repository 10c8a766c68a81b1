"""The rules for operators and mishaps, on histories made by hand: a sound one, and that one made wrong."""

from dataclasses import replace
from typing import Any

import pytest

from tests.faults import test_checker
from tests.faults.checker import check
from tests.faults.history import Event
from tests.faults.test_checker import FAILING, client, exported, opened, reference, started, status


def night(at: float, run: str, code: int = 0, state: str = "published", **asked: bool) -> list[Event]:
    """A run that takes ten seconds, and is seen under way and at its end."""
    first = client(at, at + 10, run, code)
    return [
        *(reference(run), replace(first, sent=first.sent | asked)),
        *(status(at + 1, run, "running"), status(at + 10, run, state, reason=REASONS.get(state))),
    ]


def command(at: float, verb: str, run: str | None, code: int = 0, **got: Any) -> Event:
    return Event(verb, at, at + 1, {"run": run}, {"exit": code, "run": run} | got)


def plain_rollback(at: float, to: str) -> Event:
    return Event("rollback", at, at + 1, {"run": None}, {"exit": 0, "run": to})


def listing(at: float, *runs: str) -> Event:
    return Event("runs", at, at + 1, {}, {"runs": runs})


def fault(at: float, role: str, kind: str, **got: Any) -> Event:
    return Event("fault", at, at + 20, {"role": role, "kind": kind}, got)


REASONS = {"held": "why"}
SOUND = [*test_checker.SOUND, status(31, "b")]
CANCELLING = [*SOUND, *night(300, "c", 1, "cancelled"), command(305, "cancel", "c")]
HOLDING = [*SOUND, *night(300, "c", 0, "held", no_promote=True), exported(312, "c"), opened(315, 316, "b")]
PROMOTING = [*HOLDING, command(320, "promote", "c"), opened(322, 323, "c"), status(324, "c")]
ROLLING_BACK = [
    *(*SOUND, *night(300, "c", 3, "held"), command(305, "rollback", "a"), opened(315, 316, "a")),
    *(*night(320, "d"), opened(335, 336, "d")),
]
CROWDED = [
    *CANCELLING,
    *(*night(320, "d", 1, "cancelled"), command(325, "cancel", "d")),
    *(client(340, 350, "e", 3), status(351, "e", "refused", FAILING, reason="no")),
]
FIVE_NIGHTS = [*SOUND, *night(300, "c"), *night(320, "d"), *night(340, "e")]
PROMOTED_LATE = [
    *(*HOLDING, *night(320, "d"), *night(340, "e"), *night(360, "f")),
    *(command(400, "promote", "c"), opened(402, 403, "c")),
]
LEADERS_CLOCK = fault(0, "leader", "clock-ahead")
LATE_LOOKUP = Event("lookup", 370, 371, {"run": "a", "probe": 0, "opened": 15}, {"answer": "a"})


@pytest.mark.parametrize(
    "events",
    [
        CANCELLING,
        [*SOUND, command(40, "cancel", "b", 2)],
        [*SOUND, *night(300, "c", 3, "held", looks_wrong=True)],
        PROMOTING,
        [*SOUND, command(40, "rollback", "a"), client(45, 46, "b", 3), client(45, 46, "a")],
        [*SOUND, command(40, "rollback", "a"), command(42, "rollback", "b"), client(45, 46, "b")],
        [*PROMOTING, *night(330, "d"), opened(341, 342, "d")],
        [*HOLDING, *night(318, "d"), command(320, "promote", "c"), opened(330, 331, "d")],
        [*HOLDING, *night(318, "d"), command(330, "promote", "c"), opened(332, 333, "c")],
        [*ROLLING_BACK, plain_rollback(340, "a"), opened(342, 343, "a")],
        [*SOUND, fault(299, "catalog", "kill"), command(300, "rollback", None, 1), opened(310, 311, "a")],
        [*SOUND, *night(300, "c", 3, "held"), *night(299, "d")],
        [*CROWDED, listing(360, "a", "b", "c", "d", "e")],
        [*FIVE_NIGHTS, listing(360, "c", "d", "e")],
        [*SOUND, LEADERS_CLOCK, status(4, "a", "running", seconds=7200)],
        [*PROMOTED_LATE, *night(410, "g"), listing(430, "c", "e", "f", "g")],
        [*SOUND, fault(300, "worker", "sick", outlasted=True), fault(330, "neighbour", "foreign")],
    ],
)
def test_a_sound_history_with_operators_passes(events: list[Event]) -> None:
    assert check(events) == []


@pytest.mark.parametrize(
    ("promise", "events"),
    [
        ("cancelled_for_good", [*SOUND, *night(300, "c", 1, "cancelled")]),
        ("cancelled_for_good", [*SOUND, *night(300, "c"), command(305, "cancel", "c")]),
        ("cancelled_for_good", [*CANCELLING, opened(320, 321, "c")]),
        ("cancelled_for_good", [*CANCELLING, status(307, "c", "running")]),
        ("cancelled_for_good", [*CANCELLING, started(340, "c")]),
        ("runs_finish_unaided", [*CANCELLING, client(320, 321, "c", 3)]),
        ("runs_finish_unaided", [*SOUND, command(40, "rollback", "b"), client(45, 46, "a", 3)]),
        ("runs_finish_unaided", [*SOUND, command(40, "rollback", "a"), client(45, 46, "b")]),
        (
            "runs_finish_unaided",
            [*SOUND, command(40, "rollback", "a"), command(42, "rollback", "b"), client(45, 46, "b", 3)],
        ),
        ("held_until_promoted", [*HOLDING, opened(317, 318, "c")]),
        ("held_until_promoted", [*PROMOTING, opened(317, 318, "c")]),
        ("held_until_promoted", [*SOUND, *night(300, "c", looks_wrong=True)]),
        ("held_until_promoted", [*ROLLING_BACK, status(340, "c")]),
        ("held_for_a_reason", [*SOUND, *night(300, "c", 3, "held")]),
        ("held_for_a_reason", [*HOLDING, status(318, "c", "held")]),
        ("runs_finish_unaided", [*HOLDING, client(318, 319, "c", 3)]),
        ("same_bits", [*HOLDING, status(318, "c", "held", digest="other")]),
        ("outcomes_are_final", [*PROMOTING, status(330, "c", part={"attempts": 2})]),
        ("switches_stick", [*PROMOTING, opened(325, 326, "b")]),
        ("switches_stick", [*PROMOTING, *night(330, "d"), opened(341, 342, "c")]),
        ("switches_stick", [*ROLLING_BACK, opened(307, 308, "b")]),
        ("switches_stick", [*ROLLING_BACK, opened(340, 341, "a")]),
        ("switches_stick", [*SOUND, *night(300, "c"), command(305, "rollback", "a"), opened(315, 316, "c")]),
        ("rollbacks_avoid_rejected_runs", [*ROLLING_BACK, plain_rollback(340, "b")]),
        ("commands_are_obeyed", [*HOLDING, command(320, "promote", "c", 2)]),
        ("commands_are_obeyed", [*SOUND, command(300, "rollback", "a", 1)]),
        ("commands_are_obeyed", [*SOUND, command(300, "cancel", "c", 1, left=True)]),
        (
            "cancelled_for_good",
            [
                *SOUND,
                *night(300, "c"),
                fault(295, "store", "kill"),
                command(299, "cancel", "c", 1, left=True),
            ],
        ),
        ("commands_are_obeyed", [*SOUND, *night(300, "c"), command(299, "cancel", "c", 2)]),
        ("retention", [*CROWDED, listing(360, "b", "c", "d", "e")]),
        ("retention", [*CROWDED, listing(360, "a", "b", "d", "e")]),
        ("atomic_publication", [*CROWDED, status(360, "a", "unknown", partitions=[])]),
        ("retention", [*FIVE_NIGHTS, listing(335, "a", "c", "d")]),
        ("retention", [*FIVE_NIGHTS, listing(360, "c", "d", "e"), LATE_LOOKUP]),
        ("retention", [*FIVE_NIGHTS, listing(360, "c", "d", "e"), opened(362, 363, "b")]),
        (
            "retention",
            [*FIVE_NIGHTS, listing(360, "c", "d", "e"), status(362, "f", "running", continues="a")],
        ),
        ("retention", [*PROMOTED_LATE, *night(410, "g"), listing(430, "d", "e", "f", "g")]),
        ("sick_machines_stop_no_run", [*SOUND, fault(300, "worker", "sick", outlasted=False)]),
        ("sick_machines_stop_no_run", [*SOUND, fault(300, "worker", "sick", outlasted=True, named=False)]),
        ("runs_finish_unaided", [*SOUND, fault(300, "worker", "sick"), *night(300, "c", 1, "failed")]),
        ("strange_catalogs_delete_nothing", [*SOUND, fault(300, "neighbour", "foreign", damage="lost")]),
        (
            "strange_catalogs_delete_nothing",
            [*SOUND, fault(300, "everything", "blank", founded_unasked=True)],
        ),
        ("times_are_sane", [*SOUND, status(4, "a", "running", seconds=-7200)]),
        (
            "times_are_sane",
            [*SOUND, fault(0, "worker", "clock-ahead"), status(4, "a", "running", seconds=99)],
        ),
        ("times_are_sane", [*SOUND, LEADERS_CLOCK, status(4, "a", "running", durations={"train": 7200})]),
        ("two_copies", [*SOUND, fault(300, "store", "clock-ahead"), Event("verify", 305, 306, {}, {})]),
    ],
)
def test_a_wrong_history_with_operators_is_found(promise: str, events: list[Event]) -> None:
    assert promise in {violation.promise for violation in check(events)}
