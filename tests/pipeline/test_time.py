"""With a `time` column, the bias follows recent sales, and a query follows its source's latest edges."""

import numpy as np
import pytest

from graphquilt.kernels.linalg import unit
from graphquilt.published import lookup
from graphquilt.published.directory import read_degrees
from graphquilt.published.format import BiasFormula, Manifest, published_vectors
from support.shapes import edge_table
from tests.pipeline.embedding import embed, keys_of
from tests.pipeline.probes import exam_edges, loose_nodes, named, names, trained_pairs
from tests.pipeline.test_holdout import Nights, holdout, pairs_of, rows_of, table

SHOPPERS, PRODUCTS = 2000, 1000


def log(days=60, fashion_days=None, seed=0, size=40_000):
    """(shopper, product, day). A shopper keeps to one of 20 aisles, and half of them change aisle on day 40.

    In each aisle, a few products are in fashion for `fashion_days` at a time.
    """
    rng = np.random.default_rng(seed)
    shoppers = rng.integers(0, SHOPPERS, size)
    when = rng.integers(0, days, size)
    aisles = (shoppers + (shoppers % 2) * (when >= 40) * 6) % 20
    ranks = (50 * rng.random(size) ** 3).astype(np.int64)
    shift = when // fashion_days * 17 if fashion_days else 0
    return np.stack([shoppers, aisles * 50 + (ranks + shift) % 50, when])


def dated(events, relation="chose", source="shopper", target="product"):
    return table(events[:2], relation, source, target).append_column(
        "time", [events[2].astype("datetime64[D]")]
    )


class Read:
    """What a reader gets of one type, in order of id."""

    def __init__(self, done, kind, relation=None):
        published = done.published()
        manifest = published.manifest
        rows = [
            row
            for _, row in sorted((key, row) for row, key in enumerate(keys_of(published)) if key[0] == kind)
        ]
        buckets = [(shard, bucket) for shard in manifest.shards for bucket in range(shard.degrees.count)]
        self.vectors = published.vectors[rows]
        found = lookup.find(done.blobs, manifest, published.keys, BiasFormula.of(manifest, relation))
        self.queries = found.vectors(done.blobs, manifest, of_queries=True)[rows]
        biases, degrees = found.biases, found.degrees
        base_bias, _ = read_degrees(done.blobs, [(shard.degrees, bucket) for shard, bucket in buckets])
        self.degrees = degrees[rows]
        ranking = manifest.ranking
        if edges := ranking.edges_by_relation.get(relation) if relation else ranking.edges:
            lift = 133 * max(0.12 / ranking.temperature_of(relation) - 1, 0)  # As docs/formats.md has it.
            biases -= np.minimum(lift * degrees / edges, 1)
        self.popularity = np.expm1(biases / manifest.ranking.temperature_of(relation) - 8 * base_bias)[rows]


