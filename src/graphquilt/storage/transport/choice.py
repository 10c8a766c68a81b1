"""Chooses the copy of each blob that a reading asks for first."""

import random
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Final

from graphquilt.storage.blobs.readings import Reading
from graphquilt.storage.formats import BlobRef
from graphquilt.storage.kinds import copies_wanted
from graphquilt.storage.laggards import BYTES_OF_A_REQUEST
from graphquilt.storage.shares import SLOW
from graphquilt.storage.transport.placement import Ring

_FEW_FOR_EACH_NODE: Final = 4
"""The first copies of more blobs are spread evenly. The second ones would only crowd the page cache."""


def holders_in_turn(
    reading: Reading, ring: Ring, speeds: Mapping[str, float], suspects: set[str]
) -> dict[BlobRef, Sequence[str]]:
    """The likely holders of each blob that the reading lacks, without the suspects."""
    holders = {ref: ring.preferred(ref, speeds) for ref in {reading.refs[item] for item in reading.missing}}
    doubled = {space for space in {ref.space for ref in holders} if copies_wanted(space, len(ring.names)) > 1}
    pairs = {ref: nodes[:2] for ref, nodes in holders.items() if len(nodes) > 1 and ref.space in doubled}
    if suspects:
        pairs = {ref: pair for ref, pair in pairs.items() if suspects.isdisjoint(pair)}
        holders = {ref: [node for node in nodes if node not in suspects] for ref, nodes in holders.items()}

    slow = {node for node, speed in speeds.items() if speed < SLOW}
    are_few = len(holders) < _FEW_FOR_EACH_NODE * len(ring.names)
    is_small = reading.expected_bytes() < BYTES_OF_A_REQUEST * min(len(holders), len(ring.everyone))
    spared = needless(pairs.values(), slow) if are_few and is_small else set()
    is_second_first = are_few and random.random() < 0.5
    for ref, (first, second) in pairs.items():
        if (first in slow, first in spared, is_second_first) > (second in slow, second in spared, False):
            holders[ref] = (second, first, *holders[ref][2:])
    return holders


def needless(pairs: Iterable[Sequence[str]], slow: Collection[str] = ()) -> set[str]:
    """Many nodes, of which no two are a pair. So the others have a copy of everything.

    The next is always the one that makes most use of those that are needed already. Each call begins
    elsewhere, so that all readers together load the nodes alike.
    """
    partners = defaultdict(set)
    for first, second in pairs:
        partners[first].add(second)
        partners[second].add(first)
    merits = {node: len(partners) * (node in slow) for node in random.sample(list(partners), len(partners))}
    found = set()
    while merits:
        found.add(node := max(merits, key=merits.__getitem__))
        del merits[node]
        for needed in partners[node]:
            if merits.pop(needed, None) is not None:
                for other in partners[needed]:
                    if other in merits:
                        merits[other] += 1
    return found
