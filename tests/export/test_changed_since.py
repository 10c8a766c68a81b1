"""An export of changes turns the export of one run into that of another, and has no needless row."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.errors import UnknownRunError, UsageError
from graphquilt.home import Home
from graphquilt.pin import connected
from graphquilt.published.export.options import Baseline, ExportOptions
from graphquilt.runs.exporting.records import ExportRecord, Exports
from tests.local_cluster import LocalCluster
from tests.published_runs import publish, random_nodes

TERMS = [f"term {number}" for number in range(300)]


def rows_of(folder):
    tables = (pq.read_table(file) for file in folder.glob("*.parquet"))
    rows = [row for table in tables for row in table.to_pylist()]
    by_key = {(row["type"], row["id"]): row for row in rows}
    assert len(by_key) == len(rows) == len(pq.read_table(folder))
    return by_key


def check_changes(home, out, old, new, **options):
    """Returns the keys of the changed nodes, and of the removed ones."""
    for run_id in (old, new):
        with graphquilt.open(home, run_id) as run:
            run.export(out / run_id, **options)
    with graphquilt.open(home, new) as run:
        count = run.export(out / "changes", changed_since=old, **options)
        assert run.export(out / "changes", changed_since=old, **options) == count
    before, after, changes = (rows_of(out / name) for name in (old, new, "changes"))
    for rows, run_id in (before, old), (after, new), (changes, new):
        assert all(row.pop("run_id") == run_id for row in rows.values())
    removed = {key for key, row in changes.items() if row.pop("removed")}
    changed = {key: row for key, row in changes.items() if key not in removed}
    assert removed == before.keys() - after.keys()
    assert changed == {key: row for key, row in after.items() if before.get(key) != row}
    assert count == len(changed)
    return set(changed), removed


def two_runs(home):
    nodes = dict(random_nodes(term=TERMS, product=range(1000), aisle=range(5)))
    publish(home, nodes, "one", shards=3)
    terms = nodes["term"][1].copy()
    terms[7] *= -1
    products = [*range(500), 5000, *range(501, 990)], nodes["product"][1][:990]
    publish(home, {"term": (TERMS, terms), "product": products}, "two", shards=5)


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    two_runs(home := tmp_path_factory.mktemp("home"))
    return home


@pytest.mark.parametrize("options", [{}, {"relation": "bought", "precision": "float16"}])
def test_it_has_exactly_the_changed_and_the_removed_nodes(home, tmp_path, options):
    changed, removed = check_changes(home, tmp_path, "one", "two", **options)
    assert changed == {("term", "term 7"), ("product", 5000)}
    assert len(removed) == 16


def test_it_also_leads_back_to_an_earlier_run(home, tmp_path):
    assert check_changes(home, tmp_path, "two", "one")[1] == {("product", 5000)}


def test_it_keeps_to_the_chosen_types(home, tmp_path):
    assert check_changes(home, tmp_path, "one", "two", types=["term"]) == ({("term", "term 7")}, set())


def test_a_node_whose_bias_alone_has_changed_is_in_it(tmp_path):
    [(ids, vectors)] = random_nodes(product=range(40)).values()
    publish(tmp_path / "home", {"product": (ids, vectors)}, "one")
    publish(tmp_path / "home", random_nodes(aisle=range(4)) | {"product": (ids, vectors)}, "two")
    assert len(check_changes(tmp_path / "home", tmp_path, "one", "two")[0]) == 44


def test_the_command_writes_it_and_its_place_takes_no_other_export(home, tmp_path):
    words = ["export", str(tmp_path), f"--home={home}"]
    assert "exported 2 vectors" in CliRunner().invoke(app, [*words, "--changed-since=one"]).stdout
    for other in [], ["--changed-since=two"]:
        assert "replaces nothing" in str(CliRunner().invoke(app, [*words, *other]).exception)


def test_an_unknown_run_or_another_format_is_refused_before_the_place_is_made(home, tmp_path):
    with graphquilt.open(home) as run:
        with pytest.raises(UnknownRunError):
            run.export(tmp_path / "out", changed_since="zero")
        with pytest.raises(UsageError, match="Parquet"):
            run.export(tmp_path / "out", changed_since="one", format="npy")
    assert not (tmp_path / "out").exists()


def test_a_type_whose_ids_have_changed_their_kind_is_refused(tmp_path):
    """Whoever reads the folder gets every id as a string, and would write 17 and then delete "17"."""
    publish(tmp_path / "home", random_nodes(aisle=[1], product=["17"]), "one")
    publish(tmp_path / "home", random_nodes(aisle=[2], product=[17]), "two")
    with graphquilt.open(tmp_path / "home") as run, pytest.raises(UsageError, match="'product'"):
        run.export(tmp_path / "out", changed_since="one")
    assert not (tmp_path / "out").exists()
    assert check_changes(tmp_path / "home", tmp_path, "one", "two", types=["aisle"])[1] == {("aisle", 1)}


def test_retention_spares_both_runs_while_it_is_due(tmp_path):
    one, two = (publish(tmp_path, random_nodes(product=np.arange(9)), name) for name in ("one", "two"))
    since = Baseline(run_id=one.id, space=one.space, manifest=one.manifest)
    with connected(Home(tmp_path)) as (ledger, _):
        export = ExportRecord.of(two, ExportOptions(place="/out", changed_since=since), with_run=False)
        Exports(ledger).put(export)
        assert Exports(ledger).spaces_in_use() == {one.space, two.space}


def test_a_fleet_writes_it(tmp_path):
    cluster = LocalCluster(tmp_path / "home")
    try:
        cluster.up()
        two_runs(tmp_path / "home")
        assert len(check_changes(tmp_path / "home", tmp_path, "one", "two", say=pytest.fail)[0]) == 2
    finally:
        cluster.down()
