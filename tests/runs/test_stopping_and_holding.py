"""`cancel`, `promote`, deadlines and Ctrl-C, through the real command line."""

import signal
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
import pytest

import graphquilt
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.tools.report.page import report
from tests.local_cluster import eventually
from tests.runs.commands import Commands, toy_environment
from tests.runs.test_embedded import KILLED, stop_before_stitching
from tests.runs.toy import STUCK_SEED


@pytest.fixture
def cli(tmp_path):
    return Commands(tmp_path)


def is_running(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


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
    cli.home.path.mkdir(exist_ok=True)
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


def test_a_stuck_run_on_a_cluster_outlasts_ctrl_c_and_cancel_frees_the_queue(
    idle_cluster, tmp_path, monkeypatch
):
    (pids := tmp_path / "pids").mkdir()
    for name, value in {**toy_environment(), "TOY_STUCK_PIDS": str(pids)}.items():
        monkeypatch.setenv(name, value)
    idle_cluster.up()
    cli = Commands(tmp_path, idle_cluster.home)
    client = cli.start_run("stuck", "--seed", STUCK_SEED)
    eventually(lambda: any(pids.iterdir()))
    spaces = {path.name[:20] for path in cli.home.path.glob("nodes/*/store/run-*")}
    client.send_signal(signal.SIGINT)
    assert "goes on" in cli.finish(client, expect=130)
    waiting = cli.start_run("next")
    eventually(lambda: '"next"' in cli.call("runs", "--json"))
    assert "cancel stuck" in cli.status("next")["reason"]
    cli.call("cancel", "stuck")
    eventually(lambda: cli.current() == "next")
    cli.finish(waiting)
    eventually(lambda: not any(is_running(int(file.name)) for file in pids.iterdir()))
    with closing(cli.home.catalog()) as catalog:  # Evicting their workers would have stopped them too.
        ledger = Ledger(catalog)
        assert "worker lost" not in {
            history_entry.kind for history_entry in ledger.history(ledger.run("next"))
        }
    [space] = spaces
    eventually(lambda: not list(cli.home.path.glob(f"nodes/*/store/{space}*/*")))


@pytest.fixture
def breakable_s3(monkeypatch):
    """Serves one small graph under every name. Once the event is set, it answers every GET with 500."""
    data, broken = b"1,2\n2,3\n", threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.answer(200, 0, len(data) - 1)

        def do_GET(self):
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.answer(500 if broken.is_set() else 206, first, last)
            self.wfile.write(data[first : last + 1])

        def answer(self, code, first, last):
            self.send_response_only(code)
            self.send_header("ETag", '"1"')
            self.send_header("Last-Modified", "Mon, 04 Jan 2027 00:00:00 GMT")
            self.send_header("Content-Length", str(last + 1 - first))
            self.send_header("Content-Range", f"bytes {first}-{last}/{len(data)}")
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        for name in ("AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "x")
        yield broken
        server.shutdown()


def test_a_run_that_waits_for_its_input_outlasts_a_restart_and_cancel_frees_the_queue(
    idle_cluster, breakable_s3, tmp_path, monkeypatch
):
    real = {PIPELINE_VARIABLE: "graphquilt.pipeline.plan"}
    monkeypatch.setenv(PIPELINE_VARIABLE, real[PIPELINE_VARIABLE])
    idle_cluster.up()
    cli = Commands(tmp_path, idle_cluster.home)
    cli.call("run", "s3://graphs/edges.csv", "--run-id", "control", **real)
    idle_cluster.kill(*idle_cluster.names("worker"))
    client = cli.start("run", "s3://graphs/edges.csv", "--run-id", "stuck", **real)
    eventually(lambda: '"stuck"' in cli.call("runs", "--json"))
    breakable_s3.set()
    idle_cluster.up()
    eventually(lambda: "s3://graphs/edges.csv" in (cli.status("stuck")["reason"] or ""))
    client.kill()
    cli.finish(client, KILLED)
    idle_cluster.down()
    idle_cluster.up()
    assert cli.status("stuck")["state"] == "running"
    cli.call("cancel", "stuck")
    waiting = cli.start_run("next", **real)
    eventually(lambda: waiting.poll() is not None, seconds=60)
    cli.finish(waiting)
    assert (cli.current(), cli.status("stuck")["state"]) == ("next", "cancelled")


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


def test_repeating_a_night_that_was_rolled_back_says_which_run_is_current(cli):
    cli.run("mon")
    cli.run("tue")
    cli.call("rollback", "mon")
    assert "run tue is no longer current: readers get run mon" in cli.run("tue", expect=3)
    cli.call("rollback", "tue")
    assert "readers get run tue" in cli.run("mon")
    cli.run("tue")
