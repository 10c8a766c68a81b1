"""The rules for exports and for adoption, on histories made by hand."""

from dataclasses import replace
from typing import Any

import pytest

from tests.faults.checker import check
from tests.faults.history import Event
from tests.faults.test_checker import FAILING, SOUND, client, reference, status


def exporting(event: Event, **terms: Any) -> Event:
    return replace(event, sent=event.sent | {"exports": True, **terms})


def delivery(at: float, run: str | None, **changes: Any) -> Event:
    return Event("delivery", at, at + 1, {}, {"run": run, "rows": 2, "nodes": run, "vectors": run} | changes)


def marked(at: float, run: str) -> Event:
    return Event("marked", at, at, {}, {"run": run})


def task(op: str, start: float, end: float, number: int) -> Event:
    return Event(op, start, end, {"run": "c", "step": "pack", "number": number, "segment": 0})


NIGHTLY = [
    *SOUND,
    *(reference("c"), reference("d"), exporting(client(300, 330, "c")), marked(329, "c"), delivery(331, "c")),
    *(Event("fault", 310, 325, {"role": "leader", "kind": "kill"}), Event("elected", 315, 315)),
    *(task("start", 309, 309, number) for number in range(3)),
    *(task("attempt", 309, 311, 0), task("attempt", 309, 320, 1), task("start", 317, 317, 1)),
    *(exporting(client(340, 350, "bad", 3)), status(351, "bad", "refused", FAILING, reason="no")),
    *(exporting(client(360, 370, "d"), no_promote=True), status(371, "d", "held", reason="as asked")),
    *(delivery(372, "c"), Event("promote", 380, 390, {"run": "d"}, {"exit": 0})),
    *(delivery(385, None), delivery(391, "d")),
]


def test_a_sound_history_passes_with_its_race_and_its_swap() -> None:
    assert check(NIGHTLY) == []


@pytest.mark.parametrize(
    ("promise", "event"),
    [
        ("exported_only_once_published", marked(369, "d")),
        ("exported_only_once_published", marked(349, "bad")),
        ("exports_equal_their_runs", delivery(333, "c", vectors="b")),
        ("exports_equal_their_runs", delivery(333, "c", rows=1)),
        ("exports_equal_their_runs", Event("delivery", 333, 334, {}, {"run": "c", "unreadable": "torn"})),
        ("exports_are_delivered", delivery(330.5, None)),
        ("exports_are_delivered", delivery(355, None)),
        ("exports_are_delivered", delivery(392, "c")),
        ("exports_are_delivered", Event("unattended", 305, 329, {"run": "c", "exports": True}, {})),
        ("tasks_are_adopted", task("start", 318, 318, 0)),
        ("tasks_are_adopted", task("start", 315.5, 315.5, 1)),
        ("tasks_are_adopted", task("start", 318, 318, 2)),
    ],
)
def test_one_wrong_answer_is_found(promise: str, event: Event) -> None:
    assert promise in {violation.promise for violation in check([*NIGHTLY, event])}
