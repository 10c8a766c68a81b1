"""Nothing that the home offers to a loader has a node that was erased."""

# ruff: noqa: F811

import json
import shutil
import threading
from unittest.mock import Mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt import GraphquiltError
from graphquilt.errors import AccessDeniedError
from graphquilt.published.export.options import ExportOptions
from graphquilt.runs.erasures import add as add_erased
from graphquilt.runs.exporting import erasures
from graphquilt.runs.exporting.outputs import Outputs
from graphquilt.runs.exporting.writer import Writer
from tests.earlier_homes import command
from tests.export.looking import contents, download
from tests.export.test_every_night import TOP
from tests.export.test_exporter import fleet  # noqa: F401
from tests.export.test_rollbacks import before_the_mark, run  # noqa: F401
from tests.runs.test_erasing import GONE, shop  # noqa: F401


def ids_in(place, column="id") -> set:
    return {id for file in place.glob("*.parquet") for id in pq.read_table(file)[column].to_pylist()}


def once_written(monkeypatch, act, times=1):
    """Just before a writer goes on to mark its files."""
    left = iter(range(times))

    def late(writer, sizes, mark=Writer._mark):
        if (turn := next(left, None)) is not None:
            act(turn)
        return mark(writer, sizes)

    monkeypatch.setattr(Writer, "_mark", late)


@pytest.mark.parametrize("moment", ["before its leave to mark", "after it"])
@pytest.mark.parametrize("by", ["a client", "a reader", "the fleet"])
def test_an_export_is_written_again_without_one_who_is_erased_meanwhile(
    fleet, run, place, tmp_path, monkeypatch, by, moment
):
    def erase(*_):
        add_erased(fleet.ledger.catalog, fleet.blobs, "product", pa.array([7]))

    before_the_mark(monkeypatch, place, erase) if moment == "after it" else once_written(monkeypatch, erase)
    if by == "a reader":
        monkeypatch.setattr(Outputs, "put", Mock(side_effect=AccessDeniedError("a reader may only read")))
    options = ExportOptions(place=place, types=("product",))
    with fleet.leading():
        if by == "the fleet":
            fleet.client.export(fleet.ledger.current(), options)
        else:
            run.export(place, types=["product"])
    assert "_SUCCESS" in contents(place)
    assert ids_in(download(place, tmp_path / "loaded")) == set(range(300)) - {7}
    assert [each.is_live for each in Outputs(fleet.ledger).listed()] == [True] * (by != "a reader")


def test_an_erasure_of_another_type_costs_no_second_try(fleet, run, place, monkeypatch):
    tries = []
    once_written(
        monkeypatch,
        lambda turn: tries.append(add_erased(fleet.ledger.catalog, fleet.blobs, "term", pa.array(["a"]))),
        9,
    )
    run.export(place, types=["product"])
    assert len(tries) == 1


def test_a_repeat_that_meets_an_erasure_leaves_the_complete_export_as_it_is(fleet, run, place, monkeypatch):
    run.export(place)
    before = contents(place)
    once_written(
        monkeypatch, lambda _: add_erased(fleet.ledger.catalog, fleet.blobs, "product", pa.array([7]))
    )
    with pytest.raises(graphquilt.UsageError, match="erased meanwhile"):
        run.export(place)
    assert contents(place) == before


@pytest.mark.parametrize(
    ("keys", "column"),
    [('kind = "vectors"\ntype = "shopper"', "id"), (TOP, "source")],
    ids=["vectors", "table"],
)
def test_frequent_erasures_wait_for_the_second_try(shop, monkeypatch, keys, column):
    def erase(turn):
        if turn == 0:
            shop.erase(GONE[:1])
            return
        later.start()
        assert is_waiting.wait(120)

    def wait(catalog, _, real=erasures.wait_for_writers):
        real(catalog, lambda _: is_waiting.set())

    shop.nights("a")
    shop.ask(all=keys)
    is_waiting, later = threading.Event(), threading.Thread(target=shop.erase, args=[GONE[1:]])
    monkeypatch.setattr(erasures, "wait_for_writers", wait)
    once_written(monkeypatch, erase, times=2)
    shop.night("a")
    later.join()
    assert shop.latest("all") == "a"
    assert ids_in(shop.out / "all/a", column) & set(GONE) == set(GONE[1:])
    assert len(shop.status()["erasures"]) == 2


