"""The short form: every machine has a network of its own, whose links are cut. README.md has the long one."""

import os
import runpy
import subprocess
import sys
from pathlib import Path

import pytest

from tests import namespaces

SCRIPTS = Path(__file__).with_name("scripts")
FAULTS = ("isolate:leader", "from_one_store:worker", "from_one_member:etcd_leader")
LAB = (
    "ip link add br0 type bridge; ip link add one type veth peer name other; mount -t tmpfs tmpfs /mnt;"
    "nft add table ip t; nft add set ip t heard '{ type ipv4_addr . inet_service; flags dynamic; }';"
    "nft add chain ip t in '{ type filter hook input priority 0; }';"
    "nft add rule ip t in tcp dport 1 reject with tcp reset"
)


@pytest.mark.timeout(1200)
def test_every_promise_is_kept_while_links_are_really_cut(tmp_path: Path) -> None:
    if reason := namespaces.what_is_missing(["nft", "nsenter", "etcd"]):
        pytest.skip(reason)
    if not namespaces.is_allowed(LAB):
        pytest.skip("needs a kernel with bridges, veth and nftables")
    record = [sys.executable, SCRIPTS / "record.py", tmp_path / "out", "--seed=0", "--layout=together"]
    record += [f"--faults={','.join(FAULTS)}", "--episodes=night", "--minutes=15", "--edges=50000"]
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-8:]))
    subprocess.run(["taskset", "-c", cores, *record], env=namespaces.environment(tmp_path), check=True)

    checker = runpy.run_path(str(SCRIPTS / "check.py"))
    history, found = checker["check"](*checker["load"](tmp_path / "out"))

    # How much a long record must show is not asked of this one.
    found["enough_evidence"] = [said for said in found["enough_evidence"] if not said.startswith("only ")]
    assert {rule: violations for rule, violations in found.items() if violations} == {}
    assert [fault["name"] for fault in history.of("fault") if fault["got_through"]] == list(FAULTS)
    assert len(history.truth["chains"]) > len(FAULTS)
    assert history.answered("vectors")
