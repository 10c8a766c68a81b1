"""The rules for exports, on histories made by hand."""

from dataclasses import replace
from typing import Any

import pytest

from tests.faults.checker import check
from tests.faults.history import Event
from tests.faults.test_checker import FAILING, SOUND, client, reference, status


def exporting(event: Event, **terms: Any) -> Event:
    return replace(event, sent=event.sent | {"exports": True, **terms})


def delivery(at: float, place: str, run: str | None, **changes: Any) -> Event:
    got = {"run": run, "files": 3 if run else 0, "rows": 2, "nodes": run, "vectors": run}
    return Event("delivery", at, at + 1, {"place": place}, got | changes)


def marked(at: float, run: str, op: str = "marked") -> Event:
    return Event(op, at, at, {"place": run}, {"run": run})


def rival(at: float, run: str, place: str, code: int) -> Event:
    return Event("rival", at, at + 1, {"run": run, "place": place}, {"exit": code})


NIGHTLY = [
    *SOUND,
    *(reference("c"), reference("d"), exporting(client(300, 330, "c")), marked(329, "c")),
    *(marked(328, "c", "claimed"), delivery(331, "c", "c"), delivery(350, "bad", None)),
    Event("fault", 310, 325, {"role": "leader", "kind": "kill"}),
    *(exporting(client(340, 350, "bad", 3)), status(351, "bad", "refused", FAILING, reason="no")),
    *(exporting(client(360, 370, "d"), no_promote=True), status(371, "d", "held", reason="as asked")),
    *(delivery(369, "d", None), Event("promote", 380, 390, {"run": "d"}, {"exit": 0})),
    *(delivery(385, "d", None, files=2), delivery(391, "d", "d")),
    *(rival(393, "d", "c", 2), delivery(395, "c", "c")),
]


def test_a_sound_history_passes_with_its_race_and_its_rival() -> None:
    assert check(NIGHTLY) == []


@pytest.mark.parametrize(
    ("promise", "event"),
    [
        ("exported_only_once_published", marked(369, "d")),
        ("exported_only_once_published", marked(349, "bad")),
        ("exported_only_once_published", marked(369, "d", "claimed")),
        ("exported_only_once_published", delivery(349, "bad", None, files=1)),
        ("exports_equal_their_runs", delivery(333, "c", "c", vectors="b")),
        ("exports_equal_their_runs", delivery(333, "c", "c", rows=1)),
        (
            "exports_equal_their_runs",
            Event("delivery", 333, 334, {"place": "c"}, {"run": "c", "unreadable": "torn"}),
        ),
        ("exports_are_delivered", delivery(330.5, "c", None)),
        ("exports_are_delivered", delivery(355, "c", None)),
        ("exports_are_delivered", delivery(392, "d", "c")),
        ("exports_are_delivered", rival(393, "d", "c", 0)),
        ("exports_replace_nothing", delivery(397, "c", "d")),
        ("exports_replace_nothing", rival(393, "d", "c", 1)),
        ("exports_replace_nothing", rival(393, "c", "c", 2)),
        ("exports_are_delivered", Event("unattended", 305, 329, {"run": "c", "exports": True}, {})),
    ],
)
def test_one_wrong_answer_is_found(promise: str, event: Event) -> None:
    assert promise in {violation.promise for violation in check([*NIGHTLY, event])}
