"""Index: give each (type, id) one number, and gather its neighbourhood in its shard.

Only a split's distinct keys travel, never its edges by key, and a hub learns that it is one before any arc
is sent to it. So no shard is swamped by a hub.
"""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from graphquilt.errors import BadInputError
from graphquilt.inputs.splits import Rows, read_split
from graphquilt.numerics import handles, landmarks
from graphquilt.numerics.arcs import neighbourhoods, thin
from graphquilt.numerics.bitpack import Column, Unpacker
from graphquilt.numerics.chance import derive, hashes
from graphquilt.numerics.grouping import bounds_of, group, inverse
from graphquilt.numerics.kernel import F32, I32, I64, Mask
from graphquilt.numerics.keys import Keys
from graphquilt.pipeline import exchange, history
from graphquilt.pipeline.exchange import Neighbourhoods
from graphquilt.pipeline.layout import MOST_LANDMARKS, layout
from graphquilt.pipeline.tasks import Census, Result, Task
from graphquilt.storage.blobs import BlobRef

MOST_TYPES = 1024
MOST_RELATIONS = 4096
"""The catalog records a count for each. More than this usually means that a column of ids was taken."""


class TypeUse(NamedTuple):
    """Where a type was first met, and with which kind of id."""

    name: str
    textual: bool
    file: str
    column: str


def _places_in(names: list[str], column: pa.DictionaryArray) -> I32:
    by_name = {name: place for place, name in enumerate(names)}
    places = np.array([by_name.get(name, 0) for name in column.dictionary.to_pylist()], np.int32)
    return places.take(np.asarray(column.indices))


def _reconcile(uses: Sequence[TypeUse]) -> list[TypeUse]:
    """One use of each type, by name. Whether 17 and "17" are one node is not ours to guess."""
    first: dict[str, TypeUse] = {}
    for use in uses:
        if (other := first.setdefault(use.name, use)).textual != use.textual:
            text, number = (use, other) if use.textual else (other, use)
            raise BadInputError(
                f"{text.file}: column {text.column!r} gives the type {use.name!r} string ids, "
                f"but column {number.column!r} of {number.file} gives it integers"
            )
    _check_count("types", len(first), MOST_TYPES)
    return sorted(first.values())


def _check_count(what: str, found: int, most: int) -> None:
    if found > most:
        raise BadInputError(
            f"expected at most {most:,} {what}, found {found:,} or more: is it a column of ids?"
        )


def _relations_in(edges: list[Rows]) -> list[str]:
    names = {name for rows in edges if rows.relations for name in rows.relations.dictionary.to_pylist()}
    _check_count("relations", len(names), MOST_RELATIONS)
    return sorted(names)


def _types_in(split: list[Rows]) -> list[TypeUse]:
    return _reconcile([
        TypeUse(name, not pa.types.is_integer(ids.type), rows.file, column)
        for rows in split
        for column, types, ids in rows.ends
        for name in types.dictionary.take(types.indices.unique()).to_pylist()
    ])  # fmt: skip


def _relations_and_weights(rows: Rows, known: list[str], by_relation: dict[str, float]) -> tuple[I32, F32]:
    assert rows.relations is not None
    names, places = rows.relations.dictionary.to_pylist(), rows.relations.indices.to_numpy()
    weights = np.array([by_relation.get(name, 1.0) for name in names]).take(places)
    if rows.weights is not None:
        weights *= rows.weights
    return _places_in(known, rows.relations), weights.clip(max=np.finfo(np.float32).max).astype(np.float32)


def _key_columns(keys: Keys, bounds: I64) -> list[tuple[Column, I64]]:
    text = keys.text, bounds_of(keys.lengths)[bounds]
    return [(keys.types, bounds), (keys.words, bounds), (keys.lengths, bounds), text]


def read_keys(stored: Unpacker) -> Keys:
    return Keys(stored.next(), stored.next(np.int64), stored.next(), stored.next(np.uint8))


