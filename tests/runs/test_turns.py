"""Commands that share a home with no cluster, while some are paused, cut off or dead, or the home is slow."""

import errno
import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from graphquilt import embed
from graphquilt.driver import caller, election
from graphquilt.driver.election import DeposedError
from graphquilt.driver.turns import _Command
from graphquilt.embedding import carried_out
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.home import Config, Home
from graphquilt.published.export.options import ExportOptions
from graphquilt.runs.ledger import Ledger, clock_key
from graphquilt.runs.request import Submission
from graphquilt.runs.retention import make_room
from graphquilt.runs.submission import Submitter
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.bucket import Bucket
from tests.export.looking import exported_run
from tests.local_cluster import eventually
from tests.runs.commands import Commands, toy_environment


@pytest.fixture
def cli(tmp_path):
    return Commands(tmp_path)


@pytest.fixture
def ledger(cli):
    with closing(cli.home.catalog()) as catalog:
        yield Ledger(catalog)


@pytest.fixture
def queue(cli, ledger):
    """Starts a command behind `first`, whose run goes on once the file `go` exists."""
    processes = {"first": cli.start_run("first", TOY_STITCH_AFTER=cli.graph.with_name("go"))}
    eventually(lambda: cli.receipted("first", "train"))

    def start(run_id):
        cli.graph = cli.graph.with_name(f"{run_id}.csv")
        cli.graph.write_text(f"src,dst\n1,2\n2,{run_id}\n")
        processes[run_id] = cli.start_run(run_id)
        assert any("waiting for another" in line for line in processes[run_id].stderr)
        return processes[run_id]

    def finish_first():
        cli.graph.with_name("go").touch()
        cli.finish(processes["first"])

    yield SimpleNamespace(start=start, finish_first=finish_first)
    for process in processes.values():
        with process:
            process.kill()


@pytest.fixture
def toy(monkeypatch):
    for name, value in toy_environment().items():
        monkeypatch.setenv(name, value)


def end_holds(ledger, run_id):
    for key in ledger.catalog.scan(f"holds/{ledger.run(run_id).space}/"):
        ledger.catalog.revoke(int(key.rpartition("/")[2]))


def test_a_paused_night_is_not_overtaken(cli, queue):
    paused = queue.start("b")
    later = queue.start("c")
    paused.send_signal(signal.SIGSTOP)
    queue.finish_first()
    with suppress(subprocess.TimeoutExpired):
        later.wait(5)
    paused.send_signal(signal.SIGCONT)
    cli.finish(paused)
    cli.finish(later)
    assert [cli.status(run_id)["continues"] for run_id in "bc"] == ["first", "b"]


def test_a_night_that_stays_paused_is_driven_by_the_next(cli, ledger, queue, toy, monkeypatch):
    monkeypatch.setattr("graphquilt.driver.turns.GRACE_SECONDS", 0)
    paused = queue.start("b")
    paused.send_signal(signal.SIGSTOP)
    end_holds(ledger, "b")
    queue.finish_first()
    assert ledger.run("b").state == "running"
    graph = cli.graph.with_name("c.csv")
    graph.write_text("src,dst\n1,2\n2,c\n")
    with carried_out(Submission(str(graph), "c"), cli.home, progress=False) as outcome:
        assert (outcome.record.state, outcome.record.continues) == ("published", "b")
    paused.send_signal(signal.SIGCONT)
    cli.finish(paused)


def test_a_paused_night_that_its_stand_in_cannot_do_is_resumed_by_its_own_command(
    cli, ledger, queue, toy, monkeypatch
):
    """The stand-in may lack the memory, or the keys to that night's input."""
    monkeypatch.setattr("graphquilt.driver.turns.GRACE_SECONDS", 0)
    paused = queue.start("b")
    paused.send_signal(signal.SIGSTOP)
    end_holds(ledger, "b")
    queue.finish_first()
    with monkeypatch.context() as here:
        here.setenv("TOY_FAULT", "bad input")
        next_night(cli)
    assert ledger.run("b").state == "failed" and "has nulls" in ledger.run("b").reason
    paused.send_signal(signal.SIGCONT)
    cli.finish(paused)
    assert cli.current() == "b"


def test_a_night_whose_hold_has_lapsed_is_not_failed_by_the_one_before(cli, ledger, queue):
    waiting = queue.start("b")
    waiting.send_signal(signal.SIGSTOP)
    end_holds(ledger, "b")
    queue.finish_first()
    assert ledger.run("b").state == "running"
    waiting.send_signal(signal.SIGCONT)
    cli.finish(waiting)