def test_groups_are_found_again(fleet, run, tmp_path, monkeypatch):
    once_written(
        monkeypatch, lambda _: add_erased(fleet.ledger.catalog, fleet.blobs, "product", pa.array([1]))
    )
    run.groups("product", seeds=[1, 2], out=tmp_path / "place")
    assert json.loads((tmp_path / "place/_EXPORT").read_text())["erased"]
    assert [each.is_live for each in Outputs(fleet.ledger).listed()] == [True]


@pytest.mark.parametrize("keep", ["", "keep = 2"])
def test_a_rollback_offers_no_output_with_those_whom_a_later_one_lacked(shop, keep):
    shop.ask(all=f'kind = "vectors"\ntype = "shopper"\n{keep}')
    shop.nights("a")
    shop.erase()
    assert shop.latest("all") == "a"
    shop.nights("b")
    assert shop.states() == {("all", "a"): "outdated", ("all", "b"): "complete"}
    assert f"{shop.out}/all/a is no longer offered" in command(shop.home, "rollback")
    with pytest.raises(GraphquiltError, match="`graphquilt promote a` writes it again"):
        command(shop.home, "outputs", "--latest", "all")
    command(shop.home, "promote", "a")
    assert shop.latest("all") == "a"
    assert ids_in(shop.out / "all/a") and not ids_in(shop.out / "all/a") & set(GONE)


def test_keep_still_counts_the_outputs_that_erasures_have_outdated(shop):
    shop.ask(all='kind = "vectors"\nkeep = 2')
    for run_id, id in zip("abc", GONE, strict=True):
        shop.nights(run_id)
        shop.erase([id])
    assert shop.kept("all") == ["b", "c"]


def test_a_loader_of_changes_is_not_sent_back_to_a_whole_export_with_them(shop):
    shop.ask(all='kind = "vectors"')
    shop.nights("a")
    shop.erase()
    shop.nights("step", incremental=True)
    command(shop.home, "export", shop.folder / "changes", "--changed-since", "a")
    assert shop.latest("all") == "a"
    command(shop.home, "rollback")
    assert shop.latest("all") is None


def test_a_step_that_is_made_again_names_the_erased_as_removed(shop):
    shop.nights("a")
    command(shop.home, "backup", shop.folder / "backup")
    shop.nights("step", incremental=True)
    shop.erase(["s5"])
    command(shop.home, "restore", shop.folder / "backup")
    shop.night("step", incremental=True)
    shop.nights("next", incremental=True)
    command(shop.home, "export", shop.out, "--changed-since", "step", "--type", "shopper")
    assert [row["id"] for row in pq.read_table(shop.out).to_pylist() if row["removed"]] == ["s5"]


def test_a_copy_of_the_home_does_not_delete_an_outdated_output_to_write_it_again(shop):
    shop.ask(all='kind = "vectors"')
    shop.nights("a")
    before = contents(shop.out / "all/a")
    shop.home = shutil.copytree(shop.home, shop.folder / "copy")
    shop.erase()
    shop.nights("b")
    command(shop.home, "rollback")
    with pytest.raises(GraphquiltError, match="delete it yourself"):
        command(shop.home, "promote", "a")
    assert contents(shop.out / "all/a") == before
    shutil.rmtree(shop.out / "all/a")
    command(shop.home, "promote", "a")
    assert shop.latest("all") == "a"


def test_arrays_of_all_types_are_written_again(shop, monkeypatch):
    shop.nights("a")
    once_written(monkeypatch, lambda _: shop.erase())
    command(shop.home, "export", shop.out, "--format", "npy")
    assert json.loads((shop.out / "_EXPORT").read_text())["erased"] and (shop.out / "_SUCCESS").exists()


def test_an_export_of_a_run_that_is_rolled_back_withdraws_nothing(shop):
    shop.ask(all='kind = "vectors"')
    shop.nights("a", "b")
    command(shop.home, "rollback")
    shop.erase()
    command(shop.home, "export", shop.folder / "to-look-at", "--run", "b")
    assert shop.latest("all") == "a"


def test_promoting_a_night_offers_no_export_of_it_from_before_an_erasure(shop):
    shop.nights("a")
    shop.nights("held", promote=False)
    command(shop.home, "export", shop.out, "--run", "held")
    shop.erase()
    command(shop.home, "promote", "held")
    assert shop.latest("vectors") is None
