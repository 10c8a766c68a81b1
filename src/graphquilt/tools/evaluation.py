"""Score a run against a graph's truth. It looks up samples, so its memory does not grow with the graph.

Each measure gives every trial's outcome. Nodes are rows of `vectors`, and are listed in a random order.

No file of the truth is held whole, so they may be of any size.

GRAPH/truth/labels.parquet    type, id, community and optionally department; negative where unknown
GRAPH/truth/heldout.parquet   edges that the graph lacks: src_type, src, relation, dst_type, dst
GRAPH/truth/rings.parquet     optional: type, id, ring
"""

import os
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
from numpy.typing import NDArray

from graphquilt.errors import BadInputError
from graphquilt.inputs.schema import as_bad_input
from graphquilt.kernels.columns import F32, F64, I32, I64, Mask
from graphquilt.kernels.grouping import paired
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.linalg import row_dots, unit
from graphquilt.paths import local_path
from graphquilt.published import lookup
from graphquilt.published.format import BiasFormula
from graphquilt.reader import Run
from graphquilt.settings import Frozen

NEGATIVES: Final = 100
_FEWEST_EXAMPLES: Final = 5
_TRIALS_AT_ONCE: Final = 2048
_BLOCK: Final = 64
"""So many edges share one draw of negatives."""
_TIE: Final = 1e-6
"""A tie counts as a loss, so vectors that have collapsed to one point earn nothing."""

NODE_SAMPLE: Final = 400_000
EDGE_SAMPLE: Final = 100_000
RING_SAMPLE: Final = 500
RING_NEIGHBOURS: Final = 10
DEGREE_BANDS: Final = {"0": 0, "1-2": 1, "3-5": 3, "6-10": 6, "11-30": 11, "31-100": 31, "101+": 101}
"""The name of each band, and its least degree."""

MEANINGS: Final = {
    "community": "nodes nearest to their own community's centroid",
    "department": "nodes nearest to their own department's centroid",
    "link": f"mean reciprocal rank of a held-out edge among {NEGATIVES} negatives (chance 0.05)",
    "fine_link": "held-out edges that beat a negative from the same community (chance 0.5)",
    "seam_link": "link, where the two ends lie in different partitions",
    "seam_label": "nodes nearer to their own label than to another, across partitions (chance 0.5)",
}
RING_MEANING: Final = "members of a node's own fraud ring among its ten nearest"
_COLUMNS = {
    "labels": ["type", "id", "community"],
    "heldout": ["src_type", "src", "relation", "dst_type", "dst"],
    "rings": ["type", "id", "ring"],
}


class Truth:
    def __init__(self, graph: Path, type_names: Sequence[str]) -> None:
        self._folder = local_path(graph, "a graph's truth must be in a local folder") / "truth"
        self._type_names = type_names
        self._rng = np.random.default_rng(0)

    def sample(self, name: str, count: int, where: ds.Expression | None = None) -> pa.Table:
        """Up to `count` random rows, in random order. Each batch is sampled as it is read, to save memory."""
        with self._opened(name) as dataset:
            share = 1.05 * count / max(1, dataset.count_rows(filter=where))
            batches = dataset.to_batches(filter=where, batch_readahead=1)
            thinned = (batch.filter(self._rng.random(len(batch)) < share) for batch in batches)
            table = pa.Table.from_batches(thinned, dataset.schema).unify_dictionaries()
        return table.take(self._rng.permutation(len(table))[:count])

    def rings(self) -> pa.Table | None:
        if not (self._folder / "rings.parquet").exists():
            return None
        with self._opened("rings") as dataset:
            return dataset.to_table()

    def communities(self, nodes: Keys, ids: pa.ChunkedArray) -> I64:
        """The community of each of these distinct nodes that has one of these ids, or else -1."""
        with self._opened("labels") as dataset:
            labels = dataset.to_table(filter=ds.field("id").isin(ids))
        rows = nodes.find(self.keys(labels))
        communities = np.full(len(nodes), -1)
        communities[rows[rows >= 0]] = integers(labels["community"])[rows >= 0]
        return communities

    def keys(self, table: pa.Table, type_column: str = "type", id_column: str = "id") -> Keys:
        names = table[type_column].cast(pa.string())
        types = pc.index_in(names, pa.array(self._type_names))
        if types.null_count:
            unknown = names.filter(types.is_null())[0]
            raise BadInputError(f"{self._folder} is not of this run's graph, which has no type '{unknown}'")
        ids = table[id_column]
        ids = ids.cast(pa.int64() if pa.types.is_integer(ids.type) else pa.large_string())
        return Keys.of(np.array(types), ids.combine_chunks())

    @contextmanager
    def _opened(self, name: str) -> Iterator[ds.Dataset]:
        file = self._folder / f"{name}.parquet"
        if not file.is_file():
            raise BadInputError(
                f"{file}: no such file; `graphquilt synth` makes a graph with its truth, "
                "and a lake's with --only-truth. "
                "For the scores that every run gives itself, use `graphquilt status`"
            )
        with as_bad_input(str(file)):
            dataset = ds.dataset(file)
            if missing := set(_COLUMNS[name]) - set(dataset.schema.names):
                raise ValueError(f"there is no column {min(missing)!r}")
            yield dataset