def test_a_command_that_was_taken_for_gone_resumes_its_run(cli, ledger, queue):
    waiting = queue.start("b")
    reason = "interrupted: repeat the command with this run ID to resume it"
    waiting.send_signal(signal.SIGSTOP)
    assert ledger.stop(ledger.find("b"), "failed", reason, expect={})
    make_room(ledger, cli.home.blobs())
    waiting.send_signal(signal.SIGCONT)
    queue.finish_first()
    cli.finish(waiting)
    assert cli.current() == "b"
    assert not ledger.catalog.scan("callers/")


def test_a_submitter_takes_a_lapsed_hold_again(nights, tmp_path):
    (tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    submitter = Submitter(nights.ledger, nights.blobs, Config(), print)
    with submitter.submitted(Submission(str(tmp_path / "edges.csv"))) as run:
        submitter._hold.release()
        eventually(lambda: nights.ledger.holds.spaces() == {run.space})
    assert not nights.ledger.holds.spaces()


def test_a_silent_command_on_another_machine_is_waited_for_a_while_and_then_passed(nights, monkeypatch):
    from graphquilt.driver import turns

    with monkeypatch.context() as there:
        there.setattr(turns, "pid_namespace", lambda: "another machine")
        turns.Turns(nights.ledger, "old").announce()
    nights.ledger.take_order("old", "still taking its snapshot")
    own = nights.submit("new")
    ours = turns.Turns(nights.ledger, "new")
    assert ours.next_run(own) is None
    monkeypatch.setattr(turns, "GRACE_SECONDS", 0)
    assert ours.next_run(own) == own
    assert not nights.ledger.catalog.scan("callers/")


def test_a_night_that_stays_paused_on_another_machine_is_not_overtaken(nights, monkeypatch):
    from graphquilt.driver import turns

    with monkeypatch.context() as there:
        there.setattr(turns, "pid_namespace", lambda: "another machine")
        turns.Turns(nights.ledger, "old").announce()
    nights.submit("old")
    own = nights.submit("new")
    monkeypatch.setattr(turns, "GRACE_SECONDS", 0)
    assert turns.Turns(nights.ledger, "new").next_run(own) != own


@pytest.fixture
def distant(nights, cli, toy, monkeypatch):
    """Queues the run `old` for a command on another machine, which then falls silent."""
    from graphquilt.driver import turns

    nights.terms[0].lease.release()
    monkeypatch.setattr(turns, "GRACE_SECONDS", 0)

    def submit(run_id="old", hours_ago=0, **request):
        with monkeypatch.context() as there:
            there.setattr(turns, "pid_namespace", lambda: "another machine")
            there.setattr(turns, "time", SimpleNamespace(time=lambda: time.time() - hours_ago * 3600))
            turns.Turns(nights.ledger, run_id).announce()
        return nights.submit(run_id, **request)

    return submit


def next_night(cli, run_id="new", **request):
    with carried_out(Submission(str(cli.graph), run_id, **request), cli.home, progress=False) as outcome:
        return outcome.record


def test_a_night_that_is_silent_on_another_machine_is_driven_by_the_next(cli, ledger, distant):
    distant(hours_ago=5, deadline=6 * 3600)
    record = next_night(cli)
    assert (ledger.run("old").state, record.state, record.continues) == ("published", "published", "old")
    assert not ledger.catalog.scan("callers/")


def test_a_silent_night_whose_deadline_has_passed_is_failed_and_not_driven(cli, ledger, distant):
    distant(hours_ago=24, deadline=6 * 3600)
    assert next_night(cli).state == "published"
    assert "deadline of 6:00:00 passed" in ledger.run("old").reason
    assert not cli.starts("old")


def test_a_silent_night_that_kills_its_drivers_does_not_kill_every_later_one(
    cli, ledger, distant, monkeypatch
):
    drive = caller.Caller._drive
    monkeypatch.setattr(
        caller.Caller,
        "_drive",
        lambda self, run, fleet: sys.exit() if run.id == "old" else drive(self, run, fleet),
    )
    distant()
    for run_id in "ab":
        with pytest.raises(SystemExit):
            next_night(cli, run_id)
    assert next_night(cli).state == "published"
    assert not ledger.queue()


def test_a_backlog_of_nights_that_kill_their_drivers_kills_only_two_more(cli, ledger, distant, monkeypatch):
    drive = caller.Caller._drive
    monkeypatch.setattr(
        caller.Caller,
        "_drive",
        lambda self, run, fleet: sys.exit() if run.id.startswith("old") else drive(self, run, fleet),
    )
    for night in range(3):
        distant(f"old-{night}")
    for run_id in "ab":
        with pytest.raises(SystemExit):
            next_night(cli, run_id)
    assert next_night(cli).state == "published"


def test_a_silent_night_leaves_the_place_of_its_export_to_a_later_one_that_names_it(
    cli, ledger, tmp_path, monkeypatch
):
    """A job system repeats a killed container's command, which makes up a new run ID."""
    from graphquilt.driver import turns

    monkeypatch.setattr(turns, "GRACE_SECONDS", 0)
    (tmp_path / "out").mkdir()
    export = ExportOptions(place=str(tmp_path / "out"))
    with monkeypatch.context() as there:
        there.setattr(turns, "pid_namespace", lambda: "another machine")
        turns.Turns(ledger, "killed").announce()
    submitter = Submitter(ledger, cli.home.blobs(), Config(), print)
    with submitter.submitted(Submission(str(cli.graph), "killed", export=export)):
        pass
    with carried_out(Submission(str(cli.graph), "retry"), cli.home, export=export, progress=False) as outcome:
        assert (outcome.record.continues, outcome.record.state) == ("killed", "published")
        assert outcome.wait_for_export().state == "complete"
    assert exported_run(tmp_path / "out") == "retry"


def test_a_command_that_drives_anothers_run_still_ends_at_its_own_deadline(cli, ledger, distant, monkeypatch):
    monkeypatch.setenv("TOY_FRAME_AFTER", str(cli.graph.with_name("never")))
    drive = caller.Caller._drive

    def drive_too_late(self, run, fleet):
        ledger.catalog.commit(expect={}, put={clock_key(ledger.run("new")): b"3600"})
        drive(self, run, fleet)

    monkeypatch.setattr(caller.Caller, "_drive", drive_too_late)
    distant()
    assert "deadline" in next_night(cli, deadline=3600).reason
    assert ledger.run("old").state == "running"


def test_a_silent_night_gives_up_its_room_if_the_next_snapshot_does_not_fit(
    cli, ledger, distant, monkeypatch
):
    old = distant()
    put = Disk.put

    def put_if_there_is_room(disk, *arguments):
        if list(disk.root.glob(f"{old.space}/*")):
            raise OSError(errno.ENOSPC, "No space left on device")
        return put(disk, *arguments)

    monkeypatch.setattr(Disk, "put", put_if_there_is_room)
    assert next_night(cli, deadline=120).state == "published"


def test_a_deadline_passes_though_nobody_can_lead(cli, toy, monkeypatch):
    polls = itertools.count()

    def never(*_, **__):
        assert next(polls) < 100

    monkeypatch.setattr(election, "campaign", never)
    with pytest.raises(GraphquiltError, match="deadline of 0:00:02 passed"):
        embed(cli.graph, cli.home.path, deadline="2s", progress=False)


def test_a_deadline_passes_while_the_leader_drives_no_run(cli, ledger, toy, monkeypatch):
    """It may be exporting, or cleaning up."""
    assert election.campaign(ledger.catalog, "1@elsewhere", "", seconds=600, is_dead=lambda _: False)
    polls = itertools.count()
    campaign = election.campaign

    def counted(*args, **more):
        assert next(polls) < 100
        return campaign(*args, **more)

    monkeypatch.setattr(election, "campaign", counted)
    with pytest.raises(GraphquiltError, match="deadline of 0:00:02 passed"):
        embed(cli.graph, cli.home.path, deadline="2s", progress=False)


def test_the_time_that_it_takes_to_get_a_turn_counts_towards_the_deadline(cli, ledger, toy, monkeypatch):
    campaign = election.campaign
    monkeypatch.setattr(election, "campaign", lambda *args, **more: time.sleep(2) or campaign(*args, **more))
    monkeypatch.setattr(caller.Caller, "_lead", lambda *_: sys.exit())
    with pytest.raises(SystemExit):
        embed(cli.graph, cli.home.path, run_id="a", deadline="1h", progress=False)
    run = ledger.run("a")
    assert ledger.seconds_used(run) >= run.snapshot_cost.seconds + 2


def test_a_command_that_keeps_losing_its_turn_gives_up(cli, toy, monkeypatch):
    turns = itertools.count()

    def deposed(*_):
        assert next(turns) < 5
        raise DeposedError

    monkeypatch.setattr(caller.Caller, "_lead", deposed)
    monkeypatch.setattr(caller, "GIVE_UP_SECONDS", 0, raising=False)
    with pytest.raises(UnavailableError, match="kept losing its turn"):
        embed(cli.graph, cli.home.path, progress=False)


def test_in_a_slow_home_the_leader_takes_a_longer_lease(cli, toy, monkeypatch):
    def slowly(catalog):
        time.sleep(1)

    def campaign(*_, seconds, **__):
        sys.exit(seconds)

    monkeypatch.setattr(election, "leader", slowly)
    monkeypatch.setattr(election, "campaign", campaign)
    with pytest.raises(SystemExit) as asked:
        embed(cli.graph, cli.home.path, progress=False)
    assert asked.value.code >= 24


@pytest.mark.parametrize("first_failure", range(8))
def test_a_run_waits_for_a_bucket_that_is_down_as_it_starts(cli, s3_url, toy, monkeypatch, first_failure):
    request = Bucket._request
    numbers = itertools.count()

    def down_for_a_moment(*arguments, **options):
        if next(numbers) == first_failure:
            raise UnavailableError("connection refused")
        return request(*arguments, **options)

    monkeypatch.setattr(Bucket, "_request", down_for_a_moment)
    monkeypatch.setattr(caller.Caller, "carry_out", lambda *_: sys.exit())
    with pytest.raises(SystemExit):
        embed(cli.graph, s3_url, run_id="a", progress=False)
    assert Ledger(Home(s3_url).catalog()).run("a").state == "running"


def test_a_new_task_process_needs_no_answer_from_the_bucket(tmp_path, s3_url, bucket_proxy):
    Commands(tmp_path, Home(s3_url)).run("a")
    assert bucket_proxy.count("graphquilt.toml") == {"GET": 1}


def test_in_a_slow_bucket_a_command_ends_within_a_minute_of_its_deadline(cli, s3_url, toy, monkeypatch):
    """Requests are counted, and not delayed. Those of one thread come one after another."""
    seconds_a_request = 2.5
    monkeypatch.setenv("TOY_FRAME_AFTER", str(cli.graph.with_name("never")))
    request, lead = Bucket._request, caller.Caller._lead
    threads = []

    def lead_too_late(self, run, fleet):
        fleet.ledger.catalog.commit(expect={}, put={clock_key(run): b"3600"})
        monkeypatch.setattr(
            Bucket,
            "_request",
            lambda *given, **more: threads.append(threading.current_thread()) or request(*given, **more),
        )
        lead(self, run, fleet)

    monkeypatch.setattr(caller.Caller, "_lead", lead_too_late)
    with pytest.raises(GraphquiltError, match="deadline of 1:00:00 passed"):
        embed(cli.graph, s3_url, deadline="1h", progress=False)
    assert threads.count(threading.current_thread()) * seconds_a_request <= 60


def test_the_time_that_it_takes_to_compile_counts_towards_the_deadline(tmp_path):
    (edges := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    command = [*one_core, sys.executable, "-m", "graphquilt", "run", edges, "--home", tmp_path / "home"]
    cold = {"NUMBA_CACHE_DIR": str(tmp_path / "kernels"), "GRAPHQUILT_PIPELINE": "graphquilt.pipeline.plan"}
    done = subprocess.run([*command, "--deadline=10s"], env=os.environ | cold, capture_output=True, text=True)
    assert done.returncode == 1
    assert "deadline of 0:00:10 passed" in done.stderr
    kernels = sum(
        file.read_text().count("\n@kernel(") for file in Path(caller.__file__).parents[1].rglob("*.py")
    )
    assert len(list(tmp_path.glob("kernels/*/*.nbi"))) < kernels / 2, "it did not wait for the compiler"


def test_a_deadline_passes_while_the_command_is_busy_with_something_slow(cli, ledger, toy, monkeypatch):
    def slowly(*_):
        eventually(lambda: ledger.run("a").state == "failed")

    monkeypatch.setattr(caller.retention, "make_room", slowly)
    with pytest.raises(GraphquiltError, match="deadline of 0:00:05 passed"):
        embed(cli.graph, cli.home.path, run_id="a", deadline="5s", progress=False)


def test_it_passes_too_once_the_record_has_been_written_again(cli, ledger, toy, monkeypatch):
    """The driver writes it before the first saved partition."""

    def slowly(*_):
        ledger.change(ledger.find("a"), expect={})
        eventually(lambda: ledger.run("a").state == "failed")

    monkeypatch.setattr(caller.Caller, "_drive", slowly)
    with pytest.raises(GraphquiltError, match="deadline of 0:00:05 passed"):
        embed(cli.graph, cli.home.path, run_id="a", deadline="5s", progress=False)


def test_nights_that_all_miss_their_deadlines_do_not_pile_up(cli, ledger, toy, monkeypatch):
    monkeypatch.setenv("TOY_FRAME_AFTER", str(cli.graph.with_name("never")))
    cli.home.config = Config(keep_runs=1)
    drive = caller.Caller._drive

    def drive_too_late(self, run, fleet):
        ledger.catalog.commit(expect={}, put={clock_key(run): b"3600"})
        drive(self, run, fleet)

    monkeypatch.setattr(caller.Caller, "_drive", drive_too_late)
    for run_id in "abcd":
        assert next_night(cli, run_id, deadline=3600).state == "failed"
    assert "a" not in [run.id for run in ledger.runs()]


def test_a_command_starts_where_it_cannot_see_its_own_process(monkeypatch):
    def hidden(_):
        raise PermissionError

    monkeypatch.setattr("graphquilt.driver.turns.start_of", hidden)
    assert _Command.ours().lives() is None
