"""A worker that the scheduler has dropped, or will not let in, must come back by itself."""

import signal
import subprocess
import sys
from contextlib import contextmanager

import psutil

from graphquilt.cluster import local
from graphquilt.cluster.failover import Sentry
from graphquilt.driver import election
from graphquilt.home import Port
from tests.local_cluster import eventually

PRELUDE = """
import asyncio, sys
from graphquilt.cluster import dask_setup
from graphquilt.home import Home, Port
dask_setup.configure()
import distributed
home = Home(sys.argv[1])
node = home.cluster.node("worker-0")
scheduler = sys.argv[2]
security = dask_setup.mutual_tls(home.credentials)
"""
DROP = """
with distributed.Client(scheduler, security=security) as client:
    address = node.url(Port.WORKER, "tls")
    assert client.sync(client.scheduler.unregister, address=address, stimulus_id="expired") == "OK"
"""
LINGER = """
async def linger():
    options = dask_setup.server_options(home, node)
    await distributed.Worker(scheduler, contact_address=node.url(Port.WORKER, "tls"), **options)
    print(flush=True)
    await asyncio.Event().wait()
asyncio.run(linger())
"""
JOIN_BRIEFLY = """
from graphquilt.cluster import reports, worker
worker.JOIN_SECONDS = 5
worker.serve(home, node, reports.RoleState())
"""


@contextmanager
def running(script, cluster):
    scheduler = cluster.description.node(cluster.leader()).url(Port.SCHEDULER, "tls")
    command = [sys.executable, "-c", PRELUDE + script, cluster.home.location, scheduler]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def test_a_dropped_worker_returns_even_if_it_is_slow_to_close(cli, cluster):
    """Its fork server is stopped, so the worker is still closing when it notices that it has been dropped."""
    children = psutil.Process(cluster.pgid("worker-0")).children()
    [worker] = [child for child in children if "worker" in child.cmdline()]
    [fork_server] = worker.children()
    fork_server.send_signal(signal.SIGSTOP)
    with running(DROP, cluster) as drop:
        assert drop.wait() == 0
    eventually(lambda: not worker.is_running())
    cluster.wait_until_ready("worker-0")


def test_a_worker_does_not_wait_for_ever_on_a_scheduler_that_still_lists_its_address(cli, cluster):
    """After a power cut the scheduler has not seen the old connection end, and never answers the new one."""
    cluster.kill("worker-0")
    with running(LINGER, cluster) as earlier:
        assert earlier.stdout.readline()
        with running(JOIN_BRIEFLY, cluster) as later:
            eventually(lambda: "already exists" in local.log_file(cluster.home, cluster.leader()).read_text())
            eventually(lambda: later.poll() == 0)


def test_a_worker_keeps_its_loaded_pipeline_for_the_next_leader(cli, cluster):
    def fork_server():
        family = psutil.Process(cluster.pgid("worker-0")).children()
        return [each for child in family if "worker" in child.cmdline() for each in child.children()]

    cluster.wait_until_ready("worker-0")
    before, first = fork_server(), cluster.leader()
    cluster.pause(first)
    eventually(lambda: "leaving the leader" in local.log_file(cluster.home, "worker-0").read_text())
    cluster.wait_until_ready("worker-0")
    assert fork_server() == before != []


def test_a_leader_is_taken_for_dead_only_if_it_has_answered_before_and_others_answer_now(cli, cluster):
    def is_dead(sentry):
        sentry.has_seen_die(leader)
        sentry.look()
        return sentry.has_seen_die(leader)

    leader, watching = election.Leader("worker-0", "", fence=1), Sentry(cluster.home)
    eventually(lambda: is_dead(watching) or watching._answered)
    cluster.pause("worker-0")
    eventually(lambda: is_dead(watching))
    assert not is_dead(Sentry(cluster.home))
    cluster.kill(*cluster.names("catalog"), *cluster.names("store"))
    assert not is_dead(watching)
