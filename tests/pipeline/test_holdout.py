"""A run scores itself on edges that neither it nor any night before it has trained on."""

from collections import Counter, defaultdict

import numpy as np
import pyarrow as pa
import pytest

from graphquilt.method import tuning
from graphquilt.method.bias import STRENGTHS, TEMPERATURE, TEMPERATURES
from graphquilt.method.recency import POPULARITY_SCALE
from graphquilt.pipeline.facts import Holdout
from graphquilt.published.directory import read_degrees
from graphquilt.published.format import Manifest, published_vectors
from graphquilt.published.index import TypeIndex, cache_for
from support.inprocess import Run, prepare, run
from support.shapes import communities, edge_table, pairs, star, write_graph
from tests.pipeline.embedding import embed, keys_of
from tests.pipeline.probes import held_out_edges, loose_nodes, scored_edges, trained_degrees, trained_pairs


def table(edges, relation="chose", source="shopper", target="product"):
    names = {"src_type": source, "relation": relation, "dst_type": target}
    labels = {column: [name] * len(edges[0]) for column, name in names.items()}
    return pa.table({"src": edges[0], "dst": edges[1], **labels})


def noise(seed=0, edges=20_000):
    """Some products are more popular than others, and there is nothing else to learn."""
    rng = np.random.default_rng(seed)
    return np.stack([rng.integers(0, 2500, edges), (2500 * rng.random(edges) ** 1.5).astype(np.int64)])


def tangle():
    """Repeated edges, reverse edges, two relations between one pair, hubs, and nodes with one neighbour."""
    edges, friends = noise(edges=6000), communities(600)
    return [
        table(edges),
        table(edges[:, :2000]),
        table(edges[:, 1000:3000], "bought"),
        table(edges[::-1, 2500:4000], "chosen_by", "product", "shopper"),
        table(friends, "knows", "shopper", "shopper"),
        table(star(1500)[::-1], "stocks", "store", "product"),
        table(pairs(400), "knows", "hermit", "hermit"),
        table(pairs(400)[::-1], "likes", "hermit", "hermit"),
    ]


def rows_of(tables):
    rows = (row for each in tables for row in each.to_pylist())
    edges = (((r["src_type"], r["src"]), r["relation"], (r["dst_type"], r["dst"])) for r in rows)
    return [edge for edge in edges if edge[0] != edge[2]]


def pairs_of(edges):
    return {frozenset((source, target)) for source, _, target in edges}


def vectors_by_key(done: Run):
    published = done.published()
    return dict(zip(keys_of(published), published.vectors, strict=True))


def holdout(done: Run) -> Holdout:
    return Holdout.model_validate(done.summary["holdout"])


class Nights:
    def __init__(self, folder):
        self.folder, self.runs, self.manifest = folder, [], None

    def next(self, *tables, **settings) -> Run:
        graph = write_graph(self.folder / f"graph-{len(self.runs)}", *tables)
        settings = {"holdout_share": 0.1, "partitions": 2} | settings
        self.runs.append(done := run(*prepare(graph, self.folder / "blobs", self.manifest, **settings)))
        self.manifest = done.manifest
        return done

    def forge(self, **fields):
        """Change the last night's manifest."""
        blobs = self.runs[-1].blobs
        self.manifest = Manifest.read(blobs, self.manifest).model_copy(update=fields).write(blobs, "run")

    def as_of_version(self, version, exceptions):
        """Up to 0.4, a run listed the tickets that it had to train on, and then its threshold."""
        blobs = self.runs[-1].blobs
        words = [*exceptions, Manifest.read(blobs, self.manifest).unseen_below]
        record = blobs.put_sections("run", [np.array(words)])
        self.forge(
            unseen_below=None, unseen=record, spare_unseen=(*words[:1001],) if version == "0.4" else ()
        )

    def without_the_record(self, *tables, **settings) -> Run:
        graph = write_graph(self.folder / "after the loss", *tables)
        settings = {"holdout_share": 0.1, "partitions": 2} | settings
        spec, blobs = prepare(graph, self.folder / "blobs", self.manifest, **settings)
        if lost := Manifest.read(blobs, self.manifest).unseen:
            blobs.delete([lost])
            spec = spec.model_copy(update={"lost": (lost.digest,)})
        self.runs.append(done := run(spec, blobs))
        self.manifest = done.manifest
        return done


