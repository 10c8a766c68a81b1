"""What no reader can see of a run, by the nodes' own ids. Only this file knows which steps have it."""

import numpy as np

from graphquilt.dataflow.transport import read_shuffle
from graphquilt.kernels.bitpack import Unpacker
from graphquilt.method import handles
from graphquilt.pipeline.index.holdout import fits
from graphquilt.pipeline.publish.ties import Ties
from support.inprocess import Run


def names(done: Run):
    """The (type, id) of each node number."""
    types, shards = list(done.output("list_labels", 0, "labels").types), len(done.results["number"])
    keys = [done.output("number", shard, "keys") for shard in range(shards)]
    return {
        rank * shards + shard: (types[kind], word)
        for shard, some in enumerate(keys)
        for rank, (kind, word) in enumerate(zip(some.types.tolist(), some.words.tolist(), strict=True))
    }


def exam_edges(done: Run, *, newest):
    edges = done.output("set_exams", 0, "edges")
    return edges.where(edges.is_newest == newest)


def scored_edges(done: Run):
    edges = exam_edges(done, newest=False)
    return named(done, edges.take(np.flatnonzero(~fits(edges.tickets))))


def held_out_edges(done: Run):
    """Those that fit the bias too."""
    return named(done, exam_edges(done, newest=False))


def named(done: Run, asked):
    name = names(done)
    relations = done.output("list_labels", 0, "labels").relations_with_edges
    columns = asked.sources.tolist(), asked.relations.tolist(), asked.targets.tolist()
    return {(name[s], relations[r], name[t]) for s, r, t in zip(*columns, strict=True)}


def trained_pairs(done: Run):
    name, found = names(done), set()
    for partition in range(len(done.results["pack"])):
        graph = done.output("pack", partition, "graph")
        nodes, arcs = [name[number] for number in handles.numbers(graph.handles).tolist()], graph.arcs
        found |= {frozenset((nodes[a], nodes[b])) for a, b in zip(arcs.tails(), arcs.heads, strict=True)}
    return found


def loose_nodes(done: Run):
    name = names(done)
    sent = [result.blobs["ties"] for result in done.results.get("set_aside") or done.results["pack"]]
    ties = (read_shuffle(done.blobs, Ties, sent, shard).rows for shard in range(sent[0].count))
    return {name[number] for some in ties for number in handles.numbers(some.tails).tolist()}


def trained_degrees(done: Run):
    """Of a run with one shard."""
    name, nodes = names(done), done.output("number", 0, "marked").handles
    seen = zip(handles.numbers(nodes).tolist(), handles.degrees(nodes).tolist(), strict=True)
    return {name[number]: degree for number, degree in seen}


def landmarks_of(done, kind):
    """Their ids."""
    found, types = [], list(done.output("list_labels", 0, "labels").types)
    for shard, count in enumerate(done.facts("number", "landmarks")):
        keys = done.output("number", shard, "keys").take(np.arange(count))
        found += keys.words[keys.types == types.index(kind)].tolist()
    return np.array(found)


def anchors_of(done: Run, partition):
    return done.output("pack", partition, "anchors")


def _unevenness(done: Run, step, blob):
    """The most rows that a task receives, over the median."""
    refs = [result.blobs[blob] for result in done.results[step]]
    pieces = [done.blobs.read_sections([(ref, reader) for ref in refs]) for reader in range(refs[0].count)]
    rows = [Unpacker(received).counts().sum() for received in pieces]
    return max(rows) / np.median(rows)


def unevenness_of_arcs(done: Run):
    return _unevenness(done, "route", "arcs")


def unevenness_of_keys_arcs_and_links(done: Run):
    links = _unevenness(done, "weigh", "cooccurrences")
    return _unevenness(done, "parse", "keys"), unevenness_of_arcs(done), links
