"""`cancel`, `promote`, deadlines and Ctrl-C, through the real command line."""

import signal

import pytest

import graphquilt
from graphquilt.report.page import report
from graphquilt.runs.pipelines import PIPELINE_VARIABLE
from tests.local_cluster import eventually
from tests.runs.commands import Commands
from tests.runs.test_embedded import KILLED, stop_before_stitching


@pytest.fixture
def cli(tmp_path):
    return Commands(tmp_path)


def test_cancel_ends_an_embedded_run_and_one_that_waits_for_its_turn(cli):
    first = stop_before_stitching(cli, "a")
    second = cli.start_run("b")
    eventually(lambda: '"b"' in cli.call("runs", "--json"))
    for run_id, process in (("b", second), ("a", first)):
        cli.call("cancel", run_id)
        assert "cancelled" in cli.finish(process, expect=1)
    assert not list(cli.home.path.glob("blobs/run-*/*"))
    cli.run("a", expect=1)
    cli.call("cancel", "a")


def test_cancel_needs_no_coordinator(cli):
    process = stop_before_stitching(cli, "a")
    process.kill()
    cli.finish(process, KILLED)
    cli.call("cancel", "a")
    assert cli.status("a")["state"] == "cancelled"
    assert not list(cli.home.path.glob("blobs/run-*/*"))


def test_a_run_that_misses_its_deadline_fails_and_can_be_resumed(cli, tmp_path):
    assert "such as 90s" in cli.run("a", "--deadline", "soon", expect=2)
    (cli.home.path / "graphquilt.toml").write_text('deadline = "1s"')
    assert "deadline" in cli.run("a", expect=1, TOY_STITCH_AFTER=tmp_path / "never")
    cli.run("a", "--deadline", "6h")
    assert (cli.current(), cli.status()["deadline"]) == ("a", 6 * 3600)


def test_ctrl_c_says_what_becomes_of_an_embedded_run(cli):
    process = stop_before_stitching(cli, "a")
    process.send_signal(signal.SIGINT)
    said = cli.finish(process, expect=130)
    assert "has stopped" in said
    assert "graphquilt cancel a" in said


def test_exit_codes_tell_a_run_that_a_check_held_from_one_held_on_purpose(cli):
    cli.run("a")
    assert "held run b" in cli.run("b", "--no-promote")
    assert "drifted by 0.900" in cli.run("c", expect=3, TOY_DRIFT=0.9)
    assert cli.current() == "a"
    cli.call("verify", "--run", "c")
    cli.call("promote", "c")
    cli.run("c")
    assert cli.current() == "c"
    (cli.home.path / "graphquilt.toml").write_text("checks.max_drift = 0.95")
    cli.run("d", TOY_DRIFT=0.9)


def test_a_half_arrived_input_is_held_and_can_be_read_by_its_id(cli):
    def run(run_id, rows, expect):
        cli.graph.write_text("src,dst\n" + "".join(f"{row},{row // 3}\n" for row in range(1, rows + 1)))
        return cli.run(run_id, expect=expect, **{PIPELINE_VARIABLE: "graphquilt.pipeline.plan"})

    run("whole", 999, expect=0)
    said = run("part", 99, expect=3)
    assert "warning: this run will be held, because rows of edges fell by 90.1%" in said
    assert "nodes of type 'node' fell by 90.0%, from 1,000 to 100" in said
    with graphquilt.open(cli.home.path) as current, graphquilt.open(cli.home.path, "part") as held:
        assert (current.id, held.vectors("node", [5]).shape) == ("whole", (1, 128))
    page = report(cli.home.path, "part")
    for text in ('<body class="held">', "Why it is held", "<td>node nodes<td>1,000<td>100", "-90.0%"):
        assert text in page
