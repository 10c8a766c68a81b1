"""What two nodes share, in a graph that is small enough to work it out by hand."""

import json

import pandas as pd
import pytest

import graphquilt
from graphquilt.errors import BadInputError, UnknownNodeError, UsageError

BASKETS = {1: "hit rare x", 2: "hit rare y", 3: "hit x y", 4: "hit z", 5: "hit", 6: "w"}
ROWS = [
    ("shopper", str(who), "bought", "item", what) for who, some in BASKETS.items() for what in some.split()
]
ROWS += [("shopper", "2", "viewed", "item", "rare"), ("item", "z", "fits", "item", "w")]
ROWS += [("shopper", "6", "referred", "shopper", "4"), ("shopper", "1", "typed", "term", "y")]
EDGES = pd.DataFrame(ROWS, columns=["src_type", "src", "relation", "dst_type", "dst"])


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    with graphquilt.embed(EDGES, tmp_path_factory.mktemp("home"), workers=1, progress=False) as run:
        yield run


def test_shared_neighbours_come_rarest_first_and_paths_go_around_them(run):
    found = run.explain("shopper", "1", "2", EDGES)
    assert (found.neighbours, found.shared_count) == ((4, 3), 2)
    assert list(map(str, found.shared)) == [
        "-bought- item rare (3 edges) -bought/viewed-",
        "-bought- item hit (5 edges) -bought-",
    ]
    assert [[step.id for step in path.via] for path in found.paths] == [["x", "3", "y"]]
    first, second = run.vectors("shopper", ["1", "2"])
    assert found.cosine == pytest.approx(first @ second)


def test_a_direct_edge_comes_before_a_longer_path_in_either_direction(run):
    found = run.explain("shopper", "6", "4", EDGES)
    assert not found.shared
    assert list(map(str, found.paths)) == [
        "-referred-",
        "-bought- item w (2 edges) -fits- item z (2 edges) -bought-",
    ]


def test_an_edge_of_weight_zero_explains_nothing(run):
    weighed = EDGES.assign(weight=(EDGES.dst != "rare").astype(float))
    assert [path.via[0].id for path in run.explain("shopper", "1", "2", weighed).shared] == ["hit"]


def test_a_best_seller_that_is_newer_than_the_run_is_not_rare(run):
    buyers = EDGES[:1].drop(columns="src").merge(pd.DataFrame({"src": list("123456789")}), how="cross")
    found = run.explain("shopper", "1", "2", [EDGES, buyers.assign(dst="new"), buyers[5:].assign(dst="rare")])
    assert [path.via[0][1:] for path in found.shared] == [("hit", 5), ("rare", 7), ("new", 9)]


def test_mistakes_are_named(run):
    with pytest.raises(UnknownNodeError, match="no shopper with id '9'"):
        run.explain("shopper", "1", "9", EDGES)
    with pytest.raises(UsageError, match="two different nodes"):
        run.explain("shopper", "1", "1", EDGES)
    with pytest.raises(BadInputError, match="none of shopper '1'"):
        run.explain("shopper", "1", "2", EDGES[["src", "dst"]])


def test_the_command_reads_a_csv_file_with_integer_ids(command, tmp_path):
    orders = tmp_path / "orders.csv"
    EDGES[EDGES.relation == "bought"].to_csv(
        orders, columns=["src", "dst"], header=["who", "what"], index=False
    )
    reading = [
        "--column",
        "src=who",
        "--column",
        "dst=what",
        "--default",
        "src_type=shopper",
        "--home",
        tmp_path / "home",
    ]
    command("run", orders, *reading, "--default", "dst_type=item", "--workers", 1)
    asked = ["explain", "shopper", 1, 2, "--edges", orders, *reading]
    assert "1 -edge- item rare (2 edges) -edge- 2" in command(*asked).stdout
    assert json.loads(command(*asked, "--json").stdout)["paths"][0]["via"][1] == {
        "type": "shopper",
        "id": 3,
        "degree": 3,
    }
