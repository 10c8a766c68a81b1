"""What each part of the method is worth, and how the textbook alignments fare in place of ours.

    python benchmarks/ablations.py --edges 20e6 --partitions 32
    python benchmarks/ablations.py --edges 20e6 --alignments 32 128 512

Every row is marked on the seams of the default run's cut. For the alignments, partitions are trained from a
random start. An error is 1 - the mean cosine between two placements of a node that no fit has seen: 0 is
perfect and 1 is chance. `between_partitions` compares a node's owner with a partition where it is a guest.
"""

import argparse
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from inprocess import Run, prepare, run
from marking import Exam
from meter import add_graph_options, chosen_graph, print_table
from referee.score import CHANCE

from graphquilt.numerics import codes, patch, procrustes, training
from graphquilt.numerics.chance import derive, hashes, random_vectors
from graphquilt.numerics.grouping import distinct
from graphquilt.numerics.kernel import F32, I64, Mask
from graphquilt.numerics.linalg import multiply, row_dots, unit
from graphquilt.numerics.patch import Patch
from graphquilt.pipeline import exchange, train
from graphquilt.pipeline.pack import unpack
from graphquilt.pipeline.tasks import Result, Task

Placer = Callable[[Task, Patch], F32]
ONE_HELD_OUT_IN = 10


def trained(task: Task, piece: Patch) -> F32:
    """Every row of a patch after its first attempt, not rotated."""
    graph, seed = patch.graph_of(piece), derive(task.spec.settings.seed, "training", task.index)
    from_frame = task.spec.settings.start == "frame"
    model = patch.frame_start(piece, graph, None, seed) if from_frame else patch.random_start(piece, seed)
    training.train(
        model, patch.course_of(piece, graph, model.vectors), seed, train.facts_so_far(task, piece, None).work
    )
    return model.vectors


def from_frame_alone(task: Task, piece: Patch) -> F32:
    informed = piece.anchors._replace(judges=np.zeros_like(piece.anchors.judges))
    piece = Patch(piece.handles, piece.arcs, piece.owned, informed)
    return patch.frame_start(piece, patch.graph_of(piece), None, task.index).vectors


def at_random(task: Task, piece: Patch) -> F32:
    return random_vectors(task.index, piece.handles)


def saving(place: Placer, task: Task) -> Result:
    """Stands in for the step "train": no rotation and no gate."""
    piece = unpack(task)[0]
    vectors = place(task, piece)[piece.owned]
    table = codes.encode(vectors)
    return Result(
        blobs={
            "vectors": exchange.put_rows(task, table),
            "coarse": exchange.put_rows(task, codes.coarsen(vectors)),
            "preview": exchange.save(task, table[:1], table[:1]),
        }
    )


def ablate(default: Run, exam: Exam) -> list[dict[str, object]]:
    def placed(place: Placer, step: str = "train", **settings: object) -> Callable[[], Run]:
        return partial(default.again, step, {"train": partial(saving, place)}, **settings)

    variants = {
        "default": lambda: default,
        "no stitch": partial(default.again, "seat", stitches=0),
        "no rotation": placed(trained),
        "random start": partial(default.again, "pack", start="random"),
        "random start, no stitch": partial(default.again, "pack", start="random", stitches=0),
        "random start, no rotation": placed(trained, "pack", start="random"),
        "random start, no rotation, no stitch": placed(trained, "pack", start="random", stitches=0),
        "frame and stitch, no training": placed(from_frame_alone),
        "random vectors, 8 stitches": placed(at_random, stitches=8),
        "one partition": partial(default.again, "sketch", partitions=1),
    }
    seams, marks = default.published(), {}
    kept = [ref for results in default.results.values() for each in results for ref in each.blobs.values()]
    for name, variant in variants.items():
        marks[name] = exam.mark(variant().published(), seams)
        default.blobs.sweep(default.space, kept)
    marks["retention"] = {
        name: round((mark - CHANCE.get(name, 0)) / (marks["one partition"][name] - CHANCE.get(name, 0)), 3)
        for name, mark in marks["default"].items()
    }
    return [{"variant": name, **row} for name, row in marks.items()]


class Piece(NamedTuple):
    """The nodes that a partition owns or has an edge to."""

    nodes: I64
    """Numbered across the run."""
    vectors: F32
    owned: Mask
    held_out: Mask
    ours: F32
    """The rotation onto the frame."""


def _train_for_alignment(task: Task) -> Result:
    piece = unpack(task)[0]
    vectors, anchors = trained(task, piece), piece.anchors
    ties = np.bincount(piece.arcs.heads, minlength=len(vectors))
    fitted = ~anchors.judges & (hashes(0, piece.handles[anchors.rows]) % ONE_HELD_OUT_IN > 0)
    rows = anchors.rows[fitted]
    ours = procrustes.fit(vectors[rows], anchors.frame[fitted], np.sqrt(1 + ties[rows]).astype(np.float32))
    met = np.flatnonzero((ties > 0) | piece.mask(piece.owned))
    columns = piece.handles[met], codes.encode(vectors[met]), ours.rotation.view(np.int32)
    facts = {"owned": len(piece.owned), "error": patch.align(piece, vectors)[1]}
    return Result(blobs={"piece": exchange.save(task, *columns)}, facts=facts)


