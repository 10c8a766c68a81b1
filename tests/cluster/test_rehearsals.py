"""The rehearsal of a restore, on a copy of a cluster, leaves the original alone."""

from pydantic_core import to_json

from graphquilt.cluster.backup import Backup, Key, _text
from graphquilt.cluster.losses import possible_loss
from graphquilt.cluster.marks import Mark
from graphquilt.cluster.membership.witnesses import Witness
from graphquilt.storage.catalog.ownership import IDENTITY_KEY, Epoch
from tests.cluster.test_warnings import report


def test_only_the_marks_of_our_own_members_tell_of_a_later_epoch(idle_cluster, tmp_path):
    cluster, epoch = idle_cluster.description, Epoch.draw(1)
    backup = Backup(keys=(Key(1, _text(IDENTITY_KEY), _text(str(epoch)), 0),))
    disks = dict.fromkeys(cluster.member_addresses, backup)
    store = Witness(tmp_path, cluster.member_addresses, lambda: [str(epoch)])

    def objection_after_a_restore_at(address):
        store.hear(to_json(Mark("catalog-0", str(Epoch.draw(2, epoch.catalog)), address=address)))
        return possible_loss(backup, disks, {"store-0": report("store-0", marks=store.marks())}, cluster)

    assert objection_after_a_restore_at("the-copy:7000") is None
    assert "later epoch" in objection_after_a_restore_at(cluster.member_addresses["catalog-0"])