@pytest.fixture
def nights(tmp_path, monkeypatch):
    # Last night's vectors seldom suit a graph of noise, and a run that started afresh could leak nothing.
    monkeypatch.setattr("graphquilt.pipeline.frame.seeds._LEAST_AGREEMENT", -1)
    return Nights(tmp_path)


def test_a_pair_is_held_out_whole_and_only_nodes_that_are_trained_are_tested(tmp_path):
    done = embed(tmp_path, *tangle(), shards=4, before="train", holdout_share=0.2, holdout_edges=100_000)
    edges, asked, trained = rows_of(tangle()), held_out_edges(done), trained_pairs(done)
    held = pairs_of(asked)
    assert 0.15 < len(held) / len(pairs_of(edges)) < 0.3
    assert not held & trained
    assert asked == {edge for edge in edges if frozenset(edge[::2]) in held}
    assert set().union(*held) <= set().union(*trained)
    assert set().union(*trained) | loose_nodes(done) == set().union(*pairs_of(edges))


def test_the_degrees_that_training_sees_do_not_count_held_out_edges(tmp_path):
    done = embed(tmp_path, *tangle(), before="train", holdout_share=0.3)
    held = pairs_of(held_out_edges(done))
    degrees = Counter(end for e in rows_of(tangle()) if frozenset(e[::2]) not in held for end in e[::2])
    assert all(degree <= max(degrees[node], 1) for node, degree in trained_degrees(done).items())


def test_the_sample_depends_on_neither_the_order_the_files_the_shards_nor_the_seed(tmp_path, monkeypatch):
    first = embed(tmp_path / "first", *tangle(), before="train", holdout_share=0.2)
    rows = pa.concat_tables(tangle())
    rows = rows.take(np.random.default_rng(0).permutation(len(rows)))
    monkeypatch.setattr("graphquilt.inputs.splits.split_rows", lambda _: 3000)
    files = [rows.slice(start, 2100) for start in range(0, len(rows), 2100)]
    second = embed(tmp_path / "second", *files, shards=4, before="train", holdout_share=0.2, seed=7)
    assert second.spec.snapshot.splits > 3
    assert scored_edges(first) == scored_edges(second)


def test_the_sample_is_a_small_share_of_a_small_graph_and_a_fixed_number_of_a_large_one(tmp_path):
    edges = table(noise(edges=100_000))
    assert len(scored_edges(embed(tmp_path / "a", edges, before="train"))) == pytest.approx(200, rel=0.25)
    fewer = embed(tmp_path / "b", edges, before="train", holdout_edges=100)
    assert len(scored_edges(fewer)) == pytest.approx(100, rel=0.3)


@pytest.mark.parametrize("lifts_best_sellers", [False, True])
def test_the_scores_are_those_of_ranking_every_node_in_one_process(tmp_path, monkeypatch, lifts_best_sellers):
    monkeypatch.setattr(tuning, "NO_LIFT_ABOVE", 0.2 * lifts_best_sellers)
    done = embed(tmp_path, *tangle(), shards=4, partitions=4, holdout_share=0.1)
    published, asked = done.published(), scored_edges(done)
    keys = keys_of(published)
    row_of, types = {key: row for row, key in enumerate(keys)}, np.array([kind for kind, _ in keys])
    buckets = [(s.degrees, bucket) for s in published.manifest.shards for bucket in range(s.degrees.count)]
    base_bias = read_degrees(done.blobs, buckets)[0]
    known, degrees = defaultdict(list), defaultdict(lambda: np.zeros(len(keys), np.int64))
    held_out = held_out_edges(done)
    for source, relation, target in (edge for edge in rows_of(tangle()) if edge not in held_out):
        degrees[relation][[row_of[source], row_of[target]]] += 1
        known[source, relation].append(row_of[target])
        known[target, relation] += [row_of[source]] if source[0] == target[0] else []

    answers = defaultdict(list)
    for source, relation, target in asked:
        rivals, row, popularity = types == target[0], row_of[target], degrees[relation]
        rivals[[row_of[source], row, *known[source, relation]]] = False
        cosines = np.einsum("ij,j", published.vectors, published.vectors[row_of[source]])
        scores = cosines + published.manifest.ranking.biases(
            relation, popularity=POPULARITY_SCALE * popularity, degrees=popularity, base_bias=base_bias
        )
        better = scores >= scores[row] - 1e-5, popularity >= popularity[row], popularity > popularity[row]
        answers[source, relation].append([beats[rivals].sum() < 20 for beats in better])

    found = holdout(done)
    for relation, scored in [(None, found), *found.by_relation.items()]:
        means = [np.mean(hits, axis=0) for key, hits in answers.items() if relation in (None, key[1])]
        recall, losing_ties, winning_ties = np.mean(means, axis=0)
        assert scored.recall == pytest.approx(recall, abs=1e-5)
        assert losing_ties - 1e-5 <= scored.popular_recall <= winning_ties + 1e-5
    partition = {key: published.partitions[row] for key, row in row_of.items()}
    assert found.by_seam["across"].edges == sum(partition[s] != partition[t] for s, _, t in asked)
    assert [sum(r.edges for r in by.values()) for by in found.breakdowns.values()] == [len(asked)] * 4


