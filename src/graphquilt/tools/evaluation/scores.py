"""Score a run against a graph's truth. It looks up samples, so its memory does not grow with the graph."""

import os
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from graphquilt.errors import BadInputError
from graphquilt.kernels.columns import F32, I32, I64, Mask
from graphquilt.kernels.grouping import paired
from graphquilt.kernels.keys import Keys
from graphquilt.published import lookup
from graphquilt.reader import Run
from graphquilt.settings import Frozen
from graphquilt.tools.evaluation import measures
from graphquilt.tools.evaluation.truth import Truth, encoded, integers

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


@dataclass(frozen=True)
class Sample:
    """Some labelled nodes and held-out edges. Nodes are given as rows of `keys`, which are distinct."""

    keys: Keys
    vectors: F32
    partitions: I32
    labelled: I32
    labels: dict[str, I64]
    sources: I32
    targets: I32
    kinds: I64
    """Two edges are of the same kind if they have the same relation and the same type of target."""


def evaluate(run: Run, graph: str | os.PathLike[str]) -> Evaluation:
    truth = Truth(Path(graph), run.manifest.type_names)
    sample = _draw_sample(run, truth)
    vectors = sample.vectors[sample.labelled]
    classified = {level: measures.classified(vectors, labels) for level, labels in sample.labels.items()}
    ranks = measures.reciprocal_ranks(
        sample.vectors, sources=sample.sources, targets=sample.targets, kinds=sample.kinds
    )
    outcomes: dict[str, NDArray[Any]] = {level: right for level, (_, right) in classified.items()}
    outcomes |= {
        "link": ranks,
        "fine_link": _fine_link(sample, truth.communities(sample.keys)),
        "seam_link": ranks[sample.partitions[sample.sources] != sample.partitions[sample.targets]],
        "seam_label": _seam_label(sample),
    }
    bands = []
    if (degrees := truth.degrees(sample.keys)) is not None:
        trials, right = classified["community"]
        bands = _by_degree(
            node_degrees=degrees[sample.labelled[trials]],
            right=right,
            source_degrees=degrees[sample.sources],
            ranks=ranks,
        )
    return Evaluation(
        run_id=run.id,
        scores={name: mean for name, each in outcomes.items() if (mean := _mean(each)) is not None},
        by_degree=bands,
        rings=[] if (rings := truth.rings()) is None else _rings(run, rings),
    )


def _draw_sample(run: Run, truth: Truth) -> Sample:
    labelled = truth.labelled(NODE_SAMPLE)
    held_out = truth.held_out(EDGE_SAMPLE)
    mentions = Keys.joined([truth.keys(labelled), truth.ends(held_out)])
    firsts, nodes = mentions.distinct()
    keys = mentions.take(firsts)
    located = lookup.find(run.blobs, run.manifest, keys)
    if missing := np.count_nonzero(located.rows < 0):
        raise BadInputError(
            f"run {run.id} lacks {missing:,} of {len(keys):,} nodes in the truth: is it of this graph?"
        )
    sources, targets = np.split(nodes[len(labelled) :], 2)
    _, relations = encoded(held_out["relation"])
    levels = [level for level in ("community", "department") if level in labelled.column_names]
    return Sample(
        keys=keys,
        vectors=located.vectors(run.blobs, run.manifest.vector_tables),
        partitions=located.partitions,
        labelled=nodes[: len(labelled)],
        labels={level: integers(labelled[level]) for level in levels},
        sources=sources,
        targets=targets,
        kinds=relations.astype(np.int64) * len(run.types) + keys.types[targets],
    )


def _fine_link(sample: Sample, communities: I64) -> Mask:
    community = communities[sample.targets]
    negatives = sample.targets[measures.next_in_group(paired(sample.kinds, community + 1))]
    valid = (community >= 0) & (negatives != sample.targets)
    return measures.nearer(
        sample.vectors, sample.sources[valid], positives=sample.targets[valid], negatives=negatives[valid]
    )


def _seam_label(sample: Sample) -> Mask:
    """This uses the coarsest labels that are known, since finer classes seldom span partitions."""
    departments = sample.labels.get("department", np.empty(0, np.int64))
    labels = departments if (departments >= 0).any() else sample.labels["community"]
    nodes = sample.labelled[labels >= 0]
    labels = labels[labels >= 0]
    positives = nodes[measures.next_in_group(labels)]
    negatives = nodes[::-1]
    owner = sample.partitions
    valid = (labels != labels[::-1]) & (owner[positives] != owner[nodes]) & (owner[negatives] != owner[nodes])
    return measures.nearer(
        sample.vectors, nodes[valid], positives=positives[valid], negatives=negatives[valid]
    )


def _by_degree(node_degrees: I64, right: Mask, source_degrees: I64, ranks: NDArray[Any]) -> list[DegreeBand]:
    bands = []
    for name, (least, beyond) in zip(DEGREE_BANDS, pairwise([*DEGREE_BANDS.values(), np.inf]), strict=True):
        nodes = (least <= node_degrees) & (node_degrees < beyond)
        edges = (least <= source_degrees) & (source_degrees < beyond)
        if nodes.any() or edges.any():
            bands.append(
                DegreeBand(
                    degree=name,
                    share=_mean(nodes) or 0,
                    community=_mean(right[nodes]),
                    link=_mean(ranks[edges]),
                )
            )
    return bands


def _rings(run: Run, rings: pa.Table) -> list[RingScore]:
    found = []
    types, _ = encoded(rings["type"])
    for name in sorted(types):
        members = rings.filter(pc.equal(rings["type"].cast(pa.string()), name))
        ids = members["id"].to_pylist()
        ring = integers(members["ring"])
        ring_of = dict(zip(ids, ring.tolist(), strict=True))
        _, position, sizes = np.unique(ring, return_inverse=True, return_counts=True)
        findable = (sizes[position] - 1).clip(max=RING_NEIGHBOURS)
        tried = np.random.default_rng(0).permutation(np.flatnonzero(findable))[:RING_SAMPLE]
        if not len(tried):
            continue
        vectors = run.vectors(name, [ids[at] for at in tried])
        recalls = []
        for at, near in zip(tried, run.nearest(vectors, name, RING_NEIGHBOURS + 1, exact=True), strict=True):
            others = [other.id for other in near if other.id != ids[at]][:RING_NEIGHBOURS]
            recalls.append(sum(ring_of.get(other) == ring[at] for other in others) / findable[at])
        found.append(RingScore(type=name, members=len(tried), recall=round(float(np.mean(recalls)), 4)))
    return found


def _mean(outcomes: NDArray[Any]) -> float | None:
    return round(float(outcomes.mean()), 4) if len(outcomes) else None
