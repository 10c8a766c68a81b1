"""Are businesses that have only their categories recommended, and what does that cost the others?

    python -m benchmarks unsold GRAPHS/yelp --seeds 1 2 3

Every review of 500 businesses is removed. `Places` is their share, with the few that never had a review, of
every other user's top 50. `Among the new` is the Recall@20 of the removed reviews if only those compete.
Its baseline offers the businesses of the best-selling categories, weighed by how often the user reviews
in each. The last columns are Recall@20 on the graph's held-out reviews, over that without the lift.
"""

import importlib
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

import graphquilt
from benchmarks.common import make_parser, print_table
from graphquilt.kernels.columns import F32, Mask

NEW = 500


def top(scores: F32, k: int) -> Mask:
    chosen = np.zeros(scores.shape, np.bool_)
    np.put_along_axis(chosen, np.argpartition(-scores, k, axis=1)[:, :k], True, axis=1)
    return chosen


def recall(offered: Mask, wanted: Mask) -> float:
    asked = wanted.any(axis=1)
    return float(((offered & wanted).sum(axis=1)[asked] / wanted.sum(axis=1)[asked]).mean())


def by_lightfm(reviews: pd.DataFrame, users: pd.Index, businesses: pd.Index, categories: F32) -> F32:
    """Its businesses are their categories alone."""
    from scipy import sparse

    everyone = pd.Index(reviews.src.unique())
    pairs = everyone.get_indexer(reviews.src), businesses.get_indexer(reviews.dst)
    features = sparse.csr_matrix(categories / categories.sum(axis=1, keepdims=True).clip(min=1))
    model = importlib.import_module("lightfm").LightFM(64, loss="warp", random_state=0)
    model.fit(
        sparse.coo_matrix((np.ones(len(reviews)), pairs), (len(everyone), len(businesses))),
        item_features=features,
        epochs=20,
    )
    biases, vectors = model.get_item_representations(features)
    return np.asarray(model.user_embeddings[everyone.get_indexer(users)] @ vectors.T + biases)


def measure(graph: Path, home: str, seed: int, partitions: int, *, with_peer: bool) -> dict[str, object]:
    edges = pd.read_parquet(graph / "edges")
    held_out = pd.read_parquet(graph / "truth/heldout.parquet").query("relation == 'reviewed'")
    reviews, listed = (edges[edges.relation == name] for name in ("reviewed", "in_category"))
    counts = reviews.dst.value_counts().sort_index()
    rng = np.random.default_rng(seed)
    new = rng.choice(counts.index[(counts >= 6) & counts.index.isin(listed.src)], NEW, replace=False)
    removed = reviews[reviews.dst.isin(new)]
    catalogue = listed.groupby("src").dst.agg(list).rename("category").reset_index()
    described = graphquilt.Table(catalogue, id="src", type="business", attributes=["category"])
    kept = edges.drop(removed.index).drop(listed.index)
    run = graphquilt.embed([kept, described], home, partitions=partitions, workers=3, seed=seed)

    users = pd.Index(np.unique(reviews.drop(removed.index).src)[::2])
    businesses = pd.Index(np.union1d(reviews.dst, listed.src))

    def matrix(some: pd.DataFrame) -> Mask:
        some = some[some.src.isin(users)]
        pairs = np.zeros((len(users), len(businesses)), np.bool_)
        pairs[users.get_indexer(some.src), businesses.get_indexer(some.dst)] = True
        return pairs

    seen, later = matrix(reviews.drop(removed.index)), matrix(held_out)
    scores = run.queries("user", users) @ run.vectors("business", businesses).T
    scores = np.where(seen, -np.inf, scores + run.biases("business", businesses, "reviewed"))
    sales = run.degrees("business", businesses, "reviewed")
    lift = sum(each.amount for each in run.manifest.lifts if each.relation == "reviewed")
    unlifted = scores - lift * (sales == 0)

    is_new = businesses.isin(new)
    categories = pd.crosstab(listed.src, listed.dst).reindex(businesses, fill_value=0).to_numpy(np.float32)
    liking = seen @ categories * (sales @ categories / categories.sum(axis=0))
    baseline = liking @ categories[is_new].T + rng.random((len(users), NEW)) / 1000
    wanted = matrix(removed)[:, is_new]
    ours, plain = top(scores, 20), top(unlifted, 20)
    peer = {}
    if with_peer:
        theirs = by_lightfm(reviews.drop(removed.index), users, businesses, categories)
        peer["LightFM"] = f"{recall(top(theirs[:, is_new], 20), wanted):.3f}"
    return {
        "seed": seed,
        "places": " -> ".join(
            f"{top(each, 50)[:, sales == 0].sum() / 50 / len(users):.2%}" for each in (unlifted, scores)
        ),
        "of the 500, shown": top(scores, 50)[:, is_new].any(axis=0).sum(),
        "among the new": f"{recall(top(scores[:, is_new], 20), wanted):.3f}",
        "baseline": f"{recall(top(baseline, 20), wanted):.3f}",
        **peer,
        "recall, all": f"{recall(ours, later) / recall(plain, later):.4f}",
        "recall, the others": f"{recall(ours, later & ~is_new) / recall(plain, later & ~is_new):.4f}",
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("graph", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--partitions", type=int, default=8)
    parser.add_argument("--lightfm", action="store_true", help="needs the package lightfm-next")
    options = parser.parse_args()
    rows = []
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as home:
            rows.append(measure(options.graph, home, seed, options.partitions, with_peer=options.lightfm))
    print_table(rows)
