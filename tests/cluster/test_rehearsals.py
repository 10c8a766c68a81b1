"""The rehearsal of a restore, on a copy of a cluster, leaves the original alone."""

import re
import shutil

from pydantic_core import to_json

from graphquilt.cluster import local
from graphquilt.cluster.backup import Backup, Key
from graphquilt.cluster.marks import Mark
from graphquilt.cluster.membership.witnesses import Witness
from graphquilt.cluster.restore import may_be_a_copy, possible_loss
from graphquilt.home import Home
from graphquilt.pin import connected
from graphquilt.published.export import places
from graphquilt.published.export.options import ExportOptions
from graphquilt.runs.exporting.records import ExportRecord, Exports
from graphquilt.runs.patience import patiently
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.runs.request import Submission
from graphquilt.runs.submission import Submitter
from graphquilt.storage.catalog.etcd import as_text
from graphquilt.storage.catalog.ownership import IDENTITY_KEY, Epoch
from tests.cluster.test_warnings import report
from tests.local_cluster import LocalCluster, eventually
from tests.runs.commands import Commands
from tests.runs.conftest import nights

__all__ = ["nights"]


def test_only_the_marks_of_our_own_members_tell_of_a_later_epoch(idle_cluster, tmp_path):
    cluster, epoch = idle_cluster.description, Epoch.draw(1)
    backup = Backup(keys=(Key(1, as_text(IDENTITY_KEY), as_text(str(epoch)), 0),))
    disks = dict.fromkeys(cluster.member_addresses, backup)
    store = Witness(tmp_path, cluster.member_addresses, lambda: [str(epoch)])

    def objection_after_a_restore_at(address):
        store.hear(to_json(Mark("catalog-0", str(Epoch.draw(2, epoch.catalog)), address=address)))
        return possible_loss(backup, disks, {"store-0": report("store-0", marks=store.marks())}, cluster)

    assert objection_after_a_restore_at("the-copy:7000") is None
    assert "later epoch" in objection_after_a_restore_at(cluster.member_addresses["catalog-0"])


def test_a_rehearsal_writes_nothing_to_the_place_of_the_originals_export(tmp_path):
    original, place = LocalCluster(tmp_path / "original", workers=1, stores=2), tmp_path / "export"
    graph = tmp_path / "edges.csv"
    graph.write_text("src,dst\n" + "".join(f"{n % 50},{100 + n % 7}\n" for n in range(200)))
    try:
        original.up()
        original.kill("worker-0")  # This only keeps the night queued.
        with connected(original.home) as (ledger, blobs):
            night = Submission(str(graph), "night", export=ExportOptions(place=str(place)))
            places.prepare(night.export, night.run_id)
            with Submitter(ledger, blobs, original.home.config, print).submitted(night) as run:
                assert run.state == "running"
    finally:
        original.down()

    folder = shutil.copytree(original.home.path, tmp_path / "copy", ignore=shutil.ignore_patterns("locks"))
    ports = iter(local.take_base_ports(len(original.description.nodes)))
    description = original.home.description_file.read_text()
    (folder / "cluster.toml").write_text(
        re.sub(r"port = \d+", lambda _: f"port = {next(ports)}", description)
    )
    copy = Commands(tmp_path, Home(folder))
    try:
        copy.call("cluster", "up", **{PIPELINE_VARIABLE: "graphquilt.pipeline.plan"})
        with connected(copy.home) as (ledger, _):
            eventually(lambda: patiently(lambda: not ledger.queue() and not Exports(ledger).due()), 400)
        assert not (place / "_SUCCESS").exists()
        copy.call("promote", "night")  # As after a real move.
        assert (place / "_SUCCESS").exists()
    finally:
        copy.call("cluster", "down")


def test_a_catalog_remembers_that_it_was_restored_elsewhere(nights):
    export = ExportRecord.of(nights.submit("night"), ExportOptions(place="/place"), with_run=True)
    keys = tuple(Key(1, as_text(name), as_text(value.decode()), 0) for name, value in export.entry().items())
    original = Backup(keys=keys)
    assert not original.was_restored_elsewhere
    assert original.with_exports_left_to_clients().was_restored_elsewhere


def test_a_rehearsal_is_known_whatever_it_restored_first():
    def catalog(name):
        return Backup(keys=(Key(1, as_text(IDENTITY_KEY), as_text(str(Epoch.draw(1, name))), 0),))

    original = catalog("0123456789abcdef")
    assert not may_be_a_copy({"sound", "empty"}, original, original)
    rehearsed = original.with_exports_left_to_clients()  # It has no export.
    assert rehearsed.with_exports_left_to_clients() == rehearsed
    assert may_be_a_copy({"sound"}, rehearsed, original)
    assert may_be_a_copy({"sound"}, catalog("fedcba9876543210"), original)  # It was founded anew.
    assert may_be_a_copy({"outdated", "moved"}, original, original)  # Its first restore was killed.