def parse(task: Task) -> Result:
    """For one split: send its distinct keys to their shards, and keep its edges as places among them."""
    split = read_split(task.blobs, task.spec.snapshot, task.index)
    uses, edges = _types_in(split), [rows for rows in split if rows.relations is not None]
    names = [use.name for use in uses]
    # Every source, then every target, then the nodes that are only listed.
    ends = [rows.ends[end] for end in (0, 1) for rows in edges]
    ends += [rows.ends[0] for rows in split if rows.relations is None]
    keys = Keys.joined([Keys.of(_places_in(names, types), ids) for _, types, ids in ends])
    firsts, places = keys.distinct()
    shards = layout(task.spec).shards
    order, bounds = group(keys.places(names, shards).take(firsts), shards)

    known = _relations_in(edges)
    described = [_relations_and_weights(rows, known, task.spec.settings.relation_weights) for rows in edges]
    relations = np.concatenate([np.empty(0, np.int32), *(pair[0] for pair in described)])
    weights = np.concatenate([np.empty(0, np.float32), *(pair[1] for pair in described)])
    sources, targets = inverse(order).take(places[: 2 * len(weights)]).reshape(2, -1)
    # Self-loops and weightless edges say that their nodes exist, and nothing more.
    kept = np.flatnonzero((sources != targets) & (weights > 0))
    sources, targets, relations = sources.take(kept), targets.take(kept), relations.take(kept)
    degrees = np.bincount(sources, minlength=len(firsts)) + np.bincount(targets, minlength=len(firsts))
    by_relation = dict(zip(known, np.bincount(relations, minlength=len(known)).tolist(), strict=True))
    key_columns = _key_columns(keys.take(firsts.take(order)), bounds)
    return Result(
        blobs={
            "types": exchange.save_json(task, uses, by_relation),
            "keys": exchange.send(task, [*key_columns, (degrees, bounds)]),
            "edges": exchange.save(task, sources, targets, relations, exchange.narrow(weights.take(kept))),
        }
    )


def list_types(task: Task) -> Result:
    """Agree on one list of the types, and say what each split's places are in it."""
    by_split = [[TypeUse(*use) for use in uses] for uses in exchange.load_json(task, "parse.types")]
    types = _reconcile([use for uses in by_split for use in uses])
    places = {use.name: place for place, use in enumerate(types)}
    kinds = [(use.name, use.textual) for use in types]
    places_by_split = [[places[use.name] for use in uses] for uses in by_split]
    counts_by_split, edges = exchange.load_json(task, "parse.types", section=1), Counter[str]()
    for counts in counts_by_split:
        edges.update(counts)
    _check_count("relations", len(edges), MOST_RELATIONS)
    codes = {name: code for code, name in enumerate(sorted(edges))}
    codes_by_split = [[codes[name] for name in counts] for counts in counts_by_split]
    sections = kinds, places_by_split, dict(sorted(edges.items())), *codes_by_split
    return Result(blobs={"list": exchange.save_json(task, *sections)})


def census(task: Task) -> Result:
    """Count the nodes by type and the edges by relation, so that a night that looks wrong is known early."""
    types, [edges] = read_types(task), exchange.load_json(task, "types.list", section=2)
    by_shard = exchange.load(task, *task.all_of("number.census")).next(np.int64)
    nodes = by_shard.reshape(-1, len(types)).sum(axis=0).tolist()
    return Result(facts=Census(nodes=dict(zip(types, nodes, strict=True)), edges=edges).model_dump())


def read_types(task: Task) -> dict[str, bool]:
    """The types in order, and whether the ids of each are strings."""
    return dict(*exchange.load_json(task, "types.list"))


def _received_keys(task: Task) -> tuple[Keys, I64, I64]:
    """The keys that the splits sent, their degrees there, and the bounds of each split's."""
    [by_split] = exchange.load_json(task, "types.list", section=1)
    received = exchange.receive(task, "parse.keys")
    counts = received.counts()
    keys = read_keys(received)
    places = np.array([place for places in by_split for place in places], np.int32)
    keys.types[:] = places.take(keys.types + np.repeat(bounds_of(list(map(len, by_split)))[:-1], counts))
    return keys, received.next(np.int64), bounds_of(counts)


