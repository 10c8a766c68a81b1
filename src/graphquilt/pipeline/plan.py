"""The whole run, step by step. It depends on the `RunSpec` alone, so resuming is just running."""

from functools import partial

from graphquilt.pipeline import cut, frame, index, pack, publish, stitch, train
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.tasks import RunSpec, Step

__all__ = ["CODE_VERSION", "layout", "plan", "warm_up"]

CODE_VERSION = "1"
"""Raise it whenever a task's bytes change: a run cannot be resumed across versions."""


def warm_up() -> None:
    """Nothing more to do: importing this module has compiled or loaded every kernel."""


# fmt: off
def plan(spec: RunSpec) -> list[Step]:
    """Each line is: name, stage, tasks, work, outputs read from all tasks, and from the task of the same index."""
    splits, (shards, partitions) = spec.snapshot.splits, layout(spec)
    steps = [
        Step("parse", "index", splits, index.parse),
        Step("types", "index", 1, index.list_types, ("parse.types",)),
        Step("number", "index", shards, index.number, ("parse.keys", "types.list")),
        Step("route", "index", splits, index.route, ("number.replies",), ("parse.edges",)),
        Step("collect", "index", shards, index.collect, ("route.arcs", "number"), ("number.handles",)),
        Step("link", "frame", shards, frame.link, ("collect.companions", "number"), ("number.handles", "number.history")),
        Step("sketch", "frame", 1, frame.sketch, ("link.landmarks", "number")),
        Step("frame", "frame", 1, frame.train_frame, ("link.landmarks", "sketch.vectors", "number"), threaded=True),
        Step("spread", "frame", shards, frame.spread, ("frame.vectors",), ("link.landmarks",)),
        Step("vote-0", "cut", shards, cut.seed, ("sketch.seeds",)),
    ]
    bids, prices = "vote-0.bids", ()
    for turn in range(1, cut.ROUNDS + 1):
        steps += [
            Step(f"vote-{turn}", "cut", shards, partial(cut.vote, turn=turn), (bids, *prices, "number"), ("collect.graph",)),
            Step(f"price-{turn}", "cut", 1, partial(cut.price, turn=turn), (f"vote-{turn}.sample", *prices)),
        ]
        bids, prices = f"vote-{turn}.bids", (f"price-{turn}.prices",)
    steps += [
        Step("deal", "cut", shards, cut.deal, prices, ("collect.graph", f"vote-{cut.ROUNDS}.bids", "number.history")),
        Step("pack", "pack", partitions, pack.pack, ("deal.nodes", "spread.vectors", "spread.handles", "link.links", "number", "sketch")),
        Step("train", "train", partitions, train.train, (), ("pack.graph", "pack.anchors"), keeps=("vectors",), threaded=True),
        Step("seat", "stitch", shards, stitch.seat, ("pack.seats",), ("deal.owners",)),
        Step("wire", "stitch", partitions, stitch.wire, ("seat.addresses",), ("pack.graph",)),
    ]
    vectors = "train.vectors"
    for turn in range(1, spec.settings.stitches + 1):
        steps.append(Step(f"stitch-{turn}", "stitch", partitions, partial(stitch.stitch, source=vectors), (vectors,), ("wire.wiring",)))
        vectors = f"stitch-{turn}.vectors"
    return [
        *steps,
        Step("whiten", "stitch", 1, partial(stitch.fit_whitening, source=vectors), (vectors,)),
        Step("publish", "publish", shards, partial(publish.publish, source=vectors), (vectors, "whiten.transform", "types.list"), ("number.keys", "number.history", "seat.addresses"), keeps=("keys", "vectors")),
        Step("manifest", "publish", 1, publish.write_manifest, ("publish.census", "publish.keys", "publish.vectors", "train.vectors", "train.preview", "types.list", "number"), keeps=("manifest", "preview")),
    ]
# fmt: on
