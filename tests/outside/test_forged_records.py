"""Each rule of the checker for Dask and Ray can fail: a real record is forged in one way after another.

The fixture was made by `scripts/guests/record.py --engine dask --seed 0`, and keeps a part of its reads.
"""

import re
import runpy
from pathlib import Path

import pytest

SOURCE = Path(__file__).with_name("scripts") / "guests/check.py"
CHECKER = runpy.run_path(str(SOURCE))
RULES = set(re.findall(r'h\.bad\("(.*?)"', SOURCE.read_text()))
NIGHT = "n000"
"""The first run, which is published before any fault."""


@pytest.fixture
def record():
    return CHECKER["History"](*CHECKER["load"](Path(__file__).parents[1] / "fixtures/record-on-dask"))


def add(h, kind, seconds=0, **fields):
    """An entry for a call that came long after the last fault."""
    at = h.finish["end"] + 1000 + seconds
    call = {"who": "r1", "request": {}, "exit": 0, "output": "", "signalled": None, "marked": None}
    h.entries.append({"kind": kind, "start": at, "end": at + 0.1} | call | fields)


def show(h, run, state, seconds=1, **fields):
    answer = {"run": run, "state": state, "current": False, "continues": None}
    add(h, "status", seconds, answer=answer | fields)


def new_run(h, state, request=(), **fields):
    add(h, "submit", request={"run": "x", **dict(request)})
    show(h, "x", state, **fields)


def begin(h, step):
    add(h, "task", 10, run="x", step=step, number=0, worker="w0")


def answer(h, kind):
    return h.answered(kind)[0]["answer"]


def again(h, kind):
    """The first such answer is given again at the end."""
    first = h.answered(kind)[0]
    add(h, kind, request=first["request"], answer=first["answer"])


def saved(h):
    new_run(h, "running", saved=[0], whole=["collect"])


def mark_after_a_rollback(h):
    new_run(h, "published")
    add(h, "rollback", 2, output=f"run {NIGHT} is current", marked=list(h.finish["exports"]))
    h.finish["exports"]["x"] = {}


def wrong(kind, **fields):
    return lambda h: add(h, kind, request={"run": NIGHT}, answer=h.truth[NIGHT] | {"run": NIGHT} | fields)


def wrong_table(h):
    h.truth[NIGHT].setdefault("table", "right")
    add(h, "table", request={"run": NIGHT}, answer="wrong")


def scratch_is_left(h, after_a_fault_of=None):
    new_run(h, "cancelled")
    if after_a_fault_of:
        healed = h.finish["end"] + 1003
        add(h, "fault", 2, name="kill", node=after_a_fault_of, healed=healed, got_through=True)
    add(h, "cancel", 500, request={"run": "x"}, exit=1, output="may have its scratch")


FORGERIES = {
    "nodes and degrees are the window's": [
        lambda h: h.truth[NIGHT]["input"].update(degrees="other"),
        lambda h: h.truth[NIGHT].update(unit=False),
    ],
    "the bits of a calm run with no cache": [
        lambda h: show(h, NIGHT, "published", digest="other"),
        lambda h: show(h, NIGHT, "published", continues="other"),
    ],
    "answers are right": [
        lambda h: answer(h, "vectors").reverse(),
        lambda h: answer(h, "recommend").reverse(),
        lambda h: answer(h, "served")["found"].reverse(),
        lambda h: answer(h, "scan").update(bits="other"),
        lambda h: answer(h, "delivery").update(count=1),
        wrong("changes", degrees="other"),
        wrong("backup", verify=1),
        wrong_table,
    ],
    "readers are served": [lambda h: add(h, "open", error="UnavailableError")],
    "readers never go back": [lambda h: again(h, "open"), lambda h: new_run(h, "running", current=True)],
    "the server never goes back": [lambda h: again(h, "served")],
    "the server follows": [lambda h: again(h, "served")],
    "one run is current": [lambda h: add(h, "runs", answer=[])],
    "outcomes are final": [lambda h: show(h, NIGHT, "running")],
    "saved stays saved": [lambda h: (saved(h), show(h, "x", "running", 2, saved=[], whole=[]))],
    "saved is not trained again": [lambda h: (saved(h), begin(h, "train"))],
    "checkpoints hold": [lambda h: (saved(h), begin(h, "parse"))],
    "no work is repeated after a drain, or with no fault": [lambda h: new_run(h, "published", redone=1)],
    "the gate": [
        lambda h: new_run(h, "published", {"max-alignment-error": 0.0001}),
        lambda h: new_run(h, "refused"),
    ],
    "runs do not fail": [lambda h: new_run(h, "failed", reason="a task failed")],
    "sound nights are not held": [
        lambda h: (new_run(h, "held", reason="drift"), h.truth.update(x=h.truth[NIGHT]))
    ],
    "backfills": [lambda h: new_run(h, "published", {"backfill": True, "after": NIGHT})],
    "only published runs are exported": [lambda h: (new_run(h, "held"), h.finish["places"].append("x"))],
    "exit codes": [lambda h: add(h, "run", request={"run": NIGHT}, exit=1, output="published run ")],
    "commands say what happened": [
        lambda h: (new_run(h, "running"), add(h, "run", request={"run": "x"}, output="published run x"))
    ],
    "exit 0 means exported": [
        lambda h: add(h, "promote", request={"run": NIGHT}, marked=[]),
        lambda h: add(h, "table", marked=[]),
    ],
    "commands succeed": [
        lambda h: add(h, "verify", exit=1),
        scratch_is_left,
        lambda h: scratch_is_left(h, "bucket"),
    ],
    "Q69 cancel": [lambda h: add(h, "cancel", request={"run": NIGHT})],
    "no mark after a rollback": [mark_after_a_rollback],
    "tracebacks": [lambda h: add(h, "verify", output="Traceback (most recent call last):")],
    "runs get through": [
        lambda h: h.faults[0].update(got_through=False),
        lambda h: h.faults[0].update(got_through=None, after=None),
    ],
    "nothing is left": [
        lambda h: h.finish["left"].append("disks/w0/graphquilt-0"),
        lambda h: h.finish["spaces"].append("blobs/run-0.scratch"),
    ],
    "exports stay whole": [lambda h: h.finish["exports"][NIGHT].update(bits="other")],
    "the recorder broke": [lambda h: add(h, "broken", what="KeyError")],
    "enough evidence": [lambda h: h.truth.pop(NIGHT), lambda h: h.entries.remove(h.finish)],
}


def broken(record):
    return CHECKER["check"](record.entries, record.truth).broken


def rule_of(words):
    [rule] = [rule for rule in RULES if rule.endswith(words)]
    return rule


def test_the_true_record_breaks_no_rule(record):
    assert broken(record) == {}


def test_cancel_may_name_scratch_once_a_worker_has_failed(record):
    scratch_is_left(record, "w0")
    assert rule_of("commands succeed") not in broken(record)


def test_every_rule_has_a_forgery():
    assert set(map(rule_of, FORGERIES)) == RULES


@pytest.mark.parametrize(("words", "forge"), [(words, f) for words, some in FORGERIES.items() for f in some])
def test_each_forgery_breaks_its_rule(record, words, forge):
    forge(record)
    assert rule_of(words) in broken(record)
