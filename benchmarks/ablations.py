"""What is each part of the method worth, and what does it cost?

    python -m benchmarks ablations --graph gowalla --partitions 64 --nodes-per-landmark 200
    python -m benchmarks ablations --edges 20e6 --partitions 32 --no-recall

Each row is a variant of the default run. All are scored on the seams of the default run's cut, and the
gate lets everything through. `training_cpu` counts the seconds of the stages train and stitch, which
include the start, the rotation and the gate. `all_cpu` counts those of every task.
"""

import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.common import add_graph_options, chosen_graph, make_parser, print_table, recall
from benchmarks.marking import Exam
from graphquilt.kernels.columns import F32
from graphquilt.method import gate, tuning
from graphquilt.settings import DIMENSION
from support.inprocess import Published, Run, prepare, run
from support.recommending import biases

Patch = Callable[[], AbstractContextManager[Any]]
NO_GATE = 100.0


def no_training_alone() -> AbstractContextManager[Any]:
    """Nodes stay where the start puts them, which is among their neighbours in the frame."""
    return patch.object(tuning, "ALONE", tuning.ALONE._replace(epochs=1, learning_rates=(1e-9, 1e-9)))


def epochs_a_round(count: int) -> AbstractContextManager[Any]:
    early = tuning.EARLY_STITCH._replace(epochs=count)
    last = tuning.LAST_STITCH._replace(epochs=count)
    return patch.multiple(tuning, EARLY_STITCH=early, LAST_STITCH=last)


def no_rotation() -> AbstractContextManager[Any]:
    align, identity = gate.align, np.eye(DIMENSION, dtype=np.float32)
    return patch.object(gate, "align", lambda *given: align(*given)._replace(rotation=identity))


class Variant(NamedTuple):
    settings: Mapping[str, object] = {}
    patches: tuple[Patch, ...] = ()
    first_changed_step: str = "train"

    def of(self, default: Run) -> Run:
        with ExitStack() as stack:
            for each in self.patches:
                stack.enter_context(each())
            return default.again(self.first_changed_step, None, None, **self.settings)


def tuned(**constants: float) -> Patch:
    return partial(patch.multiple, tuning, **constants)


VARIANTS = {
    "no training alone": Variant(patches=(no_training_alone,)),
    # This spends what was saved on the stitch, and so asks whether it could be better spent there.
    "no training alone, 8 epochs a round": Variant(patches=(no_training_alone, partial(epochs_a_round, 8))),
    "no training alone, 1 epoch a round": Variant(patches=(no_training_alone, partial(epochs_a_round, 1))),
    "no rotation": Variant(patches=(no_rotation,)),
    "neither": Variant(patches=(no_training_alone, no_rotation)),
    "a fixed temperature": Variant(
        patches=(tuned(FIRST_TEMPERATURE=tuning.WARMEST, COLDEST=tuning.WARMEST),)
    ),
    "1 exchange": Variant(patches=(tuned(STITCHES=1, FIRST_TEMPERATURE=tuning.WARMEST),)),
    "2 exchanges": Variant(patches=(tuned(STITCHES=2),)),
    "3 exchanges": Variant(patches=(tuned(STITCHES=3),)),
    "one partition": Variant({"partitions": 1}, first_changed_step="parse"),
}


def recall_of(graph: Path, published: Published, sources: int, **columns: F32) -> dict[str, float]:
    """The referee's recall, which needs a file."""
    textual = published.manifest.types[0].textual
    table = {
        "type": pa.array(published.manifest.type_names).take(published.keys.types),
        "id": published.keys.ids(textual=textual),
        "vector": pa.FixedSizeListArray.from_arrays(published.vectors.ravel(), DIMENSION),
    }
    with tempfile.TemporaryDirectory() as scratch:
        file = Path(scratch, "vectors.parquet")
        pq.write_table(pa.table(table | columns), file, compression="none", use_dictionary=["type"])
        return {name: round(value, 4) for name, value in recall(graph, file, sources).items()}


def cost(done: Run, default: Run) -> dict[str, float]:
    """A step that was reused counts for what it cost in the default run."""
    seconds = {step: sum((default.seconds | done.seconds)[step]) for step in done.steps}
    training = sum(seconds[name] for name, step in done.steps.items() if step.stage in ("train", "stitch"))
    return {"training_cpu": round(training, 1), "all_cpu": round(sum(seconds.values()), 1)}


def ablate(
    graph: Path, default: Run, variants: Iterable[str], *, with_recall: bool, sources: int
) -> Iterator[dict[str, object]]:
    seams = default.published()
    has_labels = (graph / "truth/labels.parquet").exists()
    exam = Exam(graph) if has_labels and not seams.manifest.types[0].textual else None

    def row(name: str, done: Run) -> dict[str, object]:
        published = done.published()
        recalled = (
            recall_of(graph, published, sources, bias=biases(done.blobs, published)) if with_recall else {}
        )
        return {
            "variant": name,
            **recalled,
            **(exam.mark(published, seams) if exam else {}),
            **cost(done, default),
        }

    yield row("default", default)
    if with_recall:
        yield {"variant": "no bias", **recall_of(graph, seams, sources)}
    kept = [ref for results in default.results.values() for each in results for ref in each.blobs.values()]
    for name in variants:
        yield row(name, VARIANTS[name].of(default))
        default.blobs.sweep(default.space, kept)


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--partitions", type=int, default=32)
    parser.add_argument("--nodes-per-landmark", type=int)
    parser.add_argument("--no-recall", action="store_true", help="skip it, as it is slow on a large graph")
    parser.add_argument("--sources", type=int, default=0, help="for the recall; by default, all")
    parser.add_argument("--only", nargs="+", choices=VARIANTS, default=list(VARIANTS), metavar="VARIANT")
    parser.add_argument("--processes", type=int, default=8)
    options = parser.parse_args()

    graph = chosen_graph(options)
    settings = {"partitions": options.partitions, "nodes_per_landmark": options.nodes_per_landmark}
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        spec, blobs = prepare(graph, scratch, None, max_alignment_error=NO_GATE, **settings)
        default = run(spec, blobs, options.processes)
        print_table(
            list(
                ablate(
                    graph, default, options.only, with_recall=not options.no_recall, sources=options.sources
                )
            )
        )