def test_a_graph_with_structure_scores_far_above_popularity(tmp_path):
    found = holdout(embed(tmp_path, edge_table(*communities(2000)), partitions=4, holdout_share=0.05))
    assert found.recall > found.popular_recall + 4 * found.standard_error


def test_each_relation_is_given_the_temperature_that_suits_it(tmp_path):
    """Fans choose within their community, whatever its items' fame. Tourists go by fame alone."""
    rng = np.random.default_rng(0)
    fans = rng.integers(0, 3000, 30_000)
    own_items = fans // 30 * 15 + rng.integers(0, 15, len(fans))
    crowds = np.stack([rng.integers(3000, 12_000, 90_000), rng.integers(0, 40, 90_000) * 37])
    toured = np.stack([rng.integers(0, 3000, 12_000), (1500 * rng.random(12_000) ** 6).astype(np.int64)])
    tables = table(np.stack([fans, own_items])), table(crowds), table(toured, "toured")
    done = embed(tmp_path, *tables, partitions=2, holdout_share=0.1, holdout_edges=100_000)
    fitted = holdout(done).temperatures
    assert fitted == done.published().manifest.ranking.temperature_by_relation
    assert fitted["toured"] > TEMPERATURE >= fitted["chose"]


@pytest.mark.parametrize(("best", "is_followed"), [(0.03, False), (0.17, True)])
def test_the_sample_may_warm_the_bias_but_never_cool_it(tmp_path, monkeypatch, best, is_followed):
    """Where sources copy one another, the sample is sure of a cold bias that fails on truly new edges."""
    ranks = np.where(np.array([*(each.temperature for each in STRENGTHS), 0]) == best, 0, 30)
    monkeypatch.setattr("graphquilt.pipeline.publish.rivals.count_better", lambda **_: ranks)
    done = embed(tmp_path, table(noise(edges=6000)), partitions=2, holdout_share=0.1)
    assert (holdout(done).temperatures["chose"] == best) == is_followed


def test_a_bias_that_loses_to_plain_cosines_is_weakened_only_until_it_does_not(tmp_path, monkeypatch):
    ranks = np.array([*(30 * (each.temperature > 0.05 or each.lifts) for each in STRENGTHS), 0])
    monkeypatch.setattr("graphquilt.pipeline.publish.rivals.count_better", lambda **_: ranks)
    done = embed(tmp_path, table(noise(edges=6000)), partitions=2, holdout_share=0.1)
    ranking = done.published().manifest.ranking
    assert (ranking.temperature_of("chose"), ranking.edges_by_relation, ranking.edges) == (0.045, {}, 0)


def test_a_cold_bias_is_given_up_where_its_best_sellers_do_harm(tmp_path, monkeypatch):
    """Shoppers keep to one aisle. No product is a best seller, but some signs are, each in its own aisle."""
    # Only in a graph of millions of nodes do targets crowd close enough.
    monkeypatch.setattr(tuning, "SHARE_OF_ROOM", 0.1)
    rng = np.random.default_rng(0)
    shoppers = np.arange(6000).repeat(8)
    products = shoppers // 20 * 30 + rng.integers(0, 30, len(shoppers))
    readers = np.arange(6000).repeat(2)
    signs = readers // 60 * 8 + (8 * rng.random(len(readers)) ** 4).astype(np.int64)
    tables = table(np.stack([shoppers, products])), table(np.stack([readers, signs]), "read", target="sign")
    done = embed(tmp_path, *tables, partitions=2, holdout_share=0.1)
    assert holdout(done).temperatures["chose"] == TEMPERATURES[0]
    assert holdout(done).temperatures["read"] > TEMPERATURES[0]


