"""What `cluster status` warns of, and the renewal of credentials."""

import os
import re
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path

import httpx
import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.cluster import reports
from graphquilt.cluster.health import cluster_status, concerns
from graphquilt.cluster.reports import NodeReport
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Port, authority
from graphquilt.home.clients import Clients
from graphquilt.home.setup import create_reader
from graphquilt.runs.ledger import SHORT, Ledger
from graphquilt.storage.catalog import Catalog
from tests.local_cluster import LocalCluster


def report(name: str, **fields: object) -> NodeReport:
    return NodeReport(name=name, pgid=1, data_dir="", waiting={}, catalog_disk=None, **fields)


def test_a_wrong_address_and_a_store_of_another_catalog_are_named(idle_cluster: LocalCluster) -> None:
    answers = {"store-0": report("store-0", store_catalog="ours"), "store-1": report("store-1")}
    assert list(concerns(idle_cluster.home, answers, "ours")) == []

    answers |= {"store-1": answers["store-0"], "store-2": report("store-2", store_catalog="theirs")}
    address, catalog = concerns(idle_cluster.home, answers, "ours")
    assert address.startswith("store-1's address leads to store-0")
    assert catalog.startswith("another catalog owns store-2,")


def test_members_that_are_ready_and_cannot_reach_each_other_are_named(idle_cluster: LocalCluster) -> None:
    def warnings(a_misses_b: float, b_misses_a: float) -> list[str]:
        answers = {
            "a": report("a", unreachable={"catalog": {"b": a_misses_b, "down": 600}}),
            "b": report("b", unreachable={"catalog": {"a": b_misses_a, "down": 600}}),
        }
        return list(concerns(idle_cluster.home, answers, None))

    assert warnings(60, 60) == ["a and b cannot reach each other: one more fault may stop the catalog"]
    assert warnings(60, 1) == []


def test_a_dead_link_is_named_though_it_leaves_a_member_without_a_quorum(idle_cluster: LocalCluster) -> None:
    answers = {
        "a": report("a", unreachable={"catalog": {"b": 60}}),
        "b": report("b", unreachable={"catalog": {"a": 60}}).model_copy(
            update={"waiting": {"catalog": "a quorum"}}
        ),
    }
    (warning,) = concerns(idle_cluster.home, answers, None)
    assert warning.startswith("a and b cannot reach each other")


@pytest.mark.parametrize("state", ["down", "waiting"])
def test_a_member_that_etcd_lists_and_that_cannot_vote_is_named(idle_cluster: LocalCluster, state) -> None:
    *_, last = members = idle_cluster.names("catalog")
    answers = {name: report(name, catalog_voters=members) for name in members}
    assert list(concerns(idle_cluster.home, answers, None)) == []

    del answers[last]
    if state == "waiting":
        answers[last] = report(last).model_copy(update={"waiting": {"catalog": "its volume"}})
    (warning,) = concerns(idle_cluster.home, answers, None)
    assert warning.startswith(f"the catalog has no vote from {last}:")


@pytest.mark.parametrize("catalog", ["slow", "silent"])
def test_no_warning_of_the_catalogs_is_left_out_in_silence(
    idle_cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, catalog: str
) -> None:
    answers = {name: report(name) for name in idle_cluster.names("catalog")}

    def connect(*_: object) -> Catalog:
        time.sleep(3 * (catalog == "slow"))
        return Home(tmp_path / "folder").catalog()

    def refuse(*_: object) -> None:
        raise UnavailableError("no quorum")

    with closing(Home(tmp_path / "folder").catalog()) as stand_in:
        stand_in.commit(expect={}, put={SHORT: b"7"})
    monkeypatch.setattr(reports, "ask_addresses", lambda *_: answers)
    monkeypatch.setattr(Clients, "catalog", connect)
    if catalog == "silent":
        monkeypatch.setattr(Ledger, "failing_workers", refuse)
    (warning,) = cluster_status(idle_cluster.home).warnings
    assert warning.startswith("7 blob(s) lack a copy" if catalog == "slow" else "the catalog did not answer")


@pytest.mark.parametrize(("members", "stores"), [(3, "m[1-3]"), (3, "s[1-3]"), (4, "m[1-3]")])
def test_init_and_status_warn_of_a_catalog_with_no_fourth_member(tmp_path: Path, members, stores) -> None:
    hosts = [f"--catalog=m[1-{members}]", f"--stores={stores}", "--workers=w[0-9]"]
    result = CliRunner().invoke(app, ["cluster", "init", "--home", str(tmp_path), *hosts])
    words, warns = "To add a fourth", members == 3
    assert (result.exit_code, words in result.output) == (0, warns)
    assert any(words in each for each in concerns(Home(tmp_path), {}, None)) == warns


def test_stores_that_share_a_host_are_named_unless_it_is_loopback(idle_cluster: LocalCluster) -> None:
    assert list(concerns(idle_cluster.home, {}, None)) == []
    file = idle_cluster.home.description_file
    file.write_text(re.sub("host = .*", 'host = "m7"', file.read_text()))
    (warning,) = concerns(Home(idle_cluster.home.path), {}, None)
    assert warning.startswith("the stores store-0, store-1, store-2 share the host m7")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write another user's credentials")
def test_credentials_that_root_renews_keep_their_owner(idle_cluster: LocalCluster) -> None:
    home = idle_cluster.home
    files = [path for path in home.credentials.folder.rglob("*") if path.is_file()]
    for path in files:
        os.chown(path, 1234, 5678)
    assert CliRunner().invoke(app, ["cluster", "renew", "--home", str(home.path)]).exit_code == 0
    assert {(path.stat().st_uid, path.stat().st_gid) for path in files} == {(1234, 5678)}


def test_credentials_are_renewed_one_machine_at_a_time(
    idle_cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, home = idle_cluster, idle_cluster.home
    with monkeypatch.context() as patch:
        patch.setattr(authority, "_LIFETIME", timedelta(days=30))
        authority.create_credentials(home.credentials)
    names = [*cluster.names("catalog"), *cluster.names("store")]
    cluster.start(*names)
    cluster.wait_until_ready(*names)
    create_reader(home, old_reader := Home(tmp_path / "old"))
    with closing(home.blobs()) as blobs:
        ref = blobs.put_sections("test", [b"data"])

    def can_read(reader: Home) -> bool:
        with closing(reader.catalog()) as catalog, closing(reader.blobs()) as blobs:
            return bool(catalog.get("identity")) and blobs.audit([ref], deep=True) == [2]

    def days_left() -> int:
        with httpx.Client(verify=old_reader.credentials.client_context(), trust_env=False) as http:
            lines = http.get(f"{cluster.description.node('store-0').url(Port.SUPERVISOR)}/metrics").text
        (line,) = (line for line in lines.splitlines() if line.startswith("graphquilt_credentials_expiry"))
        return (datetime.fromtimestamp(float(line.split()[-1]), UTC) - datetime.now(UTC)).days

    def warnings() -> list[str]:
        """No coordinator runs here, so nobody has counted the copies."""
        return [each for each in cluster_status(home).warnings if not each.startswith("copies may still be")]

    assert days_left() == 29
    assert CliRunner().invoke(app, ["cluster", "renew", "--home", str(home.path)]).exit_code == 0
    for name in names:
        (warning,) = warnings()
        assert warning.startswith(f"the credentials of {name}")
        cluster.kill(name)
        cluster.start(name)
        cluster.wait_until_ready(name)
        assert can_read(old_reader)

    assert warnings() == []
    assert days_left() > 3600
    create_reader(home, new_reader := Home(tmp_path / "new"))
    assert can_read(new_reader)
