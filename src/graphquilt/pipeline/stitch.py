"""Stitch: smooth the aligned vectors over all edges, the cut ones too, and partly whiten them.

Each partition writes its vectors once, and the others gather the rows that they need. A shuffle would
write every vector again for each partition that borders on it.
"""

import numpy as np

from graphquilt.numerics import codes, handles, smoothing
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.grouping import bounds_of, group, inverse
from graphquilt.numerics.linalg import unit
from graphquilt.pipeline import exchange
from graphquilt.pipeline.exchange import Neighbourhoods
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.tasks import Result, Task

_SAY_OF_THE_UNSEEN = np.float32(1.6)
"""Arcs that left the patch had no part in its training, and make up for it in the last round."""
_WHITENING_SAMPLE = 100_000


def seat(task: Task) -> Result:
    """For one shard: each node's address, which is its partition and its row there, or *seat*."""
    owners = exchange.load(task, task.own_of("deal.owners")).next()
    first_seats = exchange.receive(task, "pack.seats").next()
    order, bounds = group(owners, len(first_seats))
    seats = inverse(order) - bounds[owners] + first_seats[owners]
    addresses = np.stack([owners, seats.astype(np.int32)], axis=1)
    return Result(blobs={"addresses": exchange.put_rows(task, addresses)})


def wire(task: Task) -> Result:
    """For one partition: which rows to gather from which others, guests first, and its arcs into those."""
    nodes, arcs = Neighbourhoods.load(task, "pack.graph")
    partitions, trained = layout(task.spec).partitions, task.own["pack"].facts["rows"]
    addresses = exchange.look_up(task, "seat.addresses", handles.numbers(nodes[arcs.nodes :])).view(np.int32)
    sources, say = addresses[:, 0].copy(), handles.authority(nodes)
    sources[trained - arcs.nodes :] += partitions  # so that all who were not guests sort after all who were
    say[trained:] *= _SAY_OF_THE_UNSEEN
    order, bounds = group(sources, 2 * partitions)
    rows = np.concatenate([np.arange(arcs.nodes, dtype=np.int32), arcs.nodes + inverse(order)])
    wired = arcs.counts(), rows.take(arcs.heads), exchange.narrow(arcs.scaled(say).weights)
    return Result(blobs={"wiring": exchange.save(task, bounds, addresses[order, 1], *wired)})


def stitch(task: Task, source: str, *, last: bool) -> Result:
    """For one partition. Early rounds settle it with its guests, and only the last reaches every neighbour.

    These gathers are most of a run's traffic, so they fetch coarse codes.
    """
    wiring, tables = exchange.load(task, task.own_of("wire.wiring")), task.all_of(source)
    sources, bounds = tables * (2 if last else 1), wiring.next(np.int64)
    others = exchange.gather_sorted(task.blobs, sources, bounds[: len(sources) + 1], wiring.next())
    table = codes.from_coarse(exchange.read_rows(task.blobs, tables[task.index]), others)
    arcs = Arcs(bounds_of(wiring.next()), wiring.next(), exchange.widen(wiring.next()))
    vectors = smoothing.stitch(arcs if last else arcs.where(arcs.heads < len(table)), table)
    if last:
        return Result(blobs={"vectors": exchange.put_rows(task, codes.encode(vectors))})
    return Result(blobs={"coarse": exchange.put_rows(task, codes.coarsen(vectors))})


def fit_whitening(task: Task, source: str) -> Result:
    """From a sample: 128 x 128 numbers need no more, and the stage stays short at any size."""
    tables = task.all_of(source)
    stride = sum(table.count for table in tables) // _WHITENING_SAMPLE + 1
    wanted = [
        (table, np.arange(index % stride, table.count, stride, dtype=np.uint32))
        for index, table in enumerate(tables)
    ]
    sample = unit(codes.decode(task.blobs.gather_rows(wanted)))
    return Result(blobs={"transform": exchange.put_rows(task, smoothing.whitening(sample))})
