"""The lists of promises stay whole, and name only what exists."""

import hashlib
import re
from pathlib import Path

TESTS = Path(__file__).parents[1]
TEXT = Path(__file__).with_name("PROMISES.md").read_text()
PROMISES = re.findall(r"^- \*\*P\d+\.\*\* .*", TEXT, re.MULTILINE)


def test_no_frozen_promise_is_reworded() -> None:
    assert hashlib.sha256("\n".join(PROMISES[:94]).encode()).hexdigest()[:16] == "3f9d8610e559a624"


def test_the_second_list_is_never_reworded() -> None:
    text = Path(__file__).with_name("PROMISES-2.md").read_text()

    assert hashlib.sha256(text.encode()).hexdigest()[:16] == "f70de72bf49dc4d7"


def test_each_promise_that_had_no_rule_says_what_holds_it() -> None:
    unruled = {re.search(r"P\d+", line)[0] for line in PROMISES if line.endswith("no rule yet")}

    assert unruled == set(re.findall(r"^\| (P\d+) \|", TEXT, re.MULTILINE))


def test_the_list_names_only_tests_that_exist() -> None:
    sources = "".join(path.read_text() for path in TESTS.rglob("test_*.py"))

    assert set(re.findall(r"`(test_\w+)`", TEXT)) - set(re.findall(r"def (test_\w+)", sources)) == set()


def test_the_third_list_names_each_rule_of_the_mixed_record_and_no_other() -> None:
    text = Path(__file__).with_name("PROMISES-3.md").read_text()
    checker = Path(__file__).with_name("scripts").joinpath("mixed/check.py").read_text()
    named = {name for line in re.findall(r"→ (.*)", text) for name in re.findall(r"`(\w+)`", line)}

    assert named | {"enough_evidence"} == set(re.findall(r"@rule\ndef (\w+)", checker))
