"""A third copy is made wherever it can be, and nothing waits for it."""

import errno
import os
from contextlib import closing
from unittest.mock import Mock

import pytest

from graphquilt.cluster import upkeep
from graphquilt.driver import chores
from graphquilt.driver.schedule import Schedule
from graphquilt.errors import UnavailableError
from graphquilt.runs import copies, unknown
from graphquilt.storage.transport import surplus
from graphquilt.storage.transport.survey import survey as real_survey
from support.services import NODE, Stores, eventually, flip_byte
from tests.storage.test_zones import FULL, client, put_some

SMALL_DISK = """
import pathlib, shutil, sys, types
def usage(_, folder=pathlib.Path(sys.argv[2])):
    others = folder.with_suffix(".taken")
    taken = int(others.read_text()) if others.exists() else 0
    taken += sum(file.stat().st_size for file in folder.glob("run/*"))
    return types.SimpleNamespace(total=9_000_000, used=taken, free=1_000_000 - taken)
shutil.disk_usage = usage
"""
"""It takes 800 kB of blobs, less the bytes that a file beside its folder names. Most of it is reserved."""


@pytest.fixture
def four(tmp_path, authority):
    with closing(Stores(tmp_path, authority, 4, cores=1)) as stores:
        yield stores


def restart(nodes, prelude=""):
    for node in nodes:
        node.command[2] = prelude + NODE
        node.restart()


def counts(stores, refs):
    return {len(stores.holders(ref)) for ref in refs}


@pytest.mark.parametrize("fault", ["down", "full"])
def test_two_copies_save_a_blob_and_the_third_is_made_later(four, fault):
    unfit = four.nodes[:2]
    if fault == "full":
        restart(unfit, FULL)
    else:
        for node in unfit:
            node.kill()
    refs = put_some(blobs := client(four, "", 3))
    assert counts(four, refs) == {2}
    assert blobs.secure(refs) == []
    assert Schedule._secure(Mock(_fleet=Mock(blobs=blobs, engine=Mock(machines=dict))), refs) == ([], [])
    restart(unfit)
    assert client(four, "", 3).repair(refs, deep=False) == []
    assert counts(four, refs) == {3}


def test_no_put_waits_for_the_stores_that_are_known_to_be_silent(four):
    hasty = four.client()
    hasty.include(four.urls, {}, {}, 3)
    for node in four.nodes[:2]:
        node.pause()
    eventually(lambda: hasty.put_sections("run", [b"first"]) and len(hasty._stores.silent()) == 2)
    hasty._stores.usual_timing = client(four, "")._stores.usual_timing
    assert counts(four, put_some(hasty)) == {2}


def test_one_copy_never_does_where_three_are_wanted(four):
    for node in four.nodes[:3]:
        node.kill()
    with pytest.raises(UnavailableError, match="waiting for 2 storage nodes"):
        client(four, "", 3).put_sections("run", [b"precious"])


def test_two_silent_stores_may_hide_a_blob_that_should_have_three_copies(four):
    for node in four.nodes[:2]:
        node.kill()
    spaces = {"run-1-publish", "run-2-publish"}
    assert unknown.held_work(client(four, "", 3), spaces, held={"run-1"}) == spaces


def take(nodes, size):
    for node in nodes:
        node.folder.with_suffix(".taken").write_text(str(size))


def test_third_copies_leave_a_margin_and_give_way_when_it_is_used_up(four):
    restart(four.nodes, SMALL_DISK)
    refs = [client(four, "").put_sections("run", [bytes([n]) * 25_000], n) for n in range(48)]
    blobs = client(four, "", 3)
    assert blobs.repair(refs, deep=False) == []
    assert counts(four, refs) == {2, 3} and not blobs.is_cramped()
    free = [800_000 - sum(file.stat().st_size for file in node.folder.glob("run/*")) for node in four.nodes]
    assert all(100_000 <= each < 100_000 + refs[0].size for each in free), "all is used but the margin"

    take(four.nodes, min(free) - 50_000)
    assert not blobs.is_cramped()
    take(four.nodes, max(free) - 49_999)
    assert blobs.is_cramped()
    blobs.trim(refs, lambda: True)
    blobs.repair(refs, deep=False)
    assert not blobs.is_cramped()

    take(four.nodes, 700_000)
    for _ in range(3):
        blobs.trim(refs, lambda: True)
    assert counts(four, refs) == {2}, "however full the disks are"


def test_third_copies_give_way_to_a_run_that_waits_for_room_and_stay_away_until_it_ends(four, monkeypatch):
    restart(four.nodes, SMALL_DISK)
    refs = [client(four, "", 3).put_sections("run", [bytes([n]) * 25_000], n) for n in range(32)]
    blobs = client(four, "", 3)
    ledger = Mock(
        queue=lambda: queue, progress=lambda _: Mock(waiting_for=reason), catalog=Mock(get=lambda _: None)
    )
    monkeypatch.setattr(upkeep, "Inventory", lambda *_: Mock(all_kept=lambda: refs, is_only_cached=bool))
    fleet = Mock(blobs=blobs, ledger=ledger, engine=Mock(machines=dict), at_risk=list)
    care = upkeep.Upkeep(Mock(), fleet, is_busy=lambda: True)
    care._may_trim = lambda: True

    def after_a_while():
        for _ in range(3):
            care._scrub()
            care._repairer._full_check_due = 0
            care._repairer.repair()
        return counts(four, refs)

    queue, reason = [Mock(space="tonight")], "waiting for a worker"
    with monkeypatch.context() as patch:
        patch.setattr(blobs, "is_cramped", lambda: False)
        patch.setattr(blobs, "trim", Mock(side_effect=AssertionError("that asks every store")))
        assert after_a_while() == {3}
    reason = f"store0: {os.strerror(errno.ENOSPC)}"
    assert after_a_while() == {2}
    reason = None
    assert after_a_while() == {2}
    queue = []
    assert 3 in after_a_while()


