"""Wrecking a night's edges, and comparing one night's run with the last."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.kernels.columns import F64, I64
from graphquilt.method import tuning
from graphquilt.pipeline.facts import RunFacts
from graphquilt.runs.checks import Figures, concerns
from graphquilt.settings import CheckSettings
from support.inprocess import Published, Run
from support.recommending import Questions, biases, questions

Row = dict[str, object]
Recalls = dict[str, F64]
"""By the name of a subset of the edges: a row for each run that is compared, and a column for each source."""


def _with_targets(edges: pa.Table, change: Callable[[I64], I64]) -> pa.Table:
    """Change the target ids of the commonest type of target."""
    types = edges["dst_type"].cast(pa.string())
    commonest = max(pc.value_counts(types).to_pylist(), key=lambda each: each["counts"])["values"]
    rows = pc.equal(types, commonest).to_numpy()
    ids = edges["dst"].to_numpy().copy()
    ids[rows] = change(ids[rows])
    return edges.set_column(edges.column_names.index("dst"), "dst", pa.array(ids))


def broken_join(edges: pa.Table, share: float) -> pa.Table:
    return _with_targets(edges, lambda ids: ids * (np.random.default_rng(0).random(len(ids)) >= share))


def permuted(edges: pa.Table, share: float = 1) -> pa.Table:
    def permute(ids: I64) -> I64:
        distinct, places = np.unique(ids, return_inverse=True)
        chosen = np.random.default_rng(1).random(len(distinct)) < share
        distinct[chosen] = np.random.default_rng(0).permutation(distinct[chosen])
        return distinct[places]

    return _with_targets(edges, permute)


def rekeyed(edges: pa.Table, every: int) -> pa.Table:
    """One target in `every` has an id that no other night knows."""
    return _with_targets(edges, lambda ids: np.where(ids % every, ids, ids + 10**12))


def shuffled(edges: pa.Table, share: float) -> pa.Table:
    """That share of the rows has the target of some other row."""
    random = np.random.default_rng(0)
    return _with_targets(
        edges, lambda ids: np.where(random.random(len(ids)) < share, random.permutation(ids), ids)
    )


def repeated(edges: pa.Table, share: float) -> pa.Table:
    """That share of the rows is replaced by repeats of the others."""
    kept = np.random.default_rng(0).permutation(len(edges))[: round((1 - share) * len(edges))]
    return edges.take(np.resize(kept, len(edges)))


WRECKS: dict[str, Callable[[pa.Table], pa.Table]] = {
    "every target is 0": partial(broken_join, share=1),
    "a tenth of the targets are 0": partial(broken_join, share=0.1),
    "targets permuted": permuted,
    "three tenths of the targets permuted": partial(permuted, share=0.3),
    "every target has another id": partial(rekeyed, every=1),
    "half of the targets have another id": partial(rekeyed, every=2),
    "nine tenths repeat the rest": partial(repeated, share=0.9),
    "three tenths repeat the rest": partial(repeated, share=0.3),
    "every row twice": lambda edges: pa.concat_tables([edges, edges]),
}


def figures(done: Run) -> Figures:
    found = Figures.of(RunFacts.model_validate(done.results["write_manifest"][0].facts))
    return found if done.spec.continues else replace(found, unrelated="it started afresh")


def cosine_of_returning_nodes(before: Published, after: Published) -> float:
    rows = before.keys.find(after.keys)
    return float(np.einsum("ij,ij->i", before.vectors[rows[rows >= 0]], after.vectors[rows >= 0]).mean())


def cosine_after_best_rotation(before: Published, after: Published) -> float:
    """The most that one rigid rotation of all the vectors could make of that cosine."""
    rows = before.keys.find(after.keys)
    products = before.vectors[rows[rows >= 0]].T @ after.vectors[rows >= 0]
    return float(np.linalg.svd(products, compute_uv=False).sum() / np.count_nonzero(rows >= 0))


def own_recall(done: Run) -> float:
    return round(float(done.facts("score", "recall")[0] or 0), 3)


def health(last: Run, tonight: Run) -> Row:
    arcs, errors = 2 * np.array(tonight.facts("train", "edges")), tonight.facts("train", "errors")
    work = arcs + tuning.WORK_OF_A_NODE * np.array(tonight.facts("train", "nodes"))
    trained_arcs = sum(tonight.facts("pack", "arcs"))
    trouble = concerns(figures(tonight), figures(last), CheckSettings())
    trouble += ["replanned"] * (tonight.spec.continuation != "full")
    trouble += ["retrained"] * any(len(each) > 1 for each in errors)
    return {
        "cosine": round(cosine_of_returning_nodes(last.published(), tonight.published()), 3),
        "trained": round(trained_arcs / int(arcs.sum()), 3),
        "cut": round(sum(tonight.facts("pack", "cut_arcs")) / max(trained_arcs, 1), 3),
        "balance": f"{work.min() / work.mean():.2f} to {work.max() / work.mean():.2f}",
        "worst_error": round(max(each[0] for each in errors), 2),
        "own_recall": own_recall(tonight),
        "trouble": "; ".join(trouble),
    }


def recalls(graph: Path, last: Run, runs: list[Run], sources: int) -> Recalls:
    """Ask all the runs, which are of the same graph, the same questions."""
    published = [each.published() for each in runs]
    new = last.published().keys.find(published[0].keys) < 0
    asked, answers = questions(graph, published[0], sources, new), []
    for done, its in zip(runs, published, strict=True):
        rows = its.keys.find(published[0].keys)
        scoring = its.vectors[rows], biases(done.blobs, its)[rows], done.processes
        answers.append([kind.found(*scoring) for kind in asked])
    subsets = {
        "recall": [kind.sampled for kind in asked],
        "new_source": [new[kind.src] for kind in asked],
        "new_target": [new[kind.dst] for kind in asked],
    }
    return {
        name: np.stack(
            [np.concatenate(list(map(Questions.recalls, asked, each, counted))) for each in answers]
        )
        for name, counted in subsets.items()
    }
