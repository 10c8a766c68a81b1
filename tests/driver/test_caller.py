"""Which leaders a caller may replace without waiting for their leases."""

import subprocess
from pathlib import Path

from graphquilt.driver import caller
from graphquilt.driver.election import Leader


def test_a_leader_on_another_machine_with_our_host_name_is_not_taken_for_dead(monkeypatch):
    with subprocess.Popen(["true"]) as process:
        leader = Leader(f"{process.pid}@{caller.pid_namespace()}", "", 1)
    assert caller._has_exited(leader)
    monkeypatch.setattr(Path, "read_text", lambda _: "another boot")
    assert not caller._has_exited(leader)
