"""Which leaders a caller may replace without waiting for their leases."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from graphquilt import children
from graphquilt.driver.election import Leader


def test_a_leader_on_another_machine_with_our_host_name_is_not_taken_for_dead(monkeypatch):
    with subprocess.Popen(["true"]) as process:
        leader = Leader(f"{process.pid}@{children.pid_namespace()}", "", 1)
    assert children.has_ended(leader.name)
    monkeypatch.setattr(Path, "read_text", lambda _: "another boot")
    assert not children.has_ended(leader.name)


JUDGE = """
import os, subprocess
from graphquilt import children
from graphquilt.driver import turns
from graphquilt.driver.election import Leader

other = subprocess.Popen(["sleep", "600"])
stat = open(f"/proc/{other.pid}/stat").read().split()
command = turns._Command(namespace=turns.pid_namespace(), pid=other.pid, started=stat[21], began=0)
leader = Leader(f"{other.pid}@{command.namespace}", "", 1)
os.setgroups([]), os.setegid(65534), os.seteuid(65534)
print(children.has_ended(leader.name), command.lives())
os.seteuid(0)
other.kill(), other.wait()
os.seteuid(65534)
print(children.has_ended(leader.name), command.lives())
"""


@pytest.mark.parametrize("hidepid", [1, 2])
def test_another_users_command_that_the_machine_hides_is_not_taken_for_dead(hidepid):
    mount = f'mount -t proc -o hidepid={hidepid} proc /proc && exec "$@"'
    hiding = ["unshare", "--pid", "--mount", "--fork", "sh", "-c", mount, "sh"]
    if not shutil.which("unshare") or subprocess.run([*hiding, "true"], capture_output=True).returncode:
        pytest.skip("only root can mount a /proc of its own")
    said = subprocess.run([*hiding, sys.executable, "-c", JUDGE], capture_output=True, text=True)
    assert said.stdout.splitlines() == ["False None", "True False"], said.stderr


def test_a_process_has_ended_although_another_has_its_id():
    words = sys.executable, "-c", "from graphquilt import children; print(children.own_name())"
    _, _, rest = subprocess.check_output(words, text=True).strip().partition("@")
    assert children.has_ended(f"{os.getpid()}@{rest}")
    assert not children.has_ended(children.own_name())
