"""The whole run, step by step. It depends on the `RunSpec` alone, so resuming is just running.

Importing this module compiles every kernel, or loads it from the cache.
"""

from collections.abc import Callable
from functools import partial

from graphquilt.pipeline import cut, frame, index, pack, publish, stitch, train
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.tasks import Result, RunSpec, Stage, Step, Task

__all__ = ["CODE_VERSION", "layout", "plan"]

CODE_VERSION = "10"
"""Raise it whenever a task's bytes change: a run cannot be resumed across versions."""


# fmt: off
def plan(spec: RunSpec) -> list[Step]:
    """Each `add` is a step: its stage, name, count of tasks and work, and then the outputs that it reads."""
    splits, (shards, partitions) = spec.snapshot.splits, layout(spec)
    steps: list[Step] = []

    def add(stage: Stage, name: str, tasks: int, work: Callable[[Task], Result],
            every: str = "", own: str = "", keeps: str = "", threaded: bool = False) -> None:
        reads = tuple(every.split()), tuple(own.split())
        steps.append(Step(name, stage, tasks, work, *reads, tuple(keeps.split()), threaded))

    add("index", "parse", splits, index.parse)
    add("index", "types", 1, index.list_types, "parse.types")
    add("index", "number", shards, index.number, "parse.keys types.list")
    add("index", "census", 1, index.census, "number.census types.list")
    add("index", "route", splits, index.route, "number.replies types.list", own="parse.edges")
    add("index", "collect", shards, index.collect, "route.arcs number", own="number.handles")

    add("frame", "link", shards, frame.link, "collect.companions number", own="number.handles number.history")
    add("frame", "sketch", 1, frame.sketch, "link.landmarks number", threaded=True)
    add("frame", "frame", 1, frame.train_frame, "link.landmarks sketch.vectors number", threaded=True)
    add("frame", "spread", shards, frame.spread, "frame.vectors", own="link.landmarks")

    add("cut", "vote-0", shards, cut.seed, "sketch.seeds")
    bids, prices = "vote-0.bids", ""
    for turn in range(1, cut.ROUNDS + 1):
        vote, price = partial(cut.vote, turn=turn), partial(cut.price, turn=turn)
        add("cut", f"vote-{turn}", shards, vote, f"{bids} {prices} number sketch",
            own="collect.graph number.history")
        add("cut", f"price-{turn}", 1, price, f"vote-{turn}.sample {prices}")
        bids, prices = f"vote-{turn}.bids", f"price-{turn}.prices"
    add("cut", "deal", shards, cut.deal, prices, own=f"{bids} collect.graph number.history")

    add("pack", "pack", partitions, pack.pack,
        "deal.nodes spread.vectors spread.handles link.links number sketch")
    add("train", "train", partitions, train.train,
        own="pack.graph pack.anchors", keeps="vectors", threaded=True)

    add("stitch", "seat", shards, stitch.seat, "pack.seats", own="deal.owners")
    add("stitch", "wire", partitions, stitch.wire, "seat.addresses", own="pack.graph")
    source = "train"
    for turn in range(1, spec.settings.stitches + 1):
        work = partial(stitch.stitch, source=f"{source}.coarse", last=turn == spec.settings.stitches)
        add("stitch", f"stitch-{turn}", partitions, work, f"{source}.coarse", own="wire.wiring")
        source = f"stitch-{turn}"
    vectors = f"{source}.vectors"
    add("stitch", "whiten", 1, partial(stitch.fit_whitening, source=vectors), vectors)

    add("publish", "publish", shards, partial(publish.publish, source=vectors),
        f"{vectors} whiten.transform types.list",
        own="number.keys number.history seat.addresses", keeps="keys vectors")
    add("publish", "manifest", 1, publish.write_manifest,
        "publish.census publish.keys publish.vectors train.vectors train.preview types.list number census",
        keeps="manifest preview")
    return steps
# fmt: on
