"""Each bug that is still open shows itself, in real processes. README.md says how."""

import fcntl
import json
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

from tests import namespaces
from tests.known_bugs.expected import BugShownError, where_it_shows

SCRIPTS = Path(__file__).with_name("scripts")
LINES = Path(__file__).with_name("open.txt").read_text().splitlines()
OPEN = {words[0]: words[1:] for line in LINES if (words := line.partition("#")[0].split())}
"""For each bug, the programs that its script needs."""

LONGEST_SECONDS = 720
SIDE_BY_SIDE = min(8, 2 + len(os.sched_getaffinity(0)) // 2)
"""The scripts mostly wait, for something that never comes."""

Outcome = tuple[int | None, str]


def judge(code: int | None, output: str) -> None:
    """Python also exits with 1 if a script cannot be imported, so the script must say what it saw."""
    if code == 1 and (seen := re.search(r'(?:"verdict": "DEFECT|^BUG): (.*)', output, re.MULTILINE)):
        raise BugShownError(seen[1])
    if code == 0:
        pytest.fail("the bug did not show: if it is fixed, take it off open.txt and the known issues")
    pytest.fail(f"the script could not set its scene (exit code {code}):\n{output[-4000:]}")


def play(bug: str) -> Outcome:
    [script] = SCRIPTS.glob(f"{bug}_*.py")
    on_loopback = ["sh", "-c", 'ip link set lo up || exit 2; "$@"; exit', "sh"]
    # Not under pytest's folder: some scripts need short paths for sockets, and some act as another user.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        (folder := Path(name)).chmod(0o1777)
        ports = {"FIRST_PORT": str(2000 + 100 * list(OPEN).index(bug))}
        with (folder / "output").open("w") as output:
            try:
                code = subprocess.run(
                    [*namespaces.UNSHARE, *on_loopback, sys.executable, script],
                    env=namespaces.environment(folder) | ports,
                    cwd=folder,
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    timeout=LONGEST_SECONDS,
                ).returncode
            except subprocess.TimeoutExpired:
                code = None
        return code, (folder / "output").read_text(errors="replace")


def play_once(bug: str, folder: Path) -> Outcome:
    """Any of pytest's processes may be the one to ask."""
    with (folder / f"known-bug-{bug}.json").open("a+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.seek(0)
        if not (text := file.read()):
            file.write(text := json.dumps(play(bug)))
    return tuple(json.loads(text))


@pytest.fixture(scope="module")
def outcomes(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[dict[str, Future[Outcome]]]:
    """Starts the scripts of all the chosen tests, so that their waits overlap."""
    folder = tmp_path_factory.getbasetemp()
    folder = folder.parent if "PYTEST_XDIST_WORKER" in os.environ else folder
    chosen = {item.name for item in request.session.items}
    bugs = [bug for bug in OPEN if f"test_an_open_bug[{bug}]" in chosen]
    with ThreadPoolExecutor(SIDE_BY_SIDE) as pool:
        yield {
            bug: pool.submit(play_once, bug, folder)
            for bug in bugs
            if not namespaces.what_is_missing(OPEN[bug])
        }


@pytest.mark.timeout(0)  # Each script has its own limit.
@pytest.mark.xfail(raises=BugShownError, strict=True, reason="it is in docs/known-issues.md")
@pytest.mark.parametrize("bug", OPEN)
def test_an_open_bug(bug: str, outcomes: dict[str, Future[Outcome]]) -> None:
    if reason := namespaces.what_is_missing(OPEN[bug]):
        pytest.skip(reason)
    judge(*outcomes[bug].result())


def test_every_open_bug_has_one_script() -> None:
    assert [bug for bug in OPEN if len(list(SCRIPTS.glob(f"{bug}_*.py"))) != 1] == []


def test_the_known_issues_name_exactly_the_bugs_that_have_an_expected_failure() -> None:
    here = Path(__file__).parent
    tests = "".join(file.read_text() for file in here.glob("test_*.py"))
    expected = {*OPEN, *re.findall(r'open_bug\("(\w+)"\)', tests)}
    worst = (here.parents[1] / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    others = (here.parents[1] / "docs/known-issues.md").read_text()
    assert set(re.findall(r"(?<=[(` ])[a-z]{1,2}\d+(?=[,)`])", worst + others)) == expected


@pytest.mark.parametrize(
    ("raised", "seen"),
    [(OSError("it is full"), BugShownError), (OSError("it is away"), OSError), (KeyError("full"), KeyError)],
)
def test_no_other_error_passes_for_the_bug(raised: Exception, seen: type[Exception]) -> None:
    with pytest.raises(seen), where_it_shows(OSError, "full"):
        raise raised


@pytest.mark.parametrize(
    ("code", "output", "error"),
    [
        (1, '{"t": 1.5, "verdict": "DEFECT: it stalls"}', BugShownError),
        (1, "BUG: it stalls", BugShownError),
        (1, "ModuleNotFoundError: No module named 'harness'", pytest.fail.Exception),
        (0, '{"t": 1.5, "verdict": "held"}', pytest.fail.Exception),
        (2, "AssertionError", pytest.fail.Exception),
        (None, "BUG: it stalls", pytest.fail.Exception),
    ],
)
def test_only_the_bug_itself_is_the_expected_failure(
    code: int | None, output: str, error: type[BaseException]
) -> None:
    with pytest.raises(error):
        judge(code, output)