@pytest.fixture(scope="module")
def done(tmp_path_factory):
    catalogue = table(np.stack([np.arange(PRODUCTS), np.arange(PRODUCTS) // 50]), "in", "product", "aisle")
    viewed = dated(log(seed=1, size=5000), "viewed")
    return embed(
        tmp_path_factory.mktemp("time"),
        dated(log()),
        viewed,
        catalogue,
        shards=4,
        partitions=2,
        holdout_share=0.02,
    )


def expected_popularity(products, ages, half_life):
    weights = 0.5 ** (ages / half_life)
    first = np.ones(PRODUCTS)
    np.minimum.at(first, products, weights)
    first[np.bincount(products, minlength=PRODUCTS) == 0] = 0
    return first + (np.bincount(products, weights, PRODUCTS) - first) / (1 - 0.9 * first)


def test_a_new_product_that_sells_as_fast_as_an_old_one_is_nearly_as_popular(tmp_path):
    days = np.concatenate([np.arange(100).repeat(5), np.arange(96, 100).repeat(5), [99]])
    products = np.repeat([0, 1, 2], [500, 20, 1])
    events = np.stack([np.arange(len(days)), products, days])
    old, new, sold_once = Read(embed(tmp_path, dated(events), holdout_share=0), "product").popularity
    assert 0.7 * old < new < old
    assert sold_once == pytest.approx(1, abs=0.01)


def test_popularity_halves_with_age_while_degrees_and_undated_edges_stay_whole(done):
    half_life = holdout(done).newest.half_life_days
    total = 1
    for relation, (_, products, days) in {"chose": log(), "viewed": log(seed=1, size=5000)}.items():
        # An age is rounded down, by up to an eighth of an octave.
        least, most = (expected_popularity(products, (59 - days) / by, half_life) for by in (1, 1.091))
        read = Read(done, "product", relation)
        assert ((least - 0.05 < read.popularity) & (read.popularity < most + 0.05)).all()
        assert np.array_equal(read.degrees, np.bincount(products, minlength=PRODUCTS))
        total += read.popularity
    assert Read(done, "product", "in").popularity == pytest.approx(1, abs=1e-3)
    assert Read(done, "product").popularity == pytest.approx(total, rel=1e-3)


def test_only_relations_with_times_weigh_popularity_more_than_was_fitted(done):
    fitted, ranking = holdout(done).temperatures, done.published().manifest.ranking
    assert ranking.temperature_of("chose") > fitted["chose"]
    assert ranking.temperature_of("in") == fitted["in"]


def likeness_to_the_formula(done, events):
    shoppers, products = Read(done, "shopper"), Read(done, "product")
    sources, targets, days = events
    last_days = np.zeros(SHOPPERS, np.int64)
    np.maximum.at(last_days, sources, days)
    weights = 0.5 ** ((last_days[sources] - days) / 4) * (last_days[sources] - days <= 16)
    sums = np.zeros((SHOPPERS, 128))
    np.add.at(sums, sources, weights[:, None] * products.vectors[targets])
    totals = np.bincount(sources, weights)[:, None]
    expected = unit((shoppers.vectors + sums / totals * np.minimum(8 / totals, 1)).astype(np.float32))
    return (expected * shoppers.queries).sum(axis=1)


def test_a_query_is_the_vector_turned_towards_the_latest_targets(done):
    assert likeness_to_the_formula(done, np.hstack([log(), log(seed=1, size=5000)])).min() > 0.99
    products = Read(done, "product")
    assert np.array_equal(products.queries, products.vectors)


def test_so_it_is_on_a_continued_night_whose_targets_are_mostly_in_other_partitions(tmp_path):
    nights, events = Nights(tmp_path), log()
    nights.next(dated(events[:, events[2] < events[2].max() - 1]), partitions=32)
    done = nights.next(dated(events), partitions=32)
    assert done.spec.continues
    assert likeness_to_the_formula(done, events).min() > 0.99


def test_a_shopper_who_has_changed_aisle_is_offered_the_new_one(done):
    shoppers, products = Read(done, "shopper"), Read(done, "product")
    movers = np.arange(1, SHOPPERS, 2)

    def in_new_aisle(asked):
        return ((asked[movers] @ products.vectors.T).argmax(axis=1) // 50 == (movers + 6) % 20).mean()

    assert in_new_aisle(shoppers.queries) > max(0.8, in_new_aisle(shoppers.vectors) + 0.2)


def test_a_setting_gives_the_date_from_which_ages_are_reckoned(tmp_path):
    events = dated(log(size=4000))
    now = Read(embed(tmp_path / "now", events, holdout_share=0), "product")
    later = Read(embed(tmp_path / "later", events, holdout_share=0, as_of="1970-03-15"), "product")
    assert later.popularity.sum() == pytest.approx(now.popularity.sum() / 4, rel=0.1)


def test_a_graph_without_times_has_no_exchange_or_blob_for_them(tmp_path):
    done = embed(tmp_path, edge_table(*log(size=4000)[:2]))
    read = {output.blob for step in done.steps.values() for output in step.reads_all}
    assert not read & {"dated", "latest", "dated_before", "known_before"}
    manifest = done.published().manifest
    assert (
        [part.queries for part in manifest.parts] == [each.popularity for each in manifest.shards] == [None]
    )
    assert holdout(done).newest is None


@pytest.mark.parametrize(("fashion_days", "half_lives"), [(4, (0.3, 3)), (None, (30, 1000))])
def test_the_half_life_is_fitted_to_how_fast_fashions_change(tmp_path, fashion_days, half_lives):
    days = 59 if fashion_days else 3000
    events = log(days=days, fashion_days=fashion_days, size=60_000)
    events[0] += SHOPPERS * (np.arange(60_000) % 4)
    events = np.hstack([events, log(days=1, size=12_000, seed=1) + np.array([[0], [0], [days]])])
    events[0, 60_000:] += SHOPPERS * (np.arange(12_000) % 4)
    if fashion_days:
        events[1, 60_000:] = events[1, 60_000:] // 50 * 50 + (events[1, 60_000:] + days // 4 * 17) % 50
    newest = holdout(embed(tmp_path, dated(events), partitions=2)).newest
    assert half_lives[0] <= newest.half_life_days <= half_lives[1]
    assert newest.recall > newest.popular_recall + 4 * newest.standard_error


def test_the_half_life_is_fitted_though_hardly_any_test_edge_is_a_hit(tmp_path):
    rng = np.random.default_rng(0)
    products = (20_000 * rng.random(100_000) ** 1.5).astype(np.int64)
    events = np.stack([rng.integers(0, 20_000, 100_000), products, rng.integers(0, 200, 100_000)])
    newest = holdout(embed(tmp_path, dated(events), partitions=2)).newest
    assert newest.recall < 0.02
    assert newest.half_life_days >= 100


def test_a_night_continues_one_whose_half_life_is_no_longer_on_offer(tmp_path):
    nights, edges = Nights(tmp_path), dated(log(size=12_000))
    blobs = nights.next(edges).blobs
    manifest = Manifest.read(blobs, nights.manifest)
    ranking = manifest.ranking.model_copy(update={"half_life_days": 90.0})
    nights.manifest = manifest.model_copy(update={"ranking": ranking}).write(blobs, "run")
    assert holdout(nights.next(edges)).newest.half_life_days == 100


def test_no_night_has_trained_on_the_newest_edges_that_are_scored(tmp_path):
    nights, events = Nights(tmp_path), log(days=43, size=12_000)
    events = events[:, np.unique(events[:2], axis=1, return_index=True)[1]]
    day_of = {(("shopper", s), ("product", p)): day for s, p, day in events.T.tolist()}
    trained = set()
    for day in (40, 41, 42):
        known = events[:, events[2] <= day]
        done = nights.next(
            dated(known), dated(known[[1, 0, 2]], "chosen_by", "product", "shopper"), holdout_share=0.01
        )
        tested = named(done, exam_edges(done, newest=True))
        trained |= trained_pairs(done)
        assert len(tested) > 20
        assert not pairs_of(tested) & trained
        assert {day_of[s, t] for s, relation, t in tested if relation == "chose"} == {day}
        assert set().union(*trained) | loose_nodes(done) == set(names(done).values())
    again = holdout(nights.next(dated(events))).newest
    assert (again.edges, again.recall) == (0, None)


def last_rows(events):
    """One row for each pair, with the day of its last event."""
    events = events[:, np.argsort(-events[2], kind="stable")]
    return events[:, np.unique(events[:2], axis=1, return_index=True)[1]]


def newest_pairs(done):
    """Those that are scored."""
    asked = done.output("set_exams", 0, "edges")
    scored = done.output("draft_questions", 0, "traits").is_new
    return pairs_of(named(done, asked.where(scored)))


def trained_among_the_newest(folder, rows, window, holdout_edges=3000):
    """How many of the pairs that score four nights were trained on by that night or an earlier one."""
    nights, events = Nights(folder), log(days=10, size=20_000)
    trained, leaks = set(), 0
    for day in (6, 7, 8, 9):
        known = rows(events[:, (events[2] <= day) & (events[2] > day - window)])
        done = nights.next(dated(known), shards=1 + day % 2, holdout_edges=holdout_edges)
        trained |= trained_pairs(done)
        assert len(newest_pairs(done)) > min(100, holdout_edges / 2)
        leaks += len(newest_pairs(done) & trained)
    return leaks


def test_a_pair_is_not_among_the_newest_though_its_table_keeps_only_its_last_event(tmp_path):
    assert not trained_among_the_newest(tmp_path, last_rows, window=99)


@pytest.mark.parametrize(
    ("rows", "holdout_edges"),
    [(np.copy, 3000), (last_rows, 3000), (last_rows, 50)],
    ids=["every event", "last events", "in a large graph"],
)
def test_a_pair_that_left_the_input_and_has_returned_is_not_among_the_newest(tmp_path, rows, holdout_edges):
    """Unless it is reserved. The same goes for one that last night had, whose row the window has dropped."""
    assert not trained_among_the_newest(tmp_path, rows, window=6, holdout_edges=holdout_edges)


def handed_on(done):
    """All that a run keeps besides its nodes and their vectors."""
    manifest = done.published().manifest
    of_nodes = {ref for each in manifest.shards + manifest.parts for _, ref in each}
    records = {*manifest.refs} - of_nodes | {shard.signatures for shard in manifest.shards}
    return {ref.digest for ref in records}, manifest.spare_unseen, manifest.unseen_below


@pytest.mark.parametrize("end", [0, 1], ids=["sources", "targets"])
@pytest.mark.parametrize("last_erased_day", [9, 5], ids=["all their edges", "their older edges"])
def test_erased_pairs_leave_no_record(tmp_path, end, last_erased_day):
    events = log(days=10, size=5000)
    kept = dated(events[:, (events[end] % 3 > 0) | (events[2] > last_erased_day)])
    nights = Nights(tmp_path / "erased")
    nights.next(dated(events))
    assert handed_on(nights.next(kept)) == handed_on(Nights(tmp_path / "never had").next(kept))


def test_an_erased_pair_that_was_sampled_and_had_to_be_trained_on_leaves_no_ticket(tmp_path):
    nights, edges, loners = Nights(tmp_path), table(log(size=5000)[:2]), np.arange(10_000, 10_300)
    nights.next(edges, table([loners, loners]))
    assert handed_on(nights.next(edges)) == handed_on(Nights(tmp_path / "never had").next(edges))


def test_a_friendship_that_is_renewed_from_its_other_end_is_not_among_the_newest(tmp_path):
    nights, events = Nights(tmp_path), last_rows(log(days=10, size=10_000))
    first = nights.next(dated(events, "knows", "shopper", "shopper"))
    events[:, ::5] = [events[1, ::5].copy(), events[0, ::5].copy(), np.full_like(events[2, ::5], 10)]
    tested = newest_pairs(nights.next(dated(events, "knows", "shopper", "shopper")))
    assert tested
    assert not tested & trained_pairs(first)


@pytest.mark.parametrize("reverse", [False, True], ids=["the same way", "the other way"])
def test_a_pair_that_is_renewed_in_another_relation_is_not_among_the_newest(tmp_path, reverse):
    nights, events = Nights(tmp_path), last_rows(log(days=10, size=10_000))
    first = nights.next(dated(events, "viewed"))
    is_renewed = np.arange(events.shape[1]) % 5 == 0
    events[2, is_renewed] = 10
    renewed = events[:, is_renewed]
    new = dated(renewed[[1, 0, 2]], "sold_to", "product", "shopper") if reverse else dated(renewed, "bought")
    tested = newest_pairs(nights.next(dated(events[:, ~is_renewed], "viewed"), new))
    assert tested
    assert not tested & trained_pairs(first)


@pytest.mark.parametrize("continued", [False, True], ids=["fresh", "continued"])
@pytest.mark.parametrize("twin", ["an older view", "an undated reverse"])
def test_a_pair_that_tonight_trains_on_in_another_relation_is_not_among_the_newest(tmp_path, twin, continued):
    nights, events = Nights(tmp_path), last_rows(log(days=10, size=20_000))
    share = 0.1 if continued else 0.01
    if continued:
        nights.next(dated(events[:, events[2] < 9]), holdout_share=share)
    twins = events[:, (events[2] == 9) & (events[1] % 2 == 0)] - np.array([[0], [0], [5]])
    if twin == "an older view":
        other = dated(twins, "viewed")
    else:
        other = table(twins[[1, 0]], "sold_to", "product", "shopper")
    done = nights.next(dated(events), other, holdout_share=share)
    tested = newest_pairs(done)
    assert len(tested) > 100
    assert not tested & trained_pairs(done)
    assert not tested & pairs_of(rows_of([other]))


def test_a_continued_night_trains_on_all_its_newest_edges_that_are_not_reserved(tmp_path):
    nights, events = Nights(tmp_path), log(days=10, size=20_000)
    nights.next(dated(events[:, events[2] < 9]), holdout_share=0.002)
    trained = trained_pairs(nights.next(dated(events), holdout_share=0.002))
    newest = pairs_of(rows_of([table(events[:2, events[2] == 9])]))
    assert 0.97 < len(newest & trained) / len(newest) < 1


def test_a_night_with_a_wrong_date_does_not_end_the_scoring_of_the_newest_edges(tmp_path):
    nights, events = Nights(tmp_path), log(days=43, size=12_000)
    in_2099 = np.array([[0], [0], [47_200]])
    nights.next(dated(np.hstack([events[:, events[2] <= 40], in_2099])))
    nights.next(dated(events[:, events[2] <= 41]))
    assert holdout(nights.next(dated(events))).newest.edges > 20


@pytest.mark.parametrize("days", [[41], [45], [405], [405] * 600, [2_932_896] * 500, 41 + 9 * np.arange(30)])
def test_a_few_wrong_dates_change_no_bias_and_leave_no_night_unscored(tmp_path, days):
    nights, events = Nights(tmp_path), log(days=42, size=12_000)
    sound = events[:, events[2] <= 40]
    wrong = np.stack([np.arange(len(days)), np.full(len(days), 7), days])
    undated = table(wrong[:2], "chose", "shopper", "product")
    expected = Nights(tmp_path / "undated").next(dated(sound), undated)
    done = nights.next(dated(np.hstack([sound, wrong])))
    assert Read(done, "product").popularity == pytest.approx(Read(expected, "product").popularity, abs=0.01)
    assert done.facts("census", "stray_times") == [len(days)]
    assert done.published().manifest.latest == 40 * 86_400
    assert holdout(done).newest.edges > 20
    assert holdout(nights.next(dated(np.hstack([events, wrong])))).newest.edges > 20


@pytest.mark.parametrize("continued", [False, True], ids=["fresh", "continued"])
def test_the_newest_edges_do_not_give_themselves_away(tmp_path, continued):
    """On the last day, everyone fills a basket from one random aisle, with products that never sold well."""
    rng = np.random.default_rng(0)
    shoppers = np.arange(SHOPPERS).repeat(4)
    products = rng.integers(0, 20, SHOPPERS).repeat(4) * 50 + rng.integers(45, 50, len(shoppers))
    baskets = np.stack([shoppers, products, np.full(len(shoppers), 39)])
    nights, share = Nights(tmp_path), 0.1 if continued else 0.002
    if continued:
        nights.next(dated(log(days=39)), holdout_share=share)
    done = nights.next(dated(np.hstack([log(days=39), baskets])), holdout_share=share)
    found = holdout(done).newest
    is_newest = done.output("set_exams", 0, "edges").is_newest
    cosine = done.output("pose_questions", 0).cosines[is_newest].mean()
    if continued:  # What any shopper has in common with any such product gives no basket away.
        queries = published_vectors(done.output("pose_questions", 0).queries[is_newest])
        by_chance = queries.mean(axis=0) @ Read(done, "product").vectors[products].mean(axis=0)
        assert cosine - by_chance < 0.02
        assert by_chance < 0.08
    else:
        assert cosine < 0.06
    assert found.edges > 500
    assert found.recall < 0.05
    assert found.popular_recall < 0.01


def test_a_repeated_purchase_is_no_test_edge(tmp_path):
    events = log(days=30, size=10_000)
    repeats = np.vstack([events[:2], np.full(10_000, 30)])
    assert holdout(embed(tmp_path, dated(np.hstack([events, repeats])))).newest.edges < 10


@pytest.mark.parametrize("days", [[0], [-20_000, 40_000]])
def test_odd_times_still_give_finite_biases(tmp_path, days):
    events = log(size=3000)
    events[2] = np.resize(days, 3000)
    assert np.isfinite(Read(embed(tmp_path, dated(events)), "product").popularity).all()
