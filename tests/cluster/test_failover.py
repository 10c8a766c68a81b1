"""A leader leads only while it makes progress, and an outage does not make the coordinators take turns."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from unittest.mock import MagicMock, Mock

import pytest

from graphquilt.cluster import coordinator, dask_setup, failover, handicaps
from graphquilt.cluster.failover import RELIEVE_SECONDS, Announcer, Failovers, Standby
from graphquilt.cluster.handicaps import LOSS_METRIC, Handicaps
from graphquilt.cluster.health import cluster_status
from graphquilt.dataflow.tasks import Output, Result
from graphquilt.driver import chores, driver, election, loop, schedule
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.driver.heartbeat import Heartbeat
from graphquilt.driver.requests import ExportRequest, TaskSuccess
from graphquilt.driver.speeds import FIRST_REST_SECONDS
from graphquilt.engines import STARTING, UNREACHED, Machine, Report, count_reached
from graphquilt.errors import GraphquiltError, OutcomeUnknownError, UnavailableError
from graphquilt.home import Config, Home
from graphquilt.runs import submission
from graphquilt.runs.ledger import RELIEVED, Ledger
from graphquilt.runs.patience import GIVE_UP_SECONDS
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.runs.records import Receipt, RunOptions, TaskId
from graphquilt.storage.catalog import value_of
from tests.cluster.test_coordinator import process_of
from tests.cluster.test_leader import queue
from tests.driver.bench import Bench, step
from tests.driver.fakes import COST, MemoryBlobs
from tests.local_cluster import eventually
from tests.runs.calm_run import DIGEST, run_until_saved

SPIN = """
import sys, distributed
from graphquilt.cluster import dask_setup
from graphquilt.home import Home, Port
def spin(dask_scheduler):
    dask_scheduler.loop.call_later(2, exec, "while True: pass")
home = Home(sys.argv[1])
address = home.require_cluster().node(sys.argv[2]).url(Port.SCHEDULER, "tls")
with distributed.Client(address, security=dask_setup.mutual_tls(home.credentials)) as client:
    client.run_on_scheduler(spin)
