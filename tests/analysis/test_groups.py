"""Rings are found with the defaults, and each ends where it should."""

import json

import numpy as np
import pandas as pd
import pytest

import graphquilt
from graphquilt.analysis.groups import Group, Groups, Member
from graphquilt.errors import UsageError
from graphquilt.published.export.tasks import write_file
from graphquilt.published.format import NodeType
from graphquilt.tools.synth import Recipe, write_graph
from tests.published_runs import publish, random_nodes, unit


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    folder = tmp_path_factory.mktemp("market")
    write_graph(str(folder / "graph"), Recipe(edges=4e5, seed=21, rings=10), 2)
    truth = pd.read_parquet(folder / "graph/truth/rings.parquet").query("type == 'shopper'")
    with graphquilt.embed(folder / "graph", folder / "home", partitions=4, workers=2, progress=False) as run:
        yield folder, run, truth


def test_the_rings_of_a_market_are_found_unaided(market):
    _, run, truth = market
    found = run.groups("shopper", workers=2).to_pandas()
    hits = found.merge(truth)
    assert len(hits) >= 0.9 * max(len(found), len(truth))
    assert (hits.groupby("group").ring.nunique() == 1).all()
    assert found.id.is_unique
    assert found.score.is_monotonic_decreasing
    assert not run.groups("shopper", min_score=0.9, workers=2)
    assert not run.groups("shopper", min_degree=10**6, workers=2)


def test_a_cluster_writes_the_same_groups(market, cluster, command, tmp_path):
    folder, run, _ = market
    command("run", folder / "graph", "--home", cluster.home.location, "--partitions", 4)
    for _ in range(2):
        command("groups", "shopper", "--home", cluster.home.location, "--out", tmp_path / "out")
    assert (tmp_path / "out/_SUCCESS").exists()
    assert pd.read_parquet(tmp_path / "out").equals(run.groups("shopper", workers=2).to_pandas())
    refused = command(
        "groups", "product", "--home", cluster.home.location, "--out", tmp_path / "out", exit_code=2
    )
    assert "replaces nothing" in refused.stderr


def test_seeds_come_from_a_file_as_windows_saves_it(market, command, tmp_path):
    folder, _, truth = market
    seeds = tmp_path / "seeds.txt"
    seeds.write_bytes(f"\ufeff{truth.id.iloc[0]}\r\n-5\r\n\r\n".encode())
    done = command("groups", "shopper", "--home", folder / "home", "--seeds", seeds, "--json")
    [group] = json.loads(done.stdout)
    assert set(truth.id[truth.ring == 0]) <= {member["id"] for member in group["members"]}
    assert "1 seed(s) are in no group: -5" in done.stderr
    seeds.write_text("-5\n")
    done = command("groups", "shopper", "--home", folder / "home", "--seeds", seeds, exit_code=2)
    assert "no line is the id of a shopper" in done.stderr


def test_a_seed_gives_exactly_its_group_of_any_size_and_a_stranger_gives_none(tmp_path):
    rng = np.random.default_rng(0)
    ring = np.repeat([0, 1, 2, 3], [6, 40, 600, 3000])
    vectors = unit(rng.standard_normal((len(ring), 128)))
    vectors = unit(vectors + 2 * unit(rng.standard_normal((4, 128)))[ring] * (ring < 3)[:, None])
    ids = np.array([f"a{number}" for number in range(len(ring))])
    publish(tmp_path, {"account": (ids.tolist(), vectors)})
    with graphquilt.open(tmp_path) as run:
        rings = [ids[(ring == each) & (run.degrees("account", ids) >= 4)] for each in range(4)]
        found = run.groups("account", [id for some in rings for id in some[:2]])
        assert sorted(map(set, (group.ids for group in found)), key=len) == list(map(set, rings[:3]))
        assert set(found.alone) == set(rings[3][:2])
        for group in found:
            members = run.vectors("account", group.ids)
            cosines = ((members @ members.T).sum(axis=1) - 1) / (len(members) - 1)
            assert [member.cosine for member in group.members] == pytest.approx(cosines, abs=1e-4)
            assert group.first_outsider.id not in group.ids
            assert group.first_outsider.cosine < 0.4 < group.members[-1].cosine


