"""What follows an incremental run's training, for the arcs that it could not see: see `method.mooring`."""

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Shuffle, Task, step
from graphquilt.errors import BrokenPromiseError
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import I8, I32, I64, U8, Mask
from graphquilt.kernels.grouping import bounds_of, renumber
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.randomness import derive
from graphquilt.method import handles, mooring
from graphquilt.method.arcs import Arcs
from graphquilt.method.model import Model, in_blocks
from graphquilt.pipeline.common import Addresses, CoarseVectors, Embedding, Owners, locate, look_up
from graphquilt.pipeline.cut.assignment import Members, in_order_of_owner
from graphquilt.pipeline.history import NEW, History
from graphquilt.pipeline.index.weighing import Ties
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.folding import Placed, folded


class Whereabouts(Addresses):
    adrift: I32
    """Whether the node may be adrift. If so, its vector says nothing yet."""


class Returned(Outputs):
    vectors: Lookup[Embedding]
    """Of the shard's stale nodes."""
    addresses: Lookup[Whereabouts]
    """Each node's partition, and its row in `vectors`. That is NEW unless the node is stale."""


@step("stitch", per="shard")
def take_back(
    task: Task,
    owners: Owners,
    history: History,
    adrift: Members,
    refreshed: Shuffle[Embedding],
    retrained: Shuffle[Embedding] | None,
) -> Returned:
    """Receive the vectors of the shard's stale nodes from the partitions that trained them."""
    stale, bounds = in_order_of_owner(task, owners.partitions, history)
    if not np.array_equal(bounds, refreshed.bounds):
        raise BrokenPromiseError(f"shard {task.index} did not get back one vector for each node that it sent")
    vectors = refreshed.rows
    if retrained:
        is_replaced = (np.diff(retrained.bounds) > 0).repeat(np.diff(bounds))
        vectors = Embedding(vectors.codes.copy(), vectors.base_bias.copy())
        vectors.codes[is_replaced] = retrained.rows.codes
        vectors.base_bias[is_replaced] = retrained.rows.base_bias
    rows = np.full(len(history.stale), NEW, np.int32)
    rows[stale] = np.arange(len(stale))
    is_adrift = np.zeros_like(rows)
    is_adrift[_ranks(task, adrift.handles)] = 1
    return Returned(
        vectors=Lookup.write(task, vectors),
        addresses=Lookup.write(task, Whereabouts(owners.partitions, rows, is_adrift)),
    )


@step("stitch", per="shard")
def draw_near(
    task: Task, unseen: Members, vectors: Lookup[Embedding], addresses: Lookup[Whereabouts]
) -> Lookup[Embedding]:
    """Move each node to its displaced neighbours in other partitions, as those would have pulled it."""
    own = vectors.part(task.index).read()
    tails = addresses.part(task.index).read().take(_ranks(task, unseen.handles))
    nodes, heads = renumber(unseen.handles[:0], unseen.head_handles)
    found = look_up(addresses, nodes)
    shards, _ = locate(handles.numbers(nodes), len(vectors.parts))
    table = _table_of(vectors.gather(shards, found.rows).codes)
    arcs = Arcs(bounds_of(unseen.lengths), heads, unseen.weights)
    is_elsewhere = found.partitions[heads] != tails.partitions[arcs.tails()]
    arcs = arcs.where(is_elsewhere & (found.adrift[heads] == 0))
    codes = own.codes.copy()
    for some in in_blocks(np.flatnonzero(arcs.counts()).astype(np.int32)):
        rows = tails.rows[some]
        codes[rows] = mooring.drawn_near(codes[rows], arcs.of_nodes(some), table)
    return Lookup.write(task, Embedding(codes, own.base_bias))


def _ranks(task: Task, nodes: I64) -> I32:
    _, ranks = locate(handles.numbers(nodes), layout(task.spec).shards)
    return ranks


def _table_of(codes: U8) -> I8:
    table = fixed_point.empty_table(len(codes))
    for rows in in_blocks(np.arange(len(codes), dtype=np.int32)):
        fixed_point.set_rows(table, rows, unit(quantization.decode(codes[rows])))
    return table


@step("stitch", per="run")
def moor(
    task: Task,
    adrift: Members,
    ties: Ties,
    vectors: Lookup[Embedding],
    addresses: Lookup[Whereabouts],
    last_night: Lookup[CoarseVectors],
) -> Shuffle[Placed]:
    """Put the nodes that are adrift among their neighbours, then the loose ones, and send each home."""
    moored = _moored(task, adrift, vectors, addresses)
    kept = fixed_point.as_codes(fixed_point.from_coarse(look_up(last_night, ties.heads).codes))
    heads = Embedding(kept, np.zeros(len(kept), np.float32))
    numbers = handles.numbers(ties.heads)
    rows = look_up(addresses, ties.heads).rows
    stale = rows != NEW
    _assign(heads, stale, vectors.gather(locate(numbers[stale], len(vectors.parts))[0], rows[stale]))
    is_moored = np.isin(numbers, moored.numbers)
    _assign(heads, is_moored, moored.take(np.searchsorted(moored.numbers, numbers[is_moored])))
    both = zip(vars(moored).values(), vars(folded(task, ties, heads)).values(), strict=True)
    return Placed(*map(np.concatenate, both)).to_shards(task)


def _assign(nodes: Embedding, some: Mask, theirs: Embedding) -> None:
    nodes.codes[some] = theirs.codes
    nodes.base_bias[some] = theirs.base_bias


def _moored(
    task: Task, adrift: Members, vectors: Lookup[Embedding], addresses: Lookup[Whereabouts]
) -> Placed:
    """In order of number."""
    nodes, heads = renumber(adrift.handles, adrift.head_handles)
    shards, _ = locate(handles.numbers(nodes), len(vectors.parts))
    found = look_up(addresses, nodes)
    trained = vectors.gather(shards, found.rows)
    table = _table_of(trained.codes)
    base_bias = trained.base_bias.copy()
    moved = mooring.moor(
        Model.on(table, len(adrift.handles)),
        base_bias,
        nodes=nodes,
        arcs=Arcs(bounds_of(adrift.lengths), heads, adrift.weights),
        owners=found.partitions,
        seed=derive(task.spec.settings.seed, "mooring"),
    )
    moved = moved[np.argsort(nodes[moved])]
    return Placed(fixed_point.as_codes(table[moved]), base_bias[moved], handles.numbers(nodes[moved]))
