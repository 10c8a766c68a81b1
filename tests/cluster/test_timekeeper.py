"""A deadline passes while there is no leader, and not because a coordinator's clock is wrong."""

import time

import pytest

from graphquilt.cluster.timekeeper import Moment, Timekeeper
from graphquilt.driver.recorder import Deadlines
from tests.runs.conftest import nights  # noqa: F401


class Coordinator:
    def __init__(self, home, file):
        self.home, self.file = home, file
        self.now = Moment("first boot", 1000, time.time())
        self.restart()

    def restart(self):
        self.keeper = Timekeeper(self.home.ledger, self.file, lambda: self.now)

    def wait(self, seconds):
        self.now = self.now.less(-seconds)

    def step_the_wall_clock(self, seconds):
        self.now = self.now._replace(wall=self.now.wall + seconds)

    def lead(self):
        self.home.elect()
        self.keeper.catch_up(self.home.fence)
        return self.home.ledger.run("night").state


@pytest.fixture
def coordinator(nights, tmp_path):  # noqa: F811
    return Coordinator(nights, tmp_path / "deadlines")


@pytest.mark.parametrize("error", [0, -86400, 86400])
@pytest.mark.parametrize(("outage", "state"), [(3000, "running"), (7000, "failed")])
def test_a_power_cut_counts_whatever_the_clock_reads(coordinator, error, outage, state):
    coordinator.step_the_wall_clock(error)
    coordinator.keeper.take_note()
    run = coordinator.home.submit("night", deadline=6000)
    coordinator.keeper.take_note()
    coordinator.now = Moment("second boot", 5, coordinator.now.wall + outage)
    coordinator.restart()
    coordinator.keeper.take_note()
    assert coordinator.lead() == state
    assert state == "failed" or coordinator.home.ledger.seconds_used(run) >= outage


def test_a_new_machine_goes_by_the_clients_clock(coordinator):
    coordinator.home.submit("night", deadline=6000)
    coordinator.wait(7000)
    assert coordinator.lead() == "failed"


def test_a_standby_that_has_seen_a_leader_count_trusts_no_wall_clock(coordinator):
    home = coordinator.home
    home.submit("night", deadline=6000)
    for _ in range(2):
        coordinator.step_the_wall_clock(86400)
        Deadlines(home.ledger, home.fence, iter([0, 1]).__next__).keep_time()
        coordinator.keeper.take_note()
    coordinator.step_the_wall_clock(86400)
    coordinator.restart()
    assert coordinator.lead() == "running"


@pytest.mark.parametrize("has_failed", [True, False])
def test_whoever_repeats_the_run_is_not_charged_for_the_outage(coordinator, monkeypatch, has_failed):
    coordinator.home.submit("night", deadline=6000)
    coordinator.keeper.take_note()
    coordinator.wait(7000)
    assert not has_failed or coordinator.lead() == "failed"
    monkeypatch.setattr(time, "time", lambda: coordinator.now.wall)
    coordinator.home.submit("night")
    coordinator.restart()
    assert coordinator.lead() == "running"


@pytest.mark.parametrize(("later", "used"), [(5950, 5900), (7000, 0)])
def test_a_repeat_after_the_deadline_has_the_whole_time_though_no_leader_saw_it_pass(
    coordinator, monkeypatch, later, used
):
    home = coordinator.home
    run = home.submit("night", deadline=6000)
    Deadlines(home.ledger, home.fence, iter([0, 5900]).__next__).keep_time()
    monkeypatch.setattr(time, "time", lambda: coordinator.now.wall + later)
    home.submit("night")
    assert home.ledger.seconds_used(run) == pytest.approx(used, abs=99)
