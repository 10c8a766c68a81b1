"""What do steps cost to write and to serve, and how much slower do they make lookups and searches?

    python -m benchmarks overlay --home DIR [--steps 80] [--nodes 15000] [--merged 8]

It lays made-up steps on the home's current night, so give it a home that you can spare. Each touches nodes
that are drawn by their degree, and gives them the vectors of their neighbours in the night's tables. A
reader goes from step to step as a server's worker does. A real server then follows some further steps.
"""

import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import replace

import httpx
import numpy as np

import graphquilt
from benchmarks.common import make_parser, print_table
from graphquilt.home import Home
from graphquilt.pin import Chosen, connected
from graphquilt.published.format import gather_codes
from graphquilt.published.overlay import Touched
from graphquilt.published.parts import PartNodes, read_part
from graphquilt.reader import Run
from graphquilt.runs import stepping
from graphquilt.runs.steps import Steps, Tip

SERVED_STEPS = 10


class Events:
    def __init__(self, night: Run, nodes: int) -> None:
        parts = [read_part(night.blobs, part) for part in night.manifest.parts]
        self._night, self._size, self._rng = night, nodes, np.random.default_rng(0)
        self._nodes = PartNodes.concatenated(parts)
        self._tables = np.repeat(np.arange(len(parts), dtype=np.int32), [len(each.rows) for each in parts])
        self._shares = np.cumsum(self._nodes.degrees.of())

    def touched(self) -> Touched:
        chosen = np.unique(self._shares.searchsorted(self._rng.integers(1, self._shares[-1], self._size)))
        nodes, tables = self._nodes.take(chosen), self._tables[chosen]
        others = (nodes.rows - self._rng.integers(20, size=len(chosen), dtype=np.int32)).clip(min=0)
        codes = gather_codes(self._night.blobs, self._night.manifest.vector_tables, tables, others)
        degrees = replace(nodes.degrees, edge_counts=nodes.edge_counts + 1)
        keys = nodes.keys.with_hashes()
        return Touched(
            keys, codes, codes, nodes.base_bias, degrees, nodes.popularity, tables, tables, nodes.rows
        )


def cpu_of(job: Callable[[], object], times: int = 1) -> float:
    began = time.process_time()
    for _ in range(times):
        job()
    return (time.process_time() - began) / times


def costs_of_reading(run: Run, type: str, ids: list) -> dict[str, object]:
    vectors = run.vectors(type, ids)
    jobs = {
        "lookup_ms": lambda: run.vectors(type, ids[:1]),
        "exact_ms": lambda: run.nearest(vectors[0], type, exact=True),
        "approximate_ms": lambda: run.nearest(vectors[0], type, approximate=True),
    }
    overlap = run.nearest(vectors, type, 20, approximate=True).overlap
    costs = {name: f"{cpu_of(job, 100) * 1e3:.2f}" for name, job in jobs.items()}
    return {"run": run.id, **costs, "overlap": f"{overlap:.3f}"}


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--home", required=True)
    parser.add_argument("--steps", type=int, default=80)
    parser.add_argument("--nodes", type=int, default=15_000, help="How many are drawn for each step.")
    parser.add_argument("--merged", type=int, default=stepping.MERGED, help="So many segments make one.")
    options = parser.parse_args()
    stepping.MERGED = options.merged

    with connected(Home(options.home)) as (ledger, blobs):
        ledger.roll_back(ledger.succession()[-1])
        with (
            graphquilt.open(options.home) as run,
            closing(stepping.StepWriter(ledger, blobs, followed=False)) as writer,
        ):
            events, type = (
                Events(run, options.nodes),
                max(run.types.values(), key=lambda kind: kind.nodes).name,
            )
            ids = next(run.scan(type))["id"].to_pylist()[::50][:100]

            def add(touched: Touched) -> Tip:
                kinds = {"types": run.manifest.types, "relations": run.relations}
                tip = writer.add(Steps(ledger).tip(), touched, **kinds, latest=0, edges=0)
                assert tip, "nobody else writes here"
                return tip

            add(events.touched())  # This loads the kernels.
            whole = cpu_of(lambda: run.preload(type))
            rows, writing, loads, nodes, segments = [costs_of_reading(run, type, ids)], 0.0, [], 0, []
            for _ in range(options.steps):
                touched, began = events.touched(), time.process_time()
                tip = add(touched)
                writing, began = writing + time.process_time() - began, time.thread_time()
                run = run._at(Chosen(tip.record, run.chosen.generation))
                run.preload(type)
                loads.append(time.thread_time() - began)
                nodes += len(touched.keys)
                segments.append(len(run.manifest.overlay.segments))
            print_table([*rows, costs_of_reading(run, type, ids)])
            stored = sum(ref.size for ref in blobs.contents([tip.night.overlay_space]))
            print(f"{run.types[type].nodes:,} of {type}; {nodes // options.steps:,} nodes a step")
            print(f"writing: {writing / nodes * 1e6:.2f} CPU µs and {stored / nodes:.0f} bytes a node")
            print(f"segments: {np.mean(segments):.1f} on average, and at most {max(segments)}")
            print(f"loading the night: {whole * 1e3:.0f} CPU ms")
            print(f"loading a step: median {np.median(loads) * 1e3:.0f}, at most {max(loads) * 1e3:.0f}")

            with graphquilt.serve(options.home, port=0, preload=[type]) as server:
                waits = []
                for _ in range(SERVED_STEPS):
                    run_id, began = add(events.touched()).record.id, time.monotonic()
                    while httpx.get(f"{server.url}/v1/run", trust_env=False).json()["run"] != run_id:
                        time.sleep(0.05)
                    waits.append(time.monotonic() - began)
            print(
                f"from a commit to the server's answers: {np.mean(waits):.1f} s, and at most {max(waits):.1f}"
            )