"""


@pytest.fixture
def ledger(tmp_path):
    with closing(Home(tmp_path / "plain home").catalog(start_over=True)) as catalog:
        yield Ledger(catalog)


class Coordinators:
    """The real election and the real heartbeat, by a clock that the test advances."""

    def __init__(self, ledger, names="abc"):
        self.ledger = ledger
        self.now = 0.0
        self.leaders = []
        self.terms = []
        self.unreachable = dict.fromkeys(names, 0)
        self.has_scheduler = True
        self.cut_off = set()
        """Those that cannot reach the stores."""
        self.loss = dict.fromkeys(names, 0.001)
        self.workers_up = 100
        self.workers = dict.fromkeys(names, 100)
        """How many workers can join each."""
        self._handicaps = {name: Handicaps(100, lambda: self.workers_up) for name in names}
        self._standbys = {
            name: Standby(ledger.catalog, name, lambda: self.now, handicaps=self._handicaps[name])
            for name in names
        }
        self.wait(2)

    def wait(self, seconds, work=lambda heartbeat: None):
        for _ in range(seconds // 2):
            self.now += 2
            for name in self._standbys:
                if name not in self.leaders[-1:]:
                    self._campaign(name)
                self._handicaps[name].count_workers()
                self._handicaps[name].own_loss.share = self.loss[name]
            work(self.heartbeat)
            leader = self.leaders[-1]
            self.heartbeat.is_cut_off = leader in self.cut_off
            self.announcer.announce(
                has_scheduler=self.has_scheduler,
                unreachable=self.unreachable[leader],
                workers=self.workers[leader],
                loss=None if self.heartbeat.has_long_task else self.loss[leader],
            )

    def _campaign(self, name):
        catalog = self.ledger.catalog
        relieves = partial(
            self._standbys[name].relieves, unreachable=self.unreachable[name], is_cut_off=name in self.cut_off
        )
        if term := election.campaign(catalog, name, "", seconds=600, is_dead=relieves):
            failovers = Failovers.read(catalog)
            self.leaders.append(name)
            self.terms.append(term)
            self.heartbeat = failovers.heartbeat_for(name, has_standby=True)
            self.announcer = Announcer(self.ledger, term, self.heartbeat, failovers)

    def close(self):
        for term in self.terms:
            term.lease.release()


@pytest.fixture
def coordinators(ledger):
    with closing(Coordinators(ledger)) as coordinators:
        yield coordinators


def test_a_leader_stays_while_its_heartbeat_beats_however_slowly_and_goes_once_it_stops(coordinators):
    for _ in range(5):
        coordinators.wait(2, Heartbeat.beat)
        coordinators.wait(int(RELIEVE_SECONDS) - 5)
    assert coordinators.leaders == ["a"]
    announcer = coordinators.announcer
    coordinators.wait(10)
    assert coordinators.leaders == ["a", "b"]
    announcer.announce(has_scheduler=True, unreachable=0)
    assert [term.alive for term in coordinators.terms] == [False, True]


def test_a_blocked_leader_is_relieved_within_30_seconds(coordinators):
    for _ in range(2):
        coordinators.wait(30)
        assert coordinators.leaders == ["a", "b"]


def test_in_an_outage_each_tries_once_and_then_ever_more_rarely_and_the_hour_is_shared(coordinators):
    coordinators.wait(int(failover.RELIEVE_AGAIN_SECONDS))
    assert coordinators.leaders == list("abc")
    coordinators.wait(1000)
    assert len(coordinators.leaders) == 5
    lost = Failovers.read(coordinators.ledger.catalog).seconds
    assert 3 * failover.RELIEVE_AGAIN_SECONDS < lost <= coordinators.now
    assert coordinators.heartbeat.has_lost(lost)

    coordinators.wait(2, Heartbeat.advance)
    assert not coordinators.heartbeat.has_lost(0)
    leaders = len(coordinators.leaders)
    coordinators.wait(int(RELIEVE_SECONDS) + 5)
    assert len(coordinators.leaders) == leaders + 1


@pytest.mark.parametrize(("held_up_for", "named"), [(0, b"a"), (100, b"")])
def test_a_relieved_leader_is_named_only_if_its_successor_does_better(
    ledger, held_up_for, named, monkeypatch
):
    clock = Mock(monotonic=lambda: 0)
    monkeypatch.setattr(failover, "time", clock)
    with closing(Coordinators(ledger, "ab")) as coordinators:
        coordinators.wait(60)
        clock.monotonic = lambda: held_up_for
        coordinators.wait(2, Heartbeat.advance)
    assert value_of(ledger.catalog, RELIEVED) == named


def test_a_leader_that_knows_that_it_is_stuck_goes_sooner_but_no_more_often(ledger, monkeypatch):
    def stick(heartbeat):
        heartbeat.is_stuck = True

    monkeypatch.setattr(failover, "time", Mock(monotonic=lambda: 0))
    with closing(Coordinators(ledger, "ab")) as coordinators:
        failover.time.monotonic = lambda: coordinators.now
        coordinators.wait(60, Heartbeat.beat)
        coordinators.wait(int(failover.STUCK_SECONDS) + 4, stick)
        assert coordinators.leaders == ["a", "b"]
        coordinators.wait(int(failover.RELIEVE_AGAIN_SECONDS) - 20, stick)
        assert coordinators.leaders == ["a", "b"]
        coordinators.wait(30, stick)
        assert coordinators.leaders == ["a", "b", "a"]


def test_a_beat_that_reaches_the_catalog_late_gives_the_leader_no_more_time(coordinators, monkeypatch):
    monkeypatch.setattr("graphquilt.driver.heartbeat.time", Mock(monotonic=lambda: coordinators.now))
    coordinators.wait(4, Heartbeat.beat)
    coordinators.wait(2)
    coordinators.heartbeat.beat()
    with monkeypatch.context() as patch:
        patch.setattr(coordinators.announcer, "announce", Mock())  # No commit passes.
        coordinators.wait(int(RELIEVE_SECONDS) - 5)
    coordinators.wait(10)
    assert coordinators.leaders == ["a", "b"]


@pytest.mark.parametrize(("recovers", "leaders"), [(True, "a"), (False, "ab")])
def test_a_leader_gets_a_moment_to_recover_when_the_catalog_takes_commits_again(
    ledger, monkeypatch, recovers, leaders
):
    with closing(Coordinators(ledger, "ab")) as coordinators:
        coordinators.wait(4, Heartbeat.beat)
        with monkeypatch.context() as patch:
            patch.setattr(ledger.catalog, "commit", Mock(side_effect=OutcomeUnknownError("no answer")))
            coordinators.wait(int(RELIEVE_SECONDS) - 3)
        coordinators.wait(8)  # Its last commit has yet to time out.
        coordinators.wait(10, Heartbeat.beat if recovers else Heartbeat.turn)
        assert coordinators.leaders == list(leaders)


def test_a_call_for_failover_that_arrives_after_the_leader_has_recovered_relieves_nobody(
    ledger, coordinators, monkeypatch
):
    coordinators.wait(2, Heartbeat.beat)
    with monkeypatch.context() as patch:
        patch.setattr(ledger.catalog, "commit", late := Mock(side_effect=OutcomeUnknownError("no answer")))
        patch.setattr(failover, "time", Mock(monotonic=lambda: time.monotonic() + RELIEVE_SECONDS))
        coordinators.heartbeat.is_stuck = True
        with pytest.raises(OutcomeUnknownError):
            coordinators.announcer.announce(has_scheduler=True, unreachable=0)
    coordinators.wait(2, Heartbeat.advance)
    ledger.catalog.commit(**late.call_args.kwargs)
    coordinators.wait(4, Heartbeat.advance)
    assert coordinators.leaders == ["a"]


def test_a_standby_that_loses_large_packets_leaves_the_failover_to_another(ledger, coordinators):
    def commit(**changes):
        if len(str(changes)) > 1400:
            raise OutcomeUnknownError("no answer")
        return ledger.catalog.commit(**changes)

    coordinators._standbys["b"]._catalog = Mock(get=ledger.catalog.get, commit=commit)
    coordinators.wait(60)
    assert coordinators.leaders == ["a", "c"]


def test_a_standby_that_was_itself_paused_relieves_nobody(coordinators):
    coordinators.now += 3600
    coordinators.wait(4)
    assert coordinators.leaders == ["a"]


def test_a_leader_whose_scheduler_admits_nobody_is_relieved(coordinators):
    coordinators.has_scheduler = False
    coordinators.wait(60, Heartbeat.advance)
    assert coordinators.leaders == ["a", "b"]


def test_an_idle_leader_gives_way_only_to_a_standby_that_reaches_more_stores(coordinators):
    coordinators.unreachable = {"a": 2, "b": 2, "c": 1}
    coordinators.wait(200, Heartbeat.advance)
    assert coordinators.leaders == ["a", "c"]


def test_an_error_that_two_drivers_meet_is_the_runs(coordinators):
    assert coordinators.heartbeat.failover_seconds
    coordinators.heartbeat.error = "oh dear"
    coordinators.wait(4)
    assert coordinators.leaders == ["a", "b"]
    assert not coordinators.heartbeat.failover_seconds
    coordinators.heartbeat.advance()
    assert coordinators.heartbeat.failover_seconds


def test_a_run_gives_up_once_its_leaders_have_together_been_held_up_for_an_hour(
    ledger, coordinators, monkeypatch
):
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    heartbeat = Heartbeat(lost_seconds=GIVE_UP_SECONDS)
    fleet = Fleet(
        Mock(machines=dict), ledger, MemoryBlobs(), Mock(), coordinators.terms[0], Health(), heartbeat
    )
    assert driver.Driver(queue(ledger, 1), fleet).drive() == "failed"
    assert ledger.run("r1").reason.startswith("gave up after 60 minutes waiting for a worker")


def test_a_client_keeps_the_deadline_if_the_leader_does_not(ledger, coordinators, monkeypatch):
    monkeypatch.setattr(submission, "OVERDUE_SECONDS", 0)
    queue(ledger, 1)
    ledger.change(ledger.find("r1"), expect={}, terms=RunOptions(deadline=0.01))
    with pytest.raises(GraphquiltError, match="deadline of run r1 has passed"):
        submission.Submitter(ledger, Mock(), Config(), print).wait("r1")


def test_a_background_job_without_a_name_outlasts_its_errors():
    job = Mock(side_effect=UnavailableError("no store"))
    with closing(loop.Jobs()) as jobs:
        jobs.repeat(partial(job), 0.01)
        eventually(lambda: job.call_count > 2, 30)


def test_a_run_is_not_held_up_by_tasks_that_are_slow_or_fail():
    bench = Bench(step("x", 1))
    bench.wait(600)
    assert not bench.schedule.is_held_up
    for _ in range(200):
        for start in bench.running():
            bench.fail(start, "unavailable")
        bench.wait(0.5)
        assert not bench.schedule.is_held_up


@pytest.mark.parametrize(("problem", "is_held_up"), [(STARTING, False), (UNREACHED, True)])
def test_a_run_is_not_held_up_by_workers_that_are_slow_to_load(problem, is_held_up):
    bench = Bench(step("x", 1), workers=[])
    assert bench.schedule.is_held_up
    bench.engine.listed["a"] = Machine(1, problem=problem)
    bench.wait(1)
    assert bench.schedule.is_held_up == is_held_up


def test_a_run_is_held_up_if_its_calls_reach_nobody_or_its_driver_waits_while_no_task_runs():
    bench = Bench(step("x", 1), workers=[])
    bench.engine.paused.add("a")
    bench.engine.join("a", 1)
    bench.wait(1)
    assert bench.schedule.is_held_up
    bench.engine.paused.clear()
    bench.engine.fill_slots()
    bench.settle()
    bench.loop.waiting_for = "waiting for a store"
    bench.wait(1)
    assert not (bench.schedule.is_held_up or bench.schedule._fleet.heartbeat.is_stuck)
    bench.fail(bench.latest("x"), "unavailable")
    assert bench.schedule.is_held_up
    assert bench.schedule._fleet.heartbeat.is_stuck


def test_a_run_is_not_held_up_while_an_export_fills_the_workers():
    """A new leader would only begin the export again."""
    bench = Bench(step("x", 1), workers=[])
    fleet = bench.schedule._fleet
    bench.engine.join("a", 1)
    sent = []
    engine = Mock(machines=bench.engine.machines)
    engine.submit = lambda calls, listener: sent.extend((call, listener) for call in calls)
    fleet.engine = engine
    with ThreadPoolExecutor(1) as pool:
        exporting = pool.submit(chores._perform, fleet, "export", [ExportRequest(export="")])
        eventually(lambda: sent)
        [(call, listener)] = sent
        try:
            listener(Report(call.id, "started", "a"))
            bench.wait(60)
            eventually(lambda: not bench.schedule.is_held_up, 20)
        finally:
            success = TaskSuccess(result=Result(), cost=COST)
            listener(Report(call.id, "answered", "a", success.model_dump_json()))
        exporting.result()
    assert bench.schedule.is_held_up


def test_a_run_is_not_held_up_by_a_lack_of_copies_that_the_workers_see_too():
    """A new leader would only begin again the wait for a blob that is lost."""
    bench = Bench(step("x", 1, keeps=("out",)))
    bench.blobs.copies_found = 1
    bench.finish(bench.latest("x"))
    bench.wait(30)
    assert "lack a copy" in bench.schedule.waiting_for
    assert not bench.schedule.is_held_up


@pytest.fixture
def ail(cli, idle_cluster, gate, tmp_path, monkeypatch):
    """Starts the cluster, and returns a function that gives a coordinator an ailment."""
    (ailments := tmp_path / "ailments").mkdir()
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.cluster.ailing")
    monkeypatch.setenv("AILMENTS", str(ailments))
    monkeypatch.setenv("RELIEVE_SECONDS", "25")
    monkeypatch.setenv("SILENT_SECONDS", "20")
    gate.touch()
    idle_cluster.up()
    return lambda name, ailment: (ailments / name).write_text(ailment)


@pytest.mark.parametrize(
    "ailment", ["blocked", "short of memory", "cut off from the stores", "cut off from the workers"]
)
def test_a_standby_finishes_the_run_of_a_leader_that_is(ailment, ail, cli, idle_cluster):
    eventually(idle_cluster.leader)
    sick = idle_cluster.leader()
    ail(sick, ailment)
    client = cli.start_run("a")
    eventually(lambda: client.poll() is not None, 500)
    cli.finish(client)
    assert cli.status()["digest"] == DIGEST
    assert idle_cluster.leader() != sick


def test_cluster_status_names_a_relieved_leader(cli, cluster):
    with closing(cli.home.catalog()) as catalog:
        catalog.commit(expect={}, put={RELIEVED: b"m7"})
    eventually(lambda: any(each.startswith("m7 made no") for each in cluster_status(cli.home).warnings))


def test_a_leader_whose_tasks_take_long_is_not_relieved(ail, cli, gate):
    gate.unlink()
    client = run_until_saved(cli)
    with closing(cli.home.catalog()) as catalog:
        for _ in range(35):
            time.sleep(1)
            assert not Failovers.read(catalog).names
    gate.touch()
    cli.finish(client)


def test_a_scheduler_that_spins_is_replaced_though_there_is_no_standby(ail, cli, idle_cluster):
    idle_cluster.kill("coordinator-1")
    cli.run("a")
    time.sleep(2)  # Until it has been probed, it may only be slow to load.
    scheduler = process_of(idle_cluster, "coordinator-0", dask_setup.__name__)
    subprocess.run([sys.executable, "-c", SPIN, cli.home.location, "coordinator-0"], check=False)
    eventually(lambda: not scheduler.is_running())
    cli.run("b", "--fresh")


def test_a_coordinator_ends_with_the_thread_that_keeps_its_scheduler(ail, cli, idle_cluster):
    idle_cluster.kill("coordinator-1")
    process = process_of(idle_cluster, "coordinator-0", "coordinator")
    ail("coordinator-0", "short of descriptors")
    process_of(idle_cluster, "coordinator-0", dask_setup.__name__).kill()
    eventually(lambda: not process.is_running())
    ail("coordinator-0", "")
    cli.run("a")


def test_a_leader_that_reaches_one_worker_of_a_hundred_is_relieved(coordinators):
    bench = Bench(step("x", 1000), workers=[("a", 1)], health=Health(100))
    coordinators.workers["a"] = count_reached(bench.engine.machines())

    def work(heartbeat):
        for start in bench.running():
            bench.finish(start)
        bench.wait(2)
        if not bench.schedule.is_held_up:
            heartbeat.beat()

    coordinators.wait(int(failover.RELIEVE_AGAIN_SECONDS), work)
    assert coordinators.leaders == ["a", "b"]


def test_a_leader_stays_if_the_other_workers_are_down_or_are_still_joining(coordinators):
    coordinators.workers["a"] = coordinators.workers_up = 1
    coordinators.wait(600, Heartbeat.advance)
    coordinators.workers_up = 100
    for _ in range(20):
        coordinators.workers["a"] += 1
        coordinators.wait(int(RELIEVE_SECONDS) - 10, Heartbeat.advance)
    assert coordinators.leaders == ["a"]


def test_if_most_workers_can_join_nobody_the_coordinators_try_ever_more_rarely(ledger):
    with closing(Coordinators(ledger, "ab")) as coordinators:
        coordinators.workers = dict.fromkeys("ab", 1)
        coordinators.wait(int(failover.RELIEVE_AGAIN_SECONDS), Heartbeat.advance)
        assert coordinators.leaders == list("aba")
        coordinators.wait(900, Heartbeat.advance)
        assert coordinators.leaders == list("ababa")
        coordinators.workers = {"a": 100, "b": 100}
        coordinators.wait(4, Heartbeat.advance)
        coordinators.workers["a"] = 1
        coordinators.wait(int(RELIEVE_SECONDS) + 10, Heartbeat.advance)
        assert coordinators.leaders == list("ababab")


@pytest.mark.parametrize("idle_cluster", [3], indirect=True)
def test_a_standby_takes_over_from_a_leader_that_reaches_one_worker_of_three(ail, idle_cluster):
    eventually(idle_cluster.leader)
    sick = idle_cluster.leader()
    ail(sick, "cut off from most workers")
    eventually(lambda: idle_cluster.leader() not in (sick, None), 500)


@pytest.mark.parametrize("work", [Heartbeat.turn, Heartbeat.advance])
@pytest.mark.parametrize(("cut_off", "leaders"), [("a", "ab"), ("ab", "ac"), ("abc", "a")])
def test_a_leader_without_stores_goes_soon_if_a_standby_has_them(coordinators, cut_off, leaders, work):
    coordinators.cut_off = set(cut_off)
    coordinators.wait(4, Heartbeat.beat)
    assert coordinators.leaders == ["a"]
    coordinators.wait(int(failover.CUT_OFF_SECONDS), work)
    assert coordinators.leaders == list(leaders)
    coordinators.wait(100, Heartbeat.beat)
    assert coordinators.leaders == list(leaders), "nobody could do better than this one"


@pytest.mark.parametrize(("lag", "leaders"), [(15, "a"), (40, "ab")])
def test_a_leader_stays_if_a_standby_is_merely_the_first_to_see_the_stores_start(coordinators, lag, leaders):
    coordinators.cut_off = set("abc")
    coordinators.wait(10, Heartbeat.advance)
    coordinators.cut_off = {"a"}
    coordinators.wait(lag, Heartbeat.advance)
    coordinators.cut_off = set()
    coordinators.wait(40, Heartbeat.advance)
    assert coordinators.leaders == list(leaders)


@pytest.mark.parametrize(
    ("stores", "missed", "is_cut_off"),
    [(1, 0, False), (2, 1, True), (3, 1, False), (4, 2, False), (9, 5, True)],
)
def test_a_coordinator_is_cut_off_without_most_stores_or_two_for_a_blob(stores, missed, is_cut_off):
    names = list(map(str, range(stores)))
    state = coordinator.RoleState()
    blobs = Mock(nodes=names, copies=min(stores, 2), unreachable=lambda _: names[:missed])
    coordinator._ping_stores(blobs, state)
    assert state.is_cut_off == is_cut_off


def test_a_leader_whose_scheduler_has_fallen_silent_asks_for_failover(ledger, monkeypatch):
    monkeypatch.setattr(failover, "time", Mock(monotonic=lambda: 0))
    with closing(Coordinators(ledger, "ab")) as coordinators:
        failover.time.monotonic = lambda: coordinators.now
        coordinators.wait(60, Heartbeat.beat)
        coordinators.has_scheduler = False
        coordinators.wait(int(failover.STUCK_SECONDS) + 4, Heartbeat.beat)
        assert coordinators.leaders == ["a", "b"]


def in_a_slow_job(job):
    """No task is running, and the driver has begun this job, which takes an hour."""
    if job == "counting copies":
        bench = Bench(step("x", 1, keeps=("out",)))
    else:
        bench = Bench(step("x", 9), step("y", 1, reads_all=(Output("x", "out"),)), workers=[("a", 9)])
    bench.loop._delay = lambda: 3600
    for start in bench.running():
        bench.finish(start)
    bench.wait(2 * RELIEVE_SECONDS)
    assert not (bench.running() or bench.end)
    return bench


@pytest.mark.parametrize("job", ["counting copies", "writing a step index"])
def test_a_run_is_not_held_up_by_a_slow_job_of_the_drivers_until_that_seems_blocked(job):
    bench = in_a_slow_job(job)
    assert not bench.schedule.is_held_up
    bench.wait(schedule.LONGEST_JOB_SECONDS)
    assert bench.schedule.is_held_up


def test_a_slow_job_holds_a_run_up_if_its_machine_is_cut_off_from_the_stores():
    bench = in_a_slow_job("writing a step index")
    bench.schedule._fleet.heartbeat.is_cut_off = True
    assert bench.schedule.is_held_up


def test_so_does_a_lack_of_copies_which_only_another_leader_could_repair():
    bench = Bench(step("x", 1, keeps=("out",)))
    bench.blobs.copies_found = 1
    bench.schedule._fleet.heartbeat.is_cut_off = True
    bench.finish(bench.latest("x"))
    bench.wait(30)
    assert bench.schedule.is_held_up


def test_the_heartbeat_beats_between_the_jobs_with_which_a_driver_takes_over_and_within_a_retraction(
    ledger, coordinators
):
    run = queue(ledger, 1)
    fleet = Fleet(Mock(), ledger, Mock(), Mock(), coordinators.terms[0], Health(), Mock())
    driving = driver.Driver(run, fleet)
    tasks = [TaskId(step, 0) for step in "vwxyz"]
    for task in tasks:
        driving._recorder().write([Receipt(task=task, result=Result(), worker="a", cost=COST)], [], None)
    driving._patiently(partial(driving._recorder().retract, tasks[0], tasks[1:]))
    assert fleet.heartbeat.beat.call_count > len(tasks)


@pytest.mark.parametrize(
    ("loss", "leaders"), [((0.1, 0.02, 0.02), "ab"), ((0.04, 0, 0), "a"), ((0.2, 0.15, 0.15), "a")]
)
def test_a_leader_that_loses_many_packets_gives_way_to_a_standby_that_does_not(coordinators, loss, leaders):
    coordinators.loss = dict(zip("abc", loss, strict=True))
    coordinators.wait(12, Heartbeat.advance)
    assert coordinators.leaders == list(leaders)


def test_it_stays_while_a_long_task_runs(coordinators):
    bench = Bench(step("x", 1))
    bench.wait(schedule.MUCH_WORK_SECONDS + 1)
    coordinators.heartbeat.has_long_task = bench.schedule._fleet.heartbeat.has_long_task
    coordinators.loss["a"] = 0.2
    coordinators.wait(100, Heartbeat.advance)
    assert coordinators.leaders == ["a"]


def test_if_whoever_leads_comes_to_lose_packets_the_coordinators_try_ever_more_rarely(ledger):
    with closing(Coordinators(ledger, "ab")) as coordinators:
        for _ in range(50):
            coordinators.loss = {"a": 0, "b": 0}
            coordinators.wait(4, Heartbeat.advance)
            coordinators.loss[coordinators.leaders[-1]] = 0.2
            coordinators.wait(16, Heartbeat.advance)
        assert coordinators.leaders == list("aba")


def test_loss_is_the_share_of_segments_that_were_lately_sent_again(tmp_path, monkeypatch):
    monkeypatch.setattr(handicaps, "_TCP_COUNTERS", counters := tmp_path / "snmp")
    meter = handicaps.LossMeter()
    meter.measure()
    shares = [meter.share]
    for sent, resent in ((9000, 4000), (9010, 4003), (11000, 4200)):
        counters.write_text(f"Ip: Forwarding\nIp: 1\nTcp: OutSegs RetransSegs\nTcp: {sent} {resent}\n")
        meter.measure()
        shares.append(meter.share)
    assert shares == [0, 0, 0.02, 0.1]


@pytest.mark.parametrize(("others", "workers"), [(0.02, "bc"), (0.1, "abc")])
def test_a_worker_that_loses_far_more_packets_than_most_is_rested_until_that_has_passed(others, workers):
    shares = {"a": 0.15, "b": others, "c": others}
    health = Health(3)
    coordinator._rest_lossy_machines(MagicMock(), Mock(metric={LOSS_METRIC: shares}.get), health)
    bench = Bench(step("x", 9), workers=[(name, 3) for name in "abc"], health=health)
    assert {start.worker for start in bench.starts} == set(workers)
    assert set(bench.starts[-1].request.avoid) == set(health.failing()) == set("abc") - set(workers)
    health.note_lossy([], time.monotonic() + FIRST_REST_SECONDS)
    assert not health.failing()


def test_a_store_that_loses_packets_is_used_last_though_it_is_no_worker(monkeypatch):
    home = Mock()
    home.require_cluster().having.return_value = [Mock(roles=["store"])]
    monkeypatch.setattr(coordinator.reports, "ask", lambda _, nodes: {"s": Mock(loss=0.2)} if nodes else {})
    health = Health(2)
    coordinator._rest_lossy_machines(home, Mock(metric=lambda _: {"a": 0, "b": 0}), health)
    assert Bench(step("x", 1), health=health).starts[0].request.avoid == ("s",)


@pytest.mark.parametrize(("silent", "avoided"), [(200, 200), (400, 0)])
def test_tasks_use_last_a_whole_zone_that_went_before_the_leader_came(silent, avoided):
    """Unless most stores are silent, and so the fault is probably the leader's."""
    names = [f"s{number}" for number in range(600)]
    state, health = coordinator.RoleState(), Health(2)
    coordinator._ping_stores(Mock(nodes=names, copies=2, unreachable=lambda _: names[:silent]), state)
    coordinator._shun_silent_stores(state, health)
    assert Bench(step("x", 1), health=health).starts[0].request.avoid == tuple(names[:avoided])