def integers(column: pa.ChunkedArray) -> I64:
    return np.asarray(column.cast(pa.int64()).fill_null(-1))


def classified(vectors: F32, nodes: I32, labels: I64) -> tuple[I32, Mask]:
    """Compute each class's centroid from half of the nodes, and classify the other half by the nearest one.

    Returns the nodes that were classified, and whether each was given its true class.
    """
    rows = np.flatnonzero(labels >= 0)
    examples, trials = np.split(rows, [len(rows) // 2])
    classes, class_of, sizes = np.unique(labels[examples], return_inverse=True, return_counts=True)
    sums = np.zeros((len(classes), vectors.shape[1]), np.float32)
    np.add.at(sums, class_of, vectors[nodes[examples]])
    classes = classes[sizes >= _FEWEST_EXAMPLES]
    centroids = unit(sums[sizes >= _FEWEST_EXAMPLES])
    trials = trials[np.isin(labels[trials], classes)]
    nearest = np.empty_like(trials)
    for start in range(0, len(trials), _TRIALS_AT_ONCE):
        some = slice(start, start + _TRIALS_AT_ONCE)
        nearest[some] = (vectors[nodes[trials[some]]] @ centroids.T).argmax(1)
    return nodes[trials], classes[nearest] == labels[trials]


def reciprocal_ranks(vectors: F32, sources: I32, targets: I32, kinds: I64) -> F64:
    """The reciprocal rank of each edge's target among negatives.

    The negatives are the targets of other edges of the same kind, so popularity alone gives no advantage.
    """
    rng = np.random.default_rng(0)
    ranks = np.ones(len(sources))
    true = row_dots(vectors[sources], vectors[targets])
    for kind in np.unique(kinds):
        edges = np.flatnonzero(kinds == kind)
        for start in range(0, len(edges), _BLOCK):
            some = edges[start : start + _BLOCK]
            negatives = targets[rng.choice(edges, NEGATIVES)]
            ahead = vectors[sources[some]] @ vectors[negatives].T + _TIE >= true[some, None]
            ranks[some] += np.count_nonzero(ahead & (negatives != targets[some, None]), axis=1)
    return 1 / ranks


def fine_link(vectors: F32, sources: I32, targets: I32, kinds: I64, communities: I64) -> Mask:
    """Whether each edge beats the target of another of its kind, in its own target's community."""
    negatives = targets[_next_in_group(paired(kinds, communities + 1))]
    valid: Mask = (communities >= 0) & (negatives != targets)
    return _nearer(vectors, sources, positives=targets, negatives=negatives)[valid]


def seam_label(vectors: F32, owners: I32, nodes: I32, labels: I64) -> Mask:
    """Whether each node is nearer to its own label than to another, in a pair from other partitions."""
    positives = nodes[_next_in_group(labels)]
    negatives = nodes[::-1]
    valid: Mask = (
        (labels != labels[::-1]) & (owners[positives] != owners[nodes]) & (owners[negatives] != owners[nodes])
    )
    return _nearer(vectors, nodes, positives=positives, negatives=negatives)[valid]


def _nearer(vectors: F32, nodes: I32, positives: I32, negatives: I32) -> Mask:
    """Whether each node is nearer to its positive than to its negative."""
    own = vectors[nodes]
    return row_dots(own, vectors[positives]) > row_dots(own, vectors[negatives]) + _TIE


def _next_in_group(groups: I64) -> I64:
    """For each row, the next row of its group. The last gets the first, so a lone row gets itself."""
    order = np.argsort(groups, kind="stable")
    _, starts, sizes = np.unique(groups[order], return_index=True, return_counts=True)
    following = np.arange(1, len(order) + 1)
    following[starts + sizes - 1] = starts
    partners = np.empty_like(order)
    partners[order] = order[following]
    return partners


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
    vectors = located.vectors(run.blobs, run.manifest)
    owners = located.partitions

    labels = integers(labelled["community"])
    trials, right = classified(vectors, nodes, labels)
    outcomes: dict[str, NDArray[Any]] = {"community": right}
    if "department" in labelled.column_names:
        departments = integers(labelled["department"])
        _, outcomes["department"] = classified(vectors, nodes, departments)
        if (departments >= 0).any():
            labels = departments  # The seams need coarse labels, since fine classes seldom span partitions.

    # Two edges are of the same kind if they have the same relation and the same type of target.
    relations = held_out["relation"].combine_chunks().dictionary_encode().indices
    kinds = np.array(relations, np.int64) * len(run.types) + keys.types[targets]
    ranks = reciprocal_ranks(vectors, sources, targets, kinds)
    communities = truth.communities(keys, held_out["dst"])[targets]
    outcomes |= {
        "link": ranks,
        "fine_link": fine_link(vectors, sources, targets, kinds, communities),
        "seam_link": ranks[owners[sources] != owners[targets]],
        "seam_label": seam_label(vectors, owners, nodes[labels >= 0], labels[labels >= 0]),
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