def test_no_best_seller_is_lifted_where_too_few_edges_could_show_the_harm(tmp_path):
    tables = table(noise()), table(noise(seed=1, edges=300), "returned")
    ranking = embed(tmp_path / "some", *tables, holdout_share=0.02).published().manifest.ranking
    assert list(ranking.edges_by_relation) == ["chose"]
    assert embed(tmp_path / "none", tables[1]).published().manifest.ranking.edges == 0


def test_noise_scores_no_better_than_popularity_fresh_or_after_many_nights(nights):
    edges, rng = noise(), np.random.default_rng(1)
    for night in range(8):
        # Edges come, go and return, and the seed and the size of the sample keep changing.
        tonight = edges[:, rng.random(edges.shape[1]) < (0.4 if night == 2 else 0.95)]
        both_ways = table(tonight), table(tonight[::-1], "chosen_by", "product", "shopper")
        share = [0.1, 0.15, 0.08, 0.3][night % 4]
        found = holdout(nights.next(*both_ways, seed=night, holdout_share=share, holdout_edges=100_000))
        assert found.edges > 500
        assert found.recall < found.popular_recall + 2 * found.standard_error


def test_noise_would_score_far_better_on_edges_that_last_night_trained_on(nights):
    """So the test above is able to see a leak."""
    nights.next(table(noise()), holdout_share=0)
    nights.forge(unseen_below=2**63 - 1)
    found = holdout(nights.next(table(noise()), holdout_share=0.15, holdout_edges=100_000))
    assert found.recall > found.popular_recall + 4 * found.standard_error


def test_no_night_is_asked_about_a_pair_that_an_earlier_night_trained_on(nights):
    edges, trained = noise(edges=12_000), set()
    # At first, many nodes have one edge. Those edges then vanish for a night, and return among others.
    for start, stop, share in [(0, 3000, 0.2), (3000, 9000, 0.1), (0, 12_000, 0.3), (0, 12_000, 0.3)]:
        done = nights.next(table(edges[:, start:stop]), holdout_share=share, effort=0.1)
        assert len(scored_edges(done)) > 100
        assert not pairs_of(scored_edges(done)) & trained
        trained |= trained_pairs(done)
    assert holdout(done).seen_before > 0
    assert scored_edges(done) == scored_edges(nights.runs[-2])


@pytest.mark.parametrize(
    "spare_exceptions", [None, 20, 1500], ids=["today", "0.4", "0.4 with many exceptions"]
)
def test_scores_go_on_and_leak_nothing_when_the_record_of_unseen_pairs_is_lost(nights, spare_exceptions):
    edges = noise(edges=12_000)
    settings = {"holdout_share": 0.3, "effort": 0.1}
    first = nights.next(table(edges[:, :3000]), **settings)
    if spare_exceptions:
        nights.as_of_version("0.4", np.linspace(1, 0.4 * 2**63, spare_exceptions).astype(np.int64).tolist())
    second = nights.without_the_record(table(edges), **settings)
    assert second.spec.continues
    for done in (second, nights.next(table(edges), **settings)):
        assert len(scored_edges(done)) > 20
        assert not pairs_of(scored_edges(done)) & trained_pairs(first)


@pytest.mark.parametrize("last_share", [0.1, 0])
def test_scores_go_on_when_a_run_of_0_3_loses_its_record_of_unseen_pairs(nights, last_share):
    """Nothing then says what its vectors remember, so they only serve to turn new ones onto."""
    edges = table(noise(edges=6000)), table(communities(2000), "knows", "member", "member")
    nights.next(*edges, holdout_share=last_share)
    nights.as_of_version("0.3", [])
    second = nights.without_the_record(*edges, seed=1)
    found = holdout(second).by_relation["chose"]
    assert found.edges > 100
    assert found.recall < found.popular_recall + 2 * found.standard_error
    assert second.summary["drift"] < 0.7


@pytest.mark.parametrize("version", ["0.3", "0.4"])
def test_a_night_takes_only_the_threshold_from_an_earlier_versions_record(nights, version):
    edges = table(noise(edges=6000))
    first = nights.next(edges, holdout_share=0.05)
    nights.as_of_version(version, [5, 17])
    second = nights.next(edges)
    assert second.spec.continues
    assert 100 < len(scored_edges(second)) < holdout(second).seen_before * 2
    assert not pairs_of(scored_edges(second)) & trained_pairs(first)
    before, after = first.published().manifest, second.published().manifest
    assert (after.unseen_below, after.unseen, after.spare_unseen) == (before.unseen_below, None, ())