def _pieces(done: Run) -> list[Piece]:
    stored = [exchange.load(done.task("train", 0), each.blobs["piece"]) for each in done.results["train"]]
    handles = [each.next(np.int64) for each in stored]
    numbers = np.split(distinct(np.concatenate(handles))[1], np.cumsum(list(map(len, handles)))[:-1])
    return [
        Piece(
            nodes,
            unit(codes.decode(exchange.next_codes(columns))),
            np.arange(len(nodes)) < owned,
            hashes(0, own) % ONE_HELD_OUT_IN == 0,
            columns.next().view(np.float32).reshape(128, 128),
        )
        for nodes, own, columns, owned in zip(
            numbers, handles, stored, done.facts("train", "owned"), strict=True
        )
    ]


def _onto(piece: Piece, other: Piece, rotation: F32) -> F32:
    """The textbook step: fit on the nodes that two partitions share."""
    _, mine, theirs = np.intersect1d(piece.nodes, other.nodes, assume_unique=True, return_indices=True)
    mine, theirs = mine[~piece.held_out[mine]], theirs[~piece.held_out[mine]]
    target = multiply(other.vectors[theirs], rotation)
    return procrustes.fit(piece.vectors[mine], target, np.ones(len(mine), np.float32)).rotation


def onto_pivot(pieces: list[Piece]) -> list[F32]:
    return [_onto(piece, pieces[0], np.eye(128, dtype=np.float32)) for piece in pieces]


def chained(pieces: list[Piece]) -> list[F32]:
    """Along the tree of largest overlaps, grown from the first partition."""
    marked = np.zeros(max(piece.nodes.max() for piece in pieces) + 1, np.bool_)
    rotations, newest = {0: np.eye(128, dtype=np.float32)}, 0
    best = dict.fromkeys(range(1, len(pieces)), (0, 0))
    while best:
        marked[:] = False
        marked[pieces[newest].nodes] = True
        best = {p: max(was, (np.count_nonzero(marked[pieces[p].nodes]), newest)) for p, was in best.items()}
        newest = max(best, key=best.__getitem__)
        parent = best.pop(newest)[1]
        rotations[newest] = _onto(pieces[newest], pieces[parent], rotations[parent])
    return [rotations[p] for p in range(len(pieces))]


def between_partitions(pieces: list[Piece], rotations: list[F32]) -> float:
    at_home = np.zeros((max(piece.nodes.max() for piece in pieces) + 1, 128), np.float32)
    for piece, rotation in zip(pieces, rotations, strict=True):
        rows = piece.owned & piece.held_out
        at_home[piece.nodes[rows]] = multiply(piece.vectors[rows], rotation)
    cosines = []
    for piece, rotation in zip(pieces, rotations, strict=True):
        rows = ~piece.owned & piece.held_out
        cosines.append(row_dots(multiply(piece.vectors[rows], rotation), at_home[piece.nodes[rows]]))
    return round(1 - float(np.concatenate(cosines).mean()), 3)


def _rotated(pieces: list[Piece], rotations: list[F32], task: Task, _: Patch) -> F32:
    return multiply(pieces[task.index].vectors, rotations[task.index])


def compare_alignments(indexed: Run, exam: Exam, partitions: int) -> list[dict[str, object]]:
    replace = {"train": _train_for_alignment}
    done = indexed.again("sketch", replace, "train", partitions=partitions, start="random")
    pieces, rows = _pieces(done), []
    methods = {
        "none": [np.eye(128, dtype=np.float32)] * partitions,
        "onto one pivot": onto_pivot(pieces),
        "chained": chained(pieces),
        "onto the frame": [piece.ours for piece in pieces],
    }
    for name, rotations in methods.items():
        rotate = partial(saving, partial(_rotated, pieces, rotations))
        marks = exam.mark(done.again("train", {"train": rotate}, stitches=0).published())
        error = between_partitions(pieces, rotations)
        rows.append({"partitions": partitions, "alignment": name, "between_partitions": error, **marks})
    rows[-1]["median_at_gate"] = round(float(np.median(done.facts("train", "error"))), 3)
    kept = [ref for results in indexed.results.values() for each in results for ref in each.blobs.values()]
    indexed.blobs.sweep(indexed.space, kept)
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_graph_options(parser)
    parser.add_argument("--partitions", type=int, default=32)
    parser.add_argument("--alignments", type=int, nargs="+", help="compare these at so many partitions")
    parser.add_argument("--processes", type=int, default=8)
    options = parser.parse_args()

    graph = chosen_graph(options)
    exam = Exam(graph)
    with tempfile.TemporaryDirectory() as scratch:
        spec, blobs = prepare(graph, Path(scratch), partitions=options.partitions)
        done = run(spec, blobs, options.processes, until="link" if options.alignments else None)
        if options.alignments:
            print_table(
                [row for count in options.alignments for row in compare_alignments(done, exam, count)]
            )
        else:
            print_table(ablate(done, exam))


if __name__ == "__main__":
    main()
