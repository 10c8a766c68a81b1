"""Steps with random rows, laid on the runs of `published_runs`, and a model of what readers must get."""

from contextlib import closing
from typing import NamedTuple

import numpy as np
import pyarrow as pa

import graphquilt
from graphquilt.home import Home
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.quantization import encode, normalise
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import POPULARITY_SCALE
from graphquilt.pin import connected
from graphquilt.published import lookup
from graphquilt.published.format import Manifest, NodeType, published_vectors
from graphquilt.published.overlay import Touched, read_contents
from graphquilt.published.scan import vectors_of
from graphquilt.runs.stepping import StepWriter
from graphquilt.runs.steps import Steps


class Row(NamedTuple):
    vector: bytes
    degree: int


def rows_of(run) -> dict:
    """By type and id. No node comes twice."""
    pairs = [
        ((type, id), Row(vector.tobytes(), degree))
        for batch in run.scan()
        for type, id, degree, vector in zip(
            *(batch[name].to_pylist() for name in ("type", "id", "degree")), vectors_of(batch), strict=True
        )
    ]
    assert len(pairs) == len(dict(pairs)) == sum(kind.nodes for kind in run.types.values())
    return dict(pairs)


def current_rows(home) -> dict:
    with graphquilt.open(home) as run:
        return rows_of(run)


def add_step(writer, blobs, tip, ids_by_type, *, seed, relation="viewed", latest=0, **options):
    """Give these nodes random vectors. Returns the new tip, or None, and their rows."""
    contents, night = read_contents(blobs, tip.record.contents), Manifest.read(blobs, tip.night.manifest)
    types = {kind.name: kind for kind in contents.types}
    for name, ids in ids_by_type.items():
        types.setdefault(name, NodeType(name=name, textual=isinstance(ids[0], str), nodes=0))
    keys = Keys.joined(
        [
            Keys.of(
                np.full(len(ids), list(types).index(name), np.int32),
                pa.array(ids, pa.large_string() if types[name].textual else pa.int64()),
            )
            for name, ids in ids_by_type.items()
        ]
    )
    known = np.flatnonzero(keys.types < len(contents.types))
    is_new, tables, rows = np.ones(len(keys), bool), *np.full((2, len(keys)), -1, np.int32)
    is_new[known] = lookup.find(blobs, contents, keys.take(known)).rows < 0
    known = np.flatnonzero(keys.types < len(night.types))
    tables[known], rows[known], *_ = lookup.find(blobs, night, keys.take(known))
    added = np.bincount(keys.types[is_new], minlength=len(types)).tolist()

    rng = np.random.default_rng(seed)
    codes = encode(rng.standard_normal((len(keys), 128), np.float32))
    normalise(codes)
    relations = list(dict.fromkeys([*contents.relations, relation]))
    counts = rng.integers(1, 5000, len(keys))
    degrees = Degrees(np.ones_like(counts), np.full(len(keys), relations.index(relation), np.int32), counts)
    popularity = Degrees(degrees.relation_counts, degrees.relations, counts * POPULARITY_SCALE)
    base_bias = np.zeros(len(keys), np.float32)
    touched = Touched(keys, codes, codes, base_bias, degrees, popularity, tables.clip(min=0), tables, rows)
    kinds = [
        kind.model_copy(update={"nodes": kind.nodes + more})
        for kind, more in zip(types.values(), added, strict=True)
    ]
    names = [(name, id) for name, ids in ids_by_type.items() for id in ids]
    written = map(Row, (vector.tobytes() for vector in published_vectors(codes)), counts.tolist())
    tip = writer.add(
        tip, touched, types=kinds, relations=relations, latest=latest, edges=len(keys), **options
    )
    return tip, dict(zip(names, written, strict=True))


def step(home, seed=0, *, followed=False, latest=0, run_id=None, relation="viewed", **ids_by_type):
    """Returns its ID, and the rows that it has changed."""
    with (
        connected(Home(home)) as (ledger, blobs),
        closing(StepWriter(ledger, blobs, followed=followed)) as writer,
    ):
        options = {"seed": seed, "latest": latest, "run_id": run_id, "relation": relation}
        tip, rows = add_step(writer, blobs, Steps(ledger).tip(), ids_by_type, **options)
    return tip.step.id, rows
