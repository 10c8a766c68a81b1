"""Frame: train the small graph of landmarks once. Its vectors are the common space.

A quick *sketch* seeds the cut, so that the frame's training runs beside the cut and not before it.
"""

import numpy as np

from graphquilt.numerics import codes, handles, landmarks, partitioning, sketching
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.chance import derive
from graphquilt.numerics.grouping import bounds_of
from graphquilt.numerics.kernel import I32, I64, U8
from graphquilt.pipeline import exchange, history
from graphquilt.pipeline.history import History
from graphquilt.pipeline.index import landmark_counts
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.tasks import Result, Task

_LEAST_AGREEMENT = 0.2
"""Between last night's vectors and tonight's links. With less, the run starts afresh."""
_MOST_NEW_FOR_SAME_CUT = 0.1
"""The share of the nodes that may be new, if last night's cut is to be kept."""


def link(task: Task) -> Result:
    """For one shard: keep each landmark's strongest links."""
    count = landmark_counts(task)[task.index]
    received = exchange.receive(task, "collect.companions")
    links = landmarks.strongest_links(received.next(), received.next(np.int64), count)
    own, past = exchange.load(task, task.own_of("number.handles")).next(np.int64), History.load(task)
    returning = count if task.spec.previous else 0
    last_night = history.saved_codes(task, past.partitions[:returning], past.seats[:returning])
    return Result(
        blobs={
            "links": exchange.put_rows(task, links),
            "landmarks": exchange.save(task, own[:count], links, last_night),
        },
        facts={"nodes": len(own), "new": int((past.seats == history.NEW).sum())},
    )


def _landmark_graph(task: Task) -> tuple[I64, Arcs, U8]:
    """Every landmark's handle, the links, and last night's vectors if there was a last night."""
    stored = exchange.load(task, *task.all_of("link.landmarks"))
    known = stored.next(np.int64)
    links = stored.next(np.int64).reshape(-1, landmarks.LINKS)
    return known, landmarks.web(links, known, bounds_of(landmark_counts(task))), exchange.next_codes(stored)


def _last_cut_will_do(task: Task) -> bool:
    same_count = len(history.previous(task).partitions) == layout(task.spec).partitions
    return same_count and task.total("link", "new") <= _MOST_NEW_FOR_SAME_CUT * task.total("link", "nodes")


def _seeds(task: Task, known: I64, arcs: Arcs, vectors: U8) -> I32:
    seed, partitions = derive(task.spec.settings.seed, "seeds"), layout(task.spec).partitions
    work = np.sqrt(handles.degrees(known)).astype(np.int64)
    regions = sketching.regions(arcs, vectors, handles.types(known), task.threads)
    rough = partitioning.bisect(regions, work, partitions, seed)
    return partitioning.refine(arcs, rough, work, partitions, seed)


def sketch(task: Task) -> Result:
    """Place the landmarks roughly, or where they were last night, and deal them to partitions."""
    known, arcs, vectors = _landmark_graph(task)
    names, seed = handles.numbers(known), derive(task.spec.settings.seed, "sketch")
    # Ids alone do not show that this is the same graph: last night's vectors must suit tonight's links.
    agreement = sketching.agreement(arcs, vectors, handles.types(known)) if task.spec.previous else 0.0
    continued = agreement > _LEAST_AGREEMENT
    if continued:
        vectors = sketching.place_newcomers(arcs, vectors, names, seed)
    else:
        vectors = sketching.sketch(arcs, names, seed, task.threads)
    same_cut = continued and _last_cut_will_do(task)
    seeds = np.zeros(len(known), np.int32) if same_cut else _seeds(task, known, arcs, vectors)
    return Result(
        blobs={
            "vectors": exchange.put_rows(task, vectors),
            "seeds": exchange.send(task, [(seeds, bounds_of(landmark_counts(task)))]),
        },
        facts={"agreement": round(agreement, 3), "continued": continued, "same_cut": same_cut},
    )


def train_frame(task: Task) -> Result:
    """Train the landmarks on their links, starting from the sketch."""
    known, arcs, last_night = _landmark_graph(task)
    start = codes.decode(exchange.read_rows(task.blobs, *task.all_of("sketch.vectors")))
    continued = task.every["sketch"][0].facts["continued"]
    new = codes.are_zero(last_night) if continued else np.ones(len(known), np.bool_)
    seed = task.spec.settings.seed
    table = codes.encode(landmarks.train_frame(arcs, known, start, new, seed, task.threads))
    by_shard = bounds_of(landmark_counts(task)) * codes.WIDTH_8
    return Result(blobs={"vectors": exchange.send(task, [(table.reshape(-1), by_shard)])})


def spread(task: Task) -> Result:
    """For one shard: its part of the frame. Every partition reads the frame, so it lies on many disks."""
    table = exchange.next_codes(exchange.receive(task, "frame.vectors"))
    own = exchange.load(task, task.own_of("link.landmarks")).next(np.int64)
    return Result(
        blobs={"vectors": exchange.put_rows(task, table), "handles": exchange.put_rows(task, own[:, None])}
    )
