"""What a shopper has just done turns their list, and a preloaded server needs no store for that."""

import numpy as np
import pytest

import graphquilt
from tests.earlier_homes import command
from tests.following.shop import MARKETS, PRODUCTS, SHOPPERS, Shop, eventually, hour, purchases
from tests.serving.scenes import serving

TODAY = "date=2027-01-10"


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    shop = Shop(tmp_path_factory.mktemp("shop"))
    shop.night()
    with graphquilt.open(shop.home) as run:
        yield run


def test_context_joins_the_query_and_is_left_out(run):
    context = [[2, 10, 9999], [], [3], []]
    found = run.recommend(
        "shopper", ["s1", "s1", "nobody", None], "product", 5, context=context, exclude=[[18]] * 4
    )
    assert found.known == [True, True, False, False] and found.to_arrow()["source"].null_count == 5
    recent = run.vectors("product", [2, 10]).sum(axis=0)
    turned = run.queries("shopper", ["s1"])[0] + recent / np.linalg.norm(recent)
    for at, query in (0, turned), (2, run.vectors("product", [3])[0]):
        [best] = run.nearest(query, "product", 9, with_bias=True)
        assert [each.id for each in found[at]] == [e.id for e in best if e.id not in (*context[at], 18)][:5]
    assert found[1] == run.recommend("shopper", ["s1"], "product", 5, exclude=[[18]])[0]
    assert {each.id % MARKETS for each in found[2]} == {3}
    biases = run.biases("product", [id for id in range(PRODUCTS) if id != 18])
    assert np.allclose([each.score for each in found[3]], np.sort(biases)[::-1][:5])


def test_mistakes_are_refused_as_without_it(run):
    with pytest.raises(graphquilt.UnknownNodeError):
        run.recommend("shopper", ["nobody"], "product")
    for ids, context, message in [
        (["s1", "s2"], [[1]], "context needs a list for each"),
        (["s1"], [["1"]], "ids of product are"),
        ([1], [[1]], "ids of shopper are"),
    ]:
        with pytest.raises(graphquilt.UsageError, match=message):
            run.recommend("shopper", ids, "product", context=context)


def with_steps(shop: Shop, hours: range) -> None:
    for number in hours:
        new = purchases(9000 + number, [1, 9000 + number], 60 * number, "liked")
        shop.write(f"{TODAY}/{number}", hour(number), new)
        shop.step().close()


@pytest.mark.parametrize("dated", [True, False])
def test_lookups_in_memory_give_the_same_bits(tmp_path, dated):
    shop = Shop(tmp_path, dated=dated)
    (shop.lake / "nodes").mkdir()
    (shop.lake / "nodes/listed.csv").write_text("type,id\nproduct,777\n")
    shop.night(partitions=2)
    with_steps(shop, range(6))
    ids = {"shopper": [f"s{id}" for id in (*range(SHOPPERS), 9002, -1)], "product": [*range(800), 9003]}
    for run_id, relations in ("night", [None, "bought"]), (None, [None, "liked"]):
        with graphquilt.open(shop.home, run_id) as run, graphquilt.open(shop.home, run_id) as plain:
            for type, some in ids.items():
                run.preload_lookups(type)
                for relation in relations:
                    ours, theirs = (each.find(type, some, relation) for each in (run, plain))
                    assert all(map(np.array_equal, ours, theirs))
                known = [id for id, is_known in zip(some, ours.known, strict=True) if is_known]
                assert np.array_equal(run.queries(type, known), plain.queries(type, known))


def test_a_preloaded_server_follows_steps_and_answers_without_its_blobs(tmp_path):
    shop = Shop(tmp_path)
    shop.night()
    with serving(shop.home, preload=["shopper", "product"]) as client:
        with_steps(shop, range(2))
        with graphquilt.open(shop.home) as run:
            eventually(lambda: client.get("/v1/run").json()["run"] == run.id)
            ids, context = ["s1", "s9001", "nobody", "nobody"], [[2], [], [9001], []]
            expected = run.recommend("shopper", ids, "product", context=context)
            alike = run.similar("product", 9000)
        (shop.home / "blobs").rename(tmp_path / "away")

        def ask(path: str, **body) -> list:
            answer = client.post(f"/v1/{path}", json=body)
            assert answer.status_code == 200, answer.text
            return answer.json()["results"]

        def listed(results) -> list:
            return [[int(item["id"]) for item in each["items"]] for each in results]

        asked = {"type": "shopper", "ids": ids, "among": "product"}
        results = ask("recommend", **asked, context=context)
        assert [each["known"] for each in results] == [True, True, False, False]
        assert listed(results) == [[each.id for each in found] for found in expected]
        assert listed(ask("recommend", **asked))[1:] == [listed(results)[1], [], []]
        assert listed(ask("similar", type="product", ids=[9000, "x"])) == [[each.id for each in alike], []]
        assert ask("lookup", type="shopper", ids=["s9000"])[0]["degree"] == 2
        assert client.post("/v1/recommend", json=asked | {"context": [[1]]}).status_code == 400
        (tmp_path / "away").rename(shop.home / "blobs")
        command(shop.home, "rollback", "night")
        eventually(lambda: not ask("lookup", type="shopper", ids=["s9000"])[0]["known"])
