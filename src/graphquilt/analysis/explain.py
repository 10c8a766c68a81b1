"""Why two nodes are alike: the neighbours that they share, and the short paths between them.

A run keeps no edges, so this goes four times through a graph's, and holds only those near the two.
"""

import heapq
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate, product
from typing import Final, NamedTuple, TypeAlias

import numpy as np
import pyarrow.compute as pc

from graphquilt.analysis.edges import Edges, Reader, degrees_or_zero
from graphquilt.errors import BadInputError, UsageError
from graphquilt.published.ids import Id, check_counts, id_array

_MOST_EDGES_FOLLOWED: Final = 100_000
"""Paths leave each node by its rarest neighbours, until those have so many edges together."""
_LARGEST_DEGREE: Final = 1_000_000


class Node(NamedTuple):
    type: str
    id: Id


_Links: TypeAlias = dict[Node, dict[Node, set[str]]]
"""The relations that join each of some nodes to each of its neighbours, in either direction."""


class Step(NamedTuple):
    type: str
    id: Id
    degree: int


class Path(NamedTuple):
    via: list[Step]
    """The nodes between the two. A shared neighbour is a path via one."""
    relations: list[list[str]]
    """Those of each link in turn, in either direction."""

    def __str__(self) -> str:
        links = [f"-{'/'.join(names)}-" for names in self.relations]
        steps = [f"{step.type} {step.id} ({step.degree:,} edges)" for step in self.via]
        return " ".join([links[0], *(f"{step} {link}" for step, link in zip(steps, links[1:], strict=True))])


class Explanation(NamedTuple):
    cosine: float
    neighbours: tuple[int, int]
    """How many each node has."""
    shared_count: int
    shared: list[Path]
    """The rarest of the shared neighbours, rarest first."""
    paths: list[Path]
    """Likewise, paths via two or three nodes of which none is shared, by the product of their degrees."""


def explain(run: Reader, edges: Edges, a: Node, b: Node, k: int, say: Callable[[str], None]) -> Explanation:
    check_counts(k=k)
    if a == b:
        raise UsageError(f"expected two different nodes, found {a.id!r} twice")
    counts = run.degrees(a.type, [a.id, b.id])
    if counts.max() > _LARGEST_DEGREE:
        raise UsageError(
            f"one of them is a hub of {counts.max():,} edges, and the limit is {_LARGEST_DEGREE:,}"
        )
    say("reading the edges, for the neighbours of the two")
    links = _links(edges, [a, b])
    for node in a, b:
        if not links[node]:
            raise BadInputError(
                f"these edges have none of {node.type} {node.id!r}. To say what their columns are, "
                "use --column src=NAME and --default src_type=TYPE, likewise for dst, or in Python a Table"
            )
    degrees = _degrees(run, edges, links[a] | links[b])
    shared = links[a].keys() & links[b].keys()

    def rarest(end: Node) -> list[Node]:
        own = sorted(links[end].keys() - shared - {a, b}, key=lambda node: (degrees[node], node))
        costs = accumulate(degrees[node] for node in own)
        return [node for node, cost in zip(own, costs, strict=True) if cost <= _MOST_EDGES_FOLLOWED]

    say("reading the edges again, for the paths between them")
    firsts, lasts = rarest(a), rarest(b)
    links |= _links(edges, firsts + lasts)
    middles = {node for x in firsts for node in links[x]} & {node for y in lasts for node in links[y]}
    middles -= {a, b, *links[a], *links[b]}
    degrees |= _degrees(run, edges, middles)

    def ways() -> Iterator[tuple[Node, ...]]:
        yield from {(x, y) for x in firsts for y in links[x].keys() & links[b].keys() if y != a} | {
            (x, y) for y in lasts for x in links[y].keys() & links[a].keys() if x != b
        }
        sides: dict[Node, tuple[list[Node], list[Node]]] = {middle: ([], []) for middle in middles}
        for side, nodes in enumerate((firsts, lasts)):
            for node in nodes:
                for middle in links[node].keys() & middles:
                    sides[middle][side].append(node)
        for middle, (before, after) in sides.items():
            yield from product(before[:k], [middle], after[:k])

    def best(found: Iterable[tuple[Node, ...]]) -> list[Path]:
        def relations(x: Node, y: Node) -> list[str]:
            return sorted(links[x][y] if x in links else links[y][x])

        return [
            Path([Step(*node, degrees[node]) for node in via], list(map(relations, (a, *via), (*via, b))))
            for via in heapq.nsmallest(
                k, found, key=lambda via: (math.prod(map(degrees.__getitem__, via)), via)
            )
        ]

    direct = [()] if b in links[a] else []
    vectors = run.vectors(a.type, [a.id, b.id])
    return Explanation(
        cosine=float(vectors[0] @ vectors[1]) if counts.all() else 0.0,
        neighbours=(len(links[a]), len(links[b])),
        shared_count=len(shared),
        shared=best((node,) for node in shared),
        paths=best([*direct, *filter(shared.isdisjoint, ways())]),
    )


def _by_type(nodes: Iterable[Node]) -> dict[str, list[Id]]:
    ids = defaultdict(list)
    for node in nodes:
        ids[node.type].append(node.id)
    return ids


def _degrees(run: Reader, edges: Edges, nodes: Iterable[Node]) -> dict[Node, int]:
    """In the run or in these edges, whichever has more. They may be newer than it, or only a few days'."""
    wanted = {type: id_array(edges.types[type], ids) for type, ids in _by_type(nodes).items()}
    counts = {type: np.zeros(len(ids), np.int64) for type, ids in wanted.items()}
    for kind, table in edges.read() if wanted else ():
        is_loop = pc.field("src") == pc.field("dst")
        some = table.filter(~is_loop) if kind.src_type == kind.dst_type else table
        for end, type in ("src", kind.src_type), ("dst", kind.dst_type):
            if type in wanted:
                np.add.at(counts[type], pc.index_in(some[end], wanted[type]).drop_null().to_numpy(), 1)
    return {
        Node(type, id): int(max(count, degree))
        for type, ids in wanted.items()
        for id, count, degree in zip(ids.tolist(), counts[type], degrees_or_zero(run, type, ids), strict=True)
    }


def _links(edges: Edges, nodes: list[Node]) -> _Links:
    wanted = {type: id_array(edges.types[type], ids) for type, ids in _by_type(nodes).items()}
    links: _Links = {node: {} for node in nodes}
    for kind, table in edges.read() if nodes else ():
        ends = ("src", kind.src_type), ("dst", kind.dst_type)
        for (own, own_type), (other, other_type) in ends, ends[::-1]:
            if own_type in wanted:
                some = table.filter(pc.is_in(table[own], wanted[own_type]))
                for id, neighbour in zip(some[own].to_pylist(), some[other].to_pylist(), strict=True):
                    if (own_type, id) != (other_type, neighbour):
                        relations = links[Node(own_type, id)].setdefault(Node(other_type, neighbour), set())
                        relations.add(kind.relation)
    return links
