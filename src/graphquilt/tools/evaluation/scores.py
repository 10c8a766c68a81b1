"""Score a run against a graph's truth. It looks up samples, so its memory does not grow with the graph."""

import os
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
from numpy.typing import NDArray

from graphquilt.errors import BadInputError
from graphquilt.kernels.keys import Keys
from graphquilt.published import lookup
from graphquilt.published.format import BiasFormula
from graphquilt.reader import Run
from graphquilt.settings import Frozen
from graphquilt.tools.evaluation import measures
from graphquilt.tools.evaluation.truth import Truth, integers

NODE_SAMPLE: Final = 400_000
EDGE_SAMPLE: Final = 100_000
RING_SAMPLE: Final = 500
RING_NEIGHBOURS: Final = 10
DEGREE_BANDS: Final = {"0": 0, "1-2": 1, "3-5": 3, "6-10": 6, "11-30": 11, "31-100": 31, "101+": 101}
"""The name of each band, and its least degree."""

MEANINGS: Final = {
    "community": "nodes nearest to their own community's centroid",
    "department": "nodes nearest to their own department's centroid",
    "link": f"mean reciprocal rank of a held-out edge among {measures.NEGATIVES} negatives (chance 0.05)",
    "fine_link": "held-out edges that beat a negative from the same community (chance 0.5)",
    "seam_link": "link, where the two ends lie in different partitions",
    "seam_label": "nodes nearer to their own label than to another, across partitions (chance 0.5)",
}
RING_MEANING: Final = "members of a node's own fraud ring among its ten nearest"


class DegreeBand(Frozen):
    degree: str
    share: float
    """The share of the labelled nodes whose degree is in this band."""
    community: float | None
    link: float | None
    """The score over the held-out edges whose source has a degree in this band."""


class RingScore(Frozen):
    type: str
    members: int
    """How many ring members were sampled."""
    recall: float
    """How many of a member's ten nearest nodes are in its ring, as a share of the most that could be."""


class Evaluation(Frozen):
    run_id: str
    scores: dict[str, float]
    """The scores that `MEANINGS` describes, less any that cannot be measured on this graph and run."""
    by_degree: list[DegreeBand]
    rings: list[RingScore]


def evaluate(run: Run, graph: str | os.PathLike[str]) -> Evaluation:
    # Sample some labelled nodes and held-out edges. From here on, a node is a row of `keys`.
    truth = Truth(Path(graph), run.manifest.type_names)
    labelled = truth.sample("labels", NODE_SAMPLE, where=ds.field("community") >= 0)
    held_out = truth.sample("heldout", EDGE_SAMPLE)
    mentions = Keys.joined(
        [
            truth.keys(labelled),
            truth.keys(held_out, "src_type", "src"),
            truth.keys(held_out, "dst_type", "dst"),
        ]
    )
    firsts, rows = mentions.distinct()
    keys = mentions.take(firsts)
    nodes, sources, targets = np.split(rows, [len(labelled), len(labelled) + len(held_out)])

    located = lookup.find(run.blobs, run.manifest, keys, BiasFormula.of(run.manifest, relation=None))
    if missing := np.count_nonzero(located.rows < 0):
        raise BadInputError(
            f"run {run.id} lacks {missing:,} of {len(keys):,} nodes in the truth: is it of this graph?"
        )
    vectors = located.vectors(run.blobs, run.manifest.vector_tables)
    owners = located.partitions

    labels = integers(labelled["community"])
    trials, right = measures.classified(vectors, nodes, labels)
    outcomes: dict[str, NDArray[Any]] = {"community": right}
    if "department" in labelled.column_names:
        departments = integers(labelled["department"])
        _, outcomes["department"] = measures.classified(vectors, nodes, departments)
        if (departments >= 0).any():
            labels = departments  # The seams need coarse labels, since fine classes seldom span partitions.

    # Two edges are of the same kind if they have the same relation and the same type of target.
    relations = held_out["relation"].combine_chunks().dictionary_encode().indices
    kinds = np.array(relations, np.int64) * len(run.types) + keys.types[targets]
    ranks = measures.reciprocal_ranks(vectors, sources, targets, kinds)
    communities = truth.communities(keys, held_out["dst"])[targets]
    outcomes |= {
        "link": ranks,
        "fine_link": measures.fine_link(vectors, sources, targets, kinds, communities),
        "seam_link": ranks[owners[sources] != owners[targets]],
        "seam_label": measures.seam_label(vectors, owners, nodes[labels >= 0], labels[labels >= 0]),
    }

    band_of = np.digitize(located.degrees, list(DEGREE_BANDS.values()))
    bands = []
    for band, name in enumerate(DEGREE_BANDS, start=1):
        in_band = band_of[trials] == band
        link = _mean(ranks[band_of[sources] == band])
        if in_band.any() or link is not None:
            bands.append(
                DegreeBand(degree=name, share=_mean(in_band) or 0, community=_mean(right[in_band]), link=link)
            )
    rings = truth.rings()
    return Evaluation(
        run_id=run.id,
        scores={name: mean for name, each in outcomes.items() if (mean := _mean(each)) is not None},
        by_degree=bands,
        rings=list(_ring_scores(run, rings)) if rings else [],
    )


def _ring_scores(run: Run, rings: pa.Table) -> Iterator[RingScore]:
    for name in sorted(rings["type"].unique().to_pylist()):
        members = rings.filter(ds.field("type") == name).to_pydict()
        ring_of = dict(zip(members["id"], members["ring"], strict=True))
        sizes = Counter(members["ring"])
        tried = [id for id, ring in ring_of.items() if sizes[ring] > 1]
        np.random.default_rng(0).shuffle(tried)
        recalls = []
        found = run.similar(name, tried[:RING_SAMPLE], k=RING_NEIGHBOURS, exact=True)
        for id, nearest in zip(found.sources, found, strict=True):
            fellows = sum(ring_of.get(other.id) == ring_of[id] for other in nearest)
            recalls.append(fellows / min(sizes[ring_of[id]] - 1, RING_NEIGHBOURS))
        if (recall := _mean(np.array(recalls))) is not None:
            yield RingScore(type=name, members=len(recalls), recall=recall)


def _mean(outcomes: NDArray[Any]) -> float | None:
    return round(float(outcomes.mean()), 4) if len(outcomes) else None
