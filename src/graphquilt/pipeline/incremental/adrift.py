"""The one exchange of an incremental run, for the few nodes that are adrift: see `method.mooring`."""

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Shuffle, Task, step
from graphquilt.errors import BrokenPromiseError
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import I32
from graphquilt.kernels.grouping import bounds_of, group, renumber
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.randomness import derive
from graphquilt.method import handles, mooring
from graphquilt.method.arcs import Arcs
from graphquilt.method.model import Model, in_blocks
from graphquilt.pipeline.common import Addresses, Embedding, Owners, locate, look_up
from graphquilt.pipeline.cut.assignment import Members, in_order_of_owner
from graphquilt.pipeline.history import NEW, History


class Returned(Outputs):
    vectors: Lookup[Embedding]
    """Of the shard's stale nodes."""
    addresses: Lookup[Addresses]
    """Each node's partition, and its row in `vectors`. That is NEW unless the node is stale."""


@step("stitch", per="shard")
def take_back(task: Task, owners: Owners, history: History, refreshed: Shuffle[Embedding]) -> Returned:
    """Receive the vectors of the shard's stale nodes from the partitions that trained them."""
    stale, bounds = in_order_of_owner(task, owners.partitions, history)
    if not np.array_equal(bounds, refreshed.bounds):
        raise BrokenPromiseError(f"shard {task.index} did not get back one vector for each node that it sent")
    rows = np.full(len(history.stale), NEW, np.int32)
    rows[stale] = np.arange(len(stale))
    return Returned(
        vectors=Lookup.write(task, refreshed.rows),
        addresses=Lookup.write(task, Addresses(owners.partitions, rows)),
    )


class Moored(Embedding):
    ranks: I32


@step("stitch", per="run")
def moor(
    task: Task, adrift: Members, vectors: Lookup[Embedding], addresses: Lookup[Addresses]
) -> Shuffle[Moored]:
    """Put the nodes that are adrift among their neighbours, and send each to its shard."""
    nodes, heads = renumber(adrift.handles, adrift.head_handles)
    shards, ranks = locate(handles.numbers(nodes), len(vectors.parts))
    found = look_up(addresses, nodes)
    trained = vectors.gather(shards, found.rows)
    table = fixed_point.empty_table(len(nodes))
    for rows in in_blocks(np.arange(len(nodes), dtype=np.int32)):
        fixed_point.set_rows(table, rows, unit(quantization.decode(trained.codes[rows])))
    base_bias = trained.base_bias.copy()
    moved = mooring.moor(
        Model.on(table, len(adrift.handles)),
        base_bias,
        nodes=nodes,
        arcs=Arcs(bounds_of(adrift.lengths), heads, adrift.weights),
        owners=found.partitions,
        seed=derive(task.spec.settings.seed, "mooring"),
    )
    order, bounds = group(shards[moved], len(vectors.parts))
    moved = moved[order]
    return Shuffle(Moored(fixed_point.as_codes(table[moved]), base_bias[moved], ranks[moved]), bounds)
