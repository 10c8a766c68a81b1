"""Frame: train the small graph of landmarks once. Its vectors are the common space.

A quick *sketch* seeds the cut, so that the frame's training runs beside the cut and not before it.
"""

import numpy as np

from graphquilt.numerics import codes, handles, landmarks, partitioning
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.chance import derive, random_vectors
from graphquilt.numerics.grouping import bounds_of
from graphquilt.numerics.kernel import F32, I64
from graphquilt.numerics.linalg import lengths
from graphquilt.numerics.smoothing import surroundings
from graphquilt.pipeline import exchange, history
from graphquilt.pipeline.history import History
from graphquilt.pipeline.index import landmark_counts
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.tasks import Result, Task

_LEAST_AGREEMENT = 0.1


def link(task: Task) -> Result:
    """For one shard: keep each landmark's strongest links."""
    count = landmark_counts(task)[task.index]
    received = exchange.receive(task, "collect.companions")
    links = landmarks.strongest_links(received.next(), received.next(np.int64), count)
    own, past = exchange.load(task, task.own_of("number.handles")).next(np.int64), History.load(task)
    last_night = history.saved_codes(task, past.partitions[:count], past.seats[:count])
    return Result(
        blobs={
            "links": exchange.put_rows(task, links),
            "landmarks": exchange.save(task, own[:count], links, last_night),
        }
    )


def _landmark_graph(task: Task) -> tuple[I64, Arcs, F32]:
    """Every landmark's handle, the links, and last night's vectors."""
    stored = exchange.load(task, *task.all_of("link.landmarks"))
    known = stored.next(np.int64)
    links = stored.next(np.int64).reshape(len(known), -1)
    arcs = landmarks.linked(links, np.arange(len(known), dtype=np.int32), known).scaled(
        handles.damping(known)
    )
    return known, arcs, codes.decode(exchange.next_codes(stored))


def sketch(task: Task) -> Result:
    """Place the landmarks roughly, or where they were last night, and deal them to partitions."""
    known, arcs, vectors = _landmark_graph(task)
    seed, partitions = derive(task.spec.settings.seed, "sketch"), layout(task.spec).partitions
    noise = random_vectors(seed, handles.numbers(known))
    # Ids alone do not show that this is the same graph: last night's vectors must suit tonight's links.
    continued = landmarks.agreement(arcs, vectors) > _LEAST_AGREEMENT
    if continued:
        new = lengths(vectors) == 0
        vectors[new] = (surroundings(arcs, codes.encode(vectors)) + np.float32(0.1) * noise)[new]
    else:
        vectors = landmarks.sketch(arcs, noise)
    work = np.sqrt(handles.degrees(known)).astype(np.int64)
    seeds = partitioning.refine(
        arcs, partitioning.bisect(vectors, work, partitions, seed), work, partitions, seed
    )
    return Result(
        blobs={
            "vectors": exchange.put_rows(task, codes.encode(vectors)),
            "seeds": exchange.send(task, [(seeds, bounds_of(landmark_counts(task)))]),
        },
        facts={"continued": continued},
    )


def train_frame(task: Task) -> Result:
    known, arcs, _ = _landmark_graph(task)
    start = codes.decode(exchange.read_rows(task.blobs, *task.all_of("sketch.vectors")))
    continued = task.every["sketch"][0].facts["continued"]
    seed = task.spec.settings.seed
    table = codes.encode(landmarks.train_frame(arcs, known, start, seed, task.threads, continued=continued))
    by_shard = bounds_of(landmark_counts(task)) * codes.WIDTH_8
    return Result(blobs={"vectors": exchange.send(task, [(table.reshape(-1), by_shard)])})


def spread(task: Task) -> Result:
    """For one shard: its part of the frame. Every partition reads the frame, so it lies on many disks."""
    table = exchange.next_codes(exchange.receive(task, "frame.vectors"))
    own = exchange.load(task, task.own_of("link.landmarks")).next(np.int64)
    return Result(
        blobs={"vectors": exchange.put_rows(task, table), "handles": exchange.put_rows(task, own[:, None])}
    )