def test_after_a_night_that_held_nothing_out_there_is_no_score_until_a_fresh_run(nights):
    edges = table(noise(edges=3000))
    off = nights.next(edges, holdout_share=0)
    assert (holdout(off).held_out, holdout(off).note) == (0, "the setting holdout_share is 0")
    assert trained_pairs(off) == pairs_of(rows_of([edges]))
    for _ in range(2):
        found = holdout(nights.next(edges))
        assert (found.edges, found.recall) == (0, None)
        assert "--fresh" in found.note
    nights.manifest = None
    assert holdout(nights.next(edges)).edges > 0


def test_a_graph_with_no_edge_to_spare_says_so(tmp_path):
    found = holdout(embed(tmp_path, edge_table(*star(500)), holdout_share=0.5))
    assert (found.edges, found.held_out) == (0, 0)
    assert "spare" in found.note


@pytest.mark.parametrize("continuation", [None, "full"])
def test_a_node_whose_only_edges_are_reserved_lies_at_its_neighbour(tmp_path, continuation):
    crowd = table(communities(4000), "knows", "member", "member")
    leaves = table([np.arange(200), np.arange(200) * 7], "follows", "visitor", "member")
    couples = table(pairs(30), "knows", "hermit", "hermit")
    settings = {"partitions": 4, "shards": 2, "holdout_share": 0.2, "holdout_edges": 100_000}
    before = ()
    if continuation:
        first = run(*prepare(write_graph(tmp_path / "first", crowd), tmp_path / "blobs", **settings))
        before = first.manifest, continuation
    graph = write_graph(tmp_path / "graph", crowd, leaves, couples)
    done = run(*prepare(graph, tmp_path / "blobs", *before, **settings))
    loose, vectors = loose_nodes(done), vectors_by_key(done)
    tied = [(source, target) for source, _, target in rows_of([leaves, couples]) if source in loose]
    assert Counter(kind for (kind, _), _ in tied) >= Counter(visitor=30, hermit=3)
    assert not {frozenset(pair) for pair in tied} & trained_pairs(done)
    assert min(vectors[source] @ vectors[target] for source, target in tied) > 0.99

    manifest = done.published().manifest
    visitors = next(kind for kind in manifest.types if kind.name == "visitor")
    index = TypeIndex(done.blobs, manifest, visitors, None, cache_for(manifest))
    cells = index.read(index.cells().every)
    assert np.array_equal(
        published_vectors(cells.codes), [vectors["visitor", each] for each in cells.ids.tolist()]
    )


@pytest.mark.parametrize("second_type", ["member", "page"])
def test_a_node_that_was_folded_in_forgets_that_once_it_is_trained(tmp_path, second_type):
    """A visitor's first pair says nothing of the second, so only a leak could find the first one again.

    The first has nearly all its edges, since a node that has changed noticeably starts anew in any case.
    A page is new, so unlike a member it has no place to pull the visitor to.
    """
    crowd = table(communities(20_000), "knows", "member", "member")
    targets = np.random.default_rng(0).integers(0, 20_000, (2, 1500))
    first = [table([np.arange(1500), targets[0]], f"r{each}", "visitor", "member") for each in range(16)]
    second = table([np.arange(1500), targets[1]], "r0", "visitor", second_type)
    settings = {"partitions": 4, "holdout_share": 0.2, "holdout_edges": 100_000, "effort": 0.3}
    before = run(*prepare(write_graph(tmp_path / "1", crowd, *first), tmp_path / "blobs", **settings))
    graph = write_graph(tmp_path / "2", crowd, *first, second)
    done = run(*prepare(graph, tmp_path / "blobs", before.manifest, **settings))
    vectors = vectors_by_key(done)
    trained = [each for kind, each in loose_nodes(before) - loose_nodes(done) if kind == "visitor"]
    assert len(trained) > 200
    reserved, unrelated = (
        np.mean([vectors["visitor", each] @ vectors["member", some[each]] for each in trained])
        for some in (targets[0], np.roll(targets[0], 1))
    )
    assert reserved < unrelated + 0.03


def test_a_graph_whose_every_pair_is_reserved_is_published(tmp_path):
    for target in range(1, 20):
        done = embed(tmp_path / str(target), table([[0], [target]]), holdout_share=0.5)
        if loose_nodes(done):
            one, other = done.published().vectors
            assert one @ other > 0.99
            return
    pytest.fail("no pair was reserved")