def test_a_type_of_three_nodes_has_no_group_and_bad_limits_are_refused(tmp_path):
    publish(tmp_path, {"account": ([1, 2, 3], unit(np.ones((3, 128))))})
    with graphquilt.open(tmp_path) as run:
        assert not run.groups("account", min_degree=1, workers=1)
        assert run.groups("account", [2]).alone == [2]
        assert run.groups("account", []).to_arrow().num_rows == 0
        with pytest.raises(UsageError, match="min_score"):
            run.groups("account", min_score=0)


def group(score, ids):
    return Group(score, 1, 0, [Member(id, 1, 9) for id in ids], Member(-1, 0, 9))


def test_a_ring_outlasts_its_tighter_core_and_a_group_that_overlaps_it():
    core, ring = group(0.5, range(12)), group(0.3, range(60))
    one, again, neighbour = (
        group(0.4, range(100, 120)),
        group(0.35, range(99, 120)),
        group(0.2, range(119, 130)),
    )
    found = Groups(
        NodeType(name="shopper", textual=False, nodes=200),
        [core, ring, one, again, neighbour],
        lambda whole, rest: whole._replace(members=rest),
        [0, 59, 129],
    )
    assert [each.ids for each in found] == [one.ids, ring.ids, neighbour.ids[1:]]
    assert not found.alone


def test_no_place_is_marked_that_was_emptied_meanwhile(tmp_path, monkeypatch):
    publish(tmp_path / "home", random_nodes(0, shopper=[*range(300)]), "night")
    place = tmp_path / "rings"

    def write_and_lose(*arguments):
        size = write_file(*arguments)
        for file in place.iterdir():
            file.unlink()
        return size

    monkeypatch.setattr("graphquilt.published.export.tasks.write_file", write_and_lose)
    with graphquilt.open(tmp_path / "home") as run, pytest.raises(UsageError, match="_EXPORT"):
        run.groups("shopper", out=place)
    assert not list(place.iterdir())


def test_the_command_names_every_seed_that_is_in_no_group(command, tmp_path):
    publish(tmp_path / "home", random_nodes(shopper=[*range(100, 400)]))
    seeds = [str(each) for each in range(100, 115)]
    (tmp_path / "seeds.txt").write_text("\n".join(seeds))
    options = "--seeds", tmp_path / "seeds.txt", "--min-score", 0.9, "--home", tmp_path / "home"
    assert " ".join(seeds) in command("groups", "shopper", *options).stderr


@pytest.mark.parametrize(("min_score", "sizes"), [(0.12, [40, 4]), (0.5, [40])])
def test_a_group_that_loses_members_has_the_figures_of_those_that_are_left(
    tmp_path, monkeypatch, min_score, sizes
):
    rng = np.random.default_rng(0)
    vectors = unit(rng.standard_normal((1000, 128)))
    vectors[:100] += 3 * vectors[-1]
    vectors[100:200] += vectors[-2]
    publish(tmp_path / "all", {"account": ([*range(998)], unit(vectors[:998]))})
    with graphquilt.open(tmp_path / "all") as run:
        busy = np.flatnonzero(run.degrees("account", range(200)) >= 4)
    ring, rest = busy[busy < 100][:40].tolist(), busy[busy >= 100][:4].tolist()
    others = np.setdiff1d(np.arange(200), ring + rest)
    vectors[others] = rng.standard_normal((len(others), 128))
    publish(tmp_path / "home", {"account": ([*range(998)], unit(vectors[:998]))})
    grown = [group(0.9, ring), group(0.8, ring[:8] + rest)]
    monkeypatch.setattr("graphquilt.analysis.groups.Search._grow_each", lambda *_: grown)
    with graphquilt.open(tmp_path / "home") as run:
        found = run.groups("account", [ring[0], rest[0]], min_score=min_score)
        assert [len(each.members) for each in found] == sizes
        assert found.alone == ([] if found[1:] else rest[:1])
        for left in found[1:]:
            members = run.vectors("account", left.ids)
            cosines = ((members @ members.T).sum(axis=1) - 1) / 3
            assert [member.cosine for member in left.members] == pytest.approx(cosines, abs=1e-4)
            assert left.inside == pytest.approx(cosines.mean(), abs=1e-4)
            assert left.score < left.inside - left.outside
