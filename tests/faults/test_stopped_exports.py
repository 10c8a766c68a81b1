"""An export may stop only for a run that a rollback leaves while it is being written."""

import pytest

from tests.faults.checker import check
from tests.faults.history import Event
from tests.faults.test_operator_rules import SOUND, command, night, opened, plain_rollback


def stopped(start, end, run, asked=None):
    error = f"CommandError: `export` exited with 3: error: run {run} was rolled back, so nothing"
    return Event("export", start, end, {"run": asked}, {"error": error, "whole": False})


TWO_ROLLBACKS = [
    *night(300, "c"),
    command(320, "rollback", "b"),
    opened(322, 323, "b"),
    *night(330, "d"),
    opened(341, 342, "d"),
    plain_rollback(400, "b"),
]
UNANSWERED = [
    Event("fault", 399, 402, {"role": "catalog", "kind": "kill"}),
    Event("rollback", 400, 401, {"run": None}, {"exit": 1, "said": ""}),
]
RIGHT = {
    "one rollback": [plain_rollback(400, "a"), stopped(400.5, 402, "b")],
    "the second rollback": [*TWO_ROLLBACKS, stopped(400.5, 402, "d")],
    "by its ID": [*TWO_ROLLBACKS, stopped(399, 402, "d", "d")],
    "unanswered": [*UNANSWERED, stopped(400, 403, "b"), opened(405, 406, "a")],
    "committed late": [*UNANSWERED, opened(405, 406, "b"), stopped(410, 415, "b"), opened(416, 417, "a")],
}
WRONG = {
    "rolled back long before": [*TWO_ROLLBACKS, stopped(399, 402, "c")],
    "by its ID, long after": [*TWO_ROLLBACKS, stopped(399, 402, "c", "c")],
    "refused": [plain_rollback(400, "a"), stopped(399, 402, "hopeless")],
    "held": [
        *night(300, "c", 0, "held", no_promote=True),
        plain_rollback(400, "a"),
        stopped(399, 402, "c", "c"),
    ],
    "replaced": [
        *night(300, "c"),
        opened(320, 321, "c"),
        command(400, "rollback", "a"),
        stopped(399, 402, "b"),
    ],
    "no such run": [*UNANSWERED, stopped(420, 422, "nonsense")],
    "still current": [*UNANSWERED, stopped(420, 422, "b"), opened(440, 441, "b")],
    "the target": [*UNANSWERED, opened(405, 406, "a"), stopped(420, 422, "a"), opened(425, 426, "a")],
    "left before it began": [*UNANSWERED, opened(405, 406, "a"), stopped(420, 422, "b")],
}


@pytest.mark.parametrize("case", RIGHT)
def test_a_rollback_may_stop_an_export_of_the_run_that_it_leaves(case):
    assert not check([*SOUND, *RIGHT[case]])


@pytest.mark.parametrize("case", WRONG)
def test_it_excuses_no_other(case):
    assert "readers_are_served" in {violation.promise for violation in check([*SOUND, *WRONG[case]])}
