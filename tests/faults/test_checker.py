"""The checker on histories made by hand: a sound one, and that one with a single event more."""

from typing import Any

import pytest

from tests.faults.checker import check
from tests.faults.history import Event


def reference(recipe: str) -> Event:
    nodes = {"rows": 2, "nodes": recipe}
    got = {"digest": recipe, "input": nodes, "export": nodes | {"vectors": recipe}, "answers": [recipe]}
    return Event("reference", 0, 0, {"recipe": recipe}, got)


def client(start: float, end: float, run: str, code: int | None = 0) -> Event:
    return Event(
        "run", start, end, {"run": run, "recipe": run, "threshold": 0.5, "doomed": False}, {"exit": code}
    )


def status(at: float, run: str, state: str = "published", part: Any = None, **changes: Any) -> Event:
    partition = {"id": 0, "alignment_error": 0.2, "attempts": 1, "saved": True} | (part or {})
    got = {"run": run, "state": state, "reason": None, "digest": run, "partitions": [partition]}
    return Event("status", at, at + 1, {"run": run}, got | changes)


def opened(start: float, end: float, run: str) -> Event:
    return Event("open", start, end, {}, {"run": run, "digest": run})


def exported(at: float, run: str, **changes: Any) -> Event:
    got = {"run": run, "rows": 2, "nodes": run, "vectors": run, "unit": True, "whole": True}
    return Event("export", at, at + 1, {"run": run}, got | changes)


def started(at: float, run: str) -> Event:
    return Event("start", at, at, {"run": run, "step": "train", "number": 0})


def leaders(at: float, *names: str) -> Event:
    return Event("leaders", at, at + 1, {}, {"names": names})


FAILING = {"alignment_error": 0.9, "attempts": 3, "saved": False}
NO_RUN = {"run": None, "state": "unknown", "partitions": []}
SOUND = [
    *(reference("a"), reference("b")),
    *(client(0, 10, "a"), status(5, "a", "running"), started(3, "a"), status(11, "a"), exported(12, "a")),
    *(client(20, 30, "b"), opened(21, 22, "a"), opened(26, 27, "b"), opened(25, 35, "a")),
    Event("lookup", 40, 41, {"run": "a", "probe": 0}, {"answer": "a"}),
    *(client(50, 60, "hopeless", 3), status(61, "hopeless", "refused", FAILING, reason="no")),
    *(leaders(69, "x"), Event("fault", 70, 110, {"role": "leader"}), leaders(75), leaders(99)),
    *(Event("outage", 200, 210), Event("open", 205, 206, {}, {"error": "down"})),
    *(Event("fault", 220, 230, {"role": "store"}), Event("verify", 225, 226, {}, {"sound": False})),
    Event("repair", 226, 230, {}, {"sound": True}),
]


def test_a_sound_history_passes() -> None:
    assert check(SOUND) == []


@pytest.mark.parametrize(
    ("promise", "event"),
    [
        ("atomic_publication", opened(31, 32, "a")),
        ("atomic_publication", Event("await", 23, 24, {"run": "b"}, {"state": "published"})),
        ("atomic_publication", status(28, "b", "running")),
        ("atomic_publication", status(70, "a", "unknown", partitions=[])),
        ("atomic_publication", Event("status", 70, 71, {"run": None}, NO_RUN)),
        ("monotonic_publication", opened(28, 29, "a")),
        ("unmixed_reads", Event("lookup", 40, 41, {"run": "a", "probe": 0}, {"answer": "b"})),
        ("unmixed_reads", exported(40, "b", vectors="a")),
        ("one_vector_a_node", exported(40, "b", rows=3, nodes="one twice")),
        ("one_vector_a_node", exported(40, "b", unit=False)),
        ("saved_partitions_stay_saved", started(7, "a")),
        ("saved_partitions_stay_saved", status(7, "a", "running", {"saved": False})),
        ("two_copies", Event("verify", 231, 232, {}, {"sound": False})),
        ("two_copies", Event("disks", 231, 232, {}, {"short": {"run/digest": ["store-0"]}})),
        ("two_copies", Event("repair", 240, 420, {}, {"sound": False})),
        ("same_bits", status(40, "b", digest="other")),
        ("the_gate", exported(70, "hopeless")),
        ("the_gate", status(40, "b", part={"alignment_error": 0.6})),
        ("the_gate", status(58, "hopeless", "refused", FAILING)),
        ("the_gate", status(58, "hopeless", "refused", FAILING | {"attempts": 1}, reason="no")),
        ("runs_finish_unaided", client(21, 29, "b", 1)),
        ("runs_finish_unaided", client(21, 321, "b", None)),
        ("runs_finish_unaided", Event("unattended", 21, 321, {"run": "b"}, {"state": "running"})),
        ("outcomes_are_final", status(40, "a", reason="rewritten")),
        ("takeover", leaders(101)),
        ("takeover", leaders(5, "x", "y")),
        ("readers_are_served", Event("lookup", 221, 222, {"run": "a"}, {"error": "down"})),
    ],
)
def test_one_wrong_answer_is_found(promise: str, event: Event) -> None:
    assert promise in {violation.promise for violation in check([*SOUND, event])}


def test_only_a_rollback_of_its_own_run_while_it_is_written_may_stop_an_export() -> None:
    def is_excused(at: float = 300, run: str = "b", code: int = 3, *, whole: bool = False) -> bool:
        error = f"CommandError: `export` exited with {code}: error: run {run} was rolled back, so nothing"
        export = Event("export", at, at + 5, {"run": None}, {"error": error, "whole": whole})
        rollback = Event("rollback", 302, 304, {"run": None}, {"exit": 0, "run": "a", "said": ""})
        return "readers_are_served" not in {each.promise for each in check([*SOUND, rollback, export])}

    assert is_excused()
    assert not any([is_excused(at=290), is_excused(at=310), is_excused(run="a"), is_excused(code=1)])
    assert not is_excused(whole=True)


def test_only_a_reader_without_a_hold_may_lose_its_run_and_only_to_retention() -> None:
    later = [
        event
        for at, run in enumerate("cd", 3)
        for event in (reference(run), client(100 * at, 100 * at + 10, run))
    ]

    def is_served(at: float, *, has_hold: bool) -> bool:
        lost = Event("lookup", at, at + 1, {"run": "a", "has_hold": has_hold}, {"error": "gone"})
        return "readers_are_served" not in {violation.promise for violation in check([*SOUND, *later, lost])}

    assert is_served(500, has_hold=False)
    assert not is_served(500, has_hold=True)
    assert not is_served(350, has_hold=False)


@pytest.mark.parametrize(
    ("kind", "step", "broken"),
    [
        ("drain", "address", {"drains_lose_nothing"}),
        ("reclaim", "address", set()),
        ("reclaim", "parse", {"checkpoints_hold"}),
        ("pause", "parse", set()),
    ],
)
def test_what_may_start_again_depends_on_the_notice_and_the_checkpoint(kind, step, broken) -> None:
    more = [
        Event("fault", 22, 24, {"role": "worker", "kind": kind}),
        status(22, "b", "running", finished=["parse", "pack", "address"]),
        Event("start", 25, 25, {"run": "b", "step": step, "number": 0}),
    ]
    assert {violation.promise for violation in check(SOUND + more)} == broken


def test_a_history_that_shows_nothing_does_not_pass() -> None:
    assert {violation.promise for violation in check([])} == {"enough_evidence"}