def test_a_silent_store_is_copied_only_once_it_has_had_the_time_to_return(four, monkeypatch):
    refs = put_some(client(four, "", 3))
    silent, *others = four.nodes
    last_but_one = next(ref for ref in refs if silent in four.holders(ref))
    next(node for node in others if node in four.holders(last_but_one)).file(last_but_one).unlink()
    silent.kill()

    def elsewhere(ref):
        return len(set(four.holders(ref)) - {silent})

    fleet = Mock(blobs=client(four, "", 3), engine=Mock(machines=dict))
    monkeypatch.setattr(chores, "SILENCE_SECONDS", (3600, 3600))
    repairer = chores.Repairer(fleet, lasting=lambda: refs, passing=list)
    repairer.repair()
    waiting = [ref for ref in refs if silent in four.holders(ref) and ref != last_but_one]
    assert {*map(elsewhere, waiting)} == {2} and elsewhere(last_but_one) == 3
    assert repairer.short == len(waiting)
    monkeypatch.setattr(chores, "SILENCE_SECONDS", (0, 0))
    repairer._full_check_due = 0
    repairer.repair()
    assert {*map(elsewhere, refs)} == {3}


@pytest.mark.parametrize("others", ["are rotten", "are lost", "cannot be read in time"])
def test_a_copy_gives_way_only_once_two_others_have_been_read(four, others, monkeypatch):
    ref = client(four, "", 3).put_sections("run", [b"precious" * 100])
    cramped, *rest = four.holders(ref)
    for node in rest:
        if others == "are lost":
            node.file(ref).unlink()
        else:
            flip_byte(node.file(ref), 100)
    if others == "cannot be read in time":

        def survey(*args, deep, without=(), **options):
            slow = [node.folder.name for node in rest if deep]
            return real_survey(*args, deep=deep, without=[*without, *slow], **options)

        monkeypatch.setattr(surplus, "survey", survey)
    blobs = client(four, "", 3)
    in_the_way = {ref: cramped.folder.name}
    surplus.trim(blobs._stores, blobs._ring, [ref], in_the_way, blobs._catalog_identity(), lambda: True)
    assert cramped.file(ref).exists()


def test_a_full_disks_copies_are_moved_if_another_has_room(four):
    restart(four.nodes[:1], SMALL_DISK)
    blobs = client(four, "", 3)
    refs = [blobs.put_sections("run", [bytes([n]) * 25_000], n) for n in range(24)]
    take(four.nodes[:1], 500_000)
    assert blobs.is_cramped()
    eventually(lambda: blobs.trim(refs, lambda: True) or not blobs.is_cramped())
    assert counts(four, refs) == {3}


def test_a_move_takes_no_margin_for_a_blob_whose_copies_lie_far_down_its_order(tmp_path, authority):
    """That is where puts leave them once the likely holders are full."""
    with closing(Stores(tmp_path, authority, 7, cores=1)) as stores:
        restart(stores.nodes, SMALL_DISK)
        blobs = client(stores, "", 3)
        ref = blobs.put_sections("run", [b"precious" * 100])
        order = [stores.nodes[int(name[-1])] for name in blobs._ring.order(ref)]
        for old, new in zip(order[1:3], order[-2:], strict=True):
            new.file(ref).parent.mkdir(exist_ok=True)
            old.file(ref).rename(new.file(ref))
        take(stores.nodes, 725_000)
        take(order[:1], 790_000)
        blobs.trim([ref], lambda: True)
        assert {node.folder for node in stores.holders(ref)} == {node.folder for node in order[-2:]}


def test_the_room_that_is_left_is_what_two_copies_could_use(four):
    restart(four.nodes, SMALL_DISK)
    blobs = client(four, "", 3)
    blobs.include(four.urls, four.urls, {}, 3)
    take(four.nodes[:1], 800_000)
    assert blobs.room_left() == 3 * 800_000
    take(four.nodes[1:3], 799_000)
    assert blobs.room_left() == 2 * 2_000


@pytest.mark.parametrize("is_repaired", [True, False])
def test_verify_gives_the_leader_a_moment_to_make_a_third_copy(four, monkeypatch, is_repaired):
    """As after a store's short pause, when nothing is wrong that anyone must see to."""
    for node in four.nodes[:2]:
        node.kill()
    with closing(client(four, "", 3)) as blobs:
        refs = put_some(blobs)
    restart(four.nodes[:2])
    with closing(client(four, "", 3)) as blobs:

        def meanwhile(_seconds):
            clock.monotonic.return_value += 1
            if is_repaired and clock.monotonic() == 5:
                blobs.repair(refs, deep=False)

        monkeypatch.setattr(copies, "time", clock := Mock(sleep=meanwhile, monotonic=Mock(return_value=0)))
        assert len(copies._problems(blobs, refs, absent=())) == (0 if is_repaired else len(refs))