def number(task: Task) -> Result:
    """For one shard: rank its nodes, landmarks first, and tell each split the handles of its keys."""
    keys, split_degrees, bounds = _received_keys(task)
    firsts, places = keys.distinct()
    keys, shards = keys.take(firsts), layout(task.spec).shards
    degrees = np.bincount(places, split_degrees, len(keys)).astype(np.int64)
    # In an order that owes nothing to the input's, any run of ranks is a fair sample.
    order = np.argsort(hashes(derive("rank"), keys.words + keys.types), kind="stable")
    quota = min(landmarks.quota(len(keys), shards), MOST_LANDMARKS // shards)
    chosen = landmarks.choose(degrees[order], keys.types[order], quota)
    order = np.concatenate([order[chosen], order[~chosen]])
    keys = keys.take(order)
    own = handles.make(np.arange(len(keys)) * shards + task.index, keys.types, degrees[order])
    blobs = {
        "keys": exchange.send(task, _key_columns(keys, np.array([0, len(keys)]))),
        "handles": exchange.save(task, own),
        "replies": exchange.send(task, [(own.take(inverse(order)).take(places), bounds)]),
        "census": exchange.save(task, np.bincount(keys.types, minlength=len(read_types(task)))),
        "history": history.trace(task, keys, read_types(task)),
    }
    return Result(blobs=blobs, facts={"nodes": len(keys), "landmarks": int(chosen.sum())})


def landmark_counts(task: Task) -> I64:
    """Of each shard, whose first ranks they are."""
    return np.array([result.facts["landmarks"] for result in task.every["number"]])


def is_landmark(task: Task, nodes: I64) -> Mask:
    counts = landmark_counts(task)
    shards, ranks = exchange.locate(handles.numbers(nodes), len(counts))
    return ranks < counts.take(shards)


def route(task: Task) -> Result:
    """For one split: send each edge to the shards of both its ends. Hubs get only a sample."""
    nodes = exchange.receive(task, "number.replies").next(np.int64)
    edges = exchange.load(task, task.own_of("parse.edges"))
    sources, targets, relations = edges.next(), edges.next(), edges.next()
    weights = exchange.widen(edges.next())
    [codes] = exchange.load_json(task, "types.list", section=3 + task.index)
    relations = np.array(codes, np.int32).take(relations)
    tails, heads = np.concatenate([sources, targets]), np.concatenate([targets, sources])
    relations = np.concatenate([2 * relations, 2 * relations + 1])
    seed = derive(task.spec.settings.seed, "route", task.index)
    weights = thin(tails, relations, np.tile(weights, 2), handles.degrees(nodes), seed)
    count = layout(task.spec).shards
    shards, ranks = exchange.locate(handles.numbers(nodes), count)
    # Dropped arcs go to one group more than there are shards, which is then cut off.
    order, bounds = group(np.where(weights > 0, shards.take(tails), np.int32(count)), count + 1)
    order, bounds = order[: bounds[-2]], bounds[:-1]
    columns = (
        ranks.take(tails.take(order)),
        nodes.take(heads.take(order)),
        relations.take(order),
        exchange.narrow(weights.take(order)),
    )
    return Result(blobs={"arcs": exchange.send(task, [(column, bounds) for column in columns])})


def collect(task: Task) -> Result:
    """For one shard: merge its nodes' arcs, and tell landmarks which others they share a hyperedge with."""
    own = exchange.load(task, task.own_of("number.handles")).next(np.int64)
    received = exchange.receive(task, "route.arcs")
    ranks, heads, relations = received.next(), received.next(np.int64), received.next()
    weights = exchange.widen(received.next())
    graph = Neighbourhoods.of(
        own, heads, lambda rows, count: neighbourhoods(ranks, rows, weights, relations, len(own), count)
    )
    return Result(blobs={"graph": graph.save(task), "companions": _send_companions(task, graph)})


def _send_companions(task: Task, graph: Neighbourhoods) -> BlobRef:
    counts, seed = landmark_counts(task), derive(task.spec.settings.seed, "companions", task.index)
    arcs = graph.arcs.where(is_landmark(task, graph.handles).take(graph.arcs.heads))
    most = landmarks.MOST_COMPANIONS // len(counts) + 1
    rows = landmarks.companions(arcs.bounds, arcs.heads, len(graph.handles), counts[task.index], most, seed)
    senders, others = graph.handles.take(rows)
    shards, ranks = exchange.locate(handles.numbers(senders), len(counts))
    return exchange.scatter(task, shards, len(counts), ranks, others)
