"""The command that says what a run would cost, before any machine is hired."""

import json
import math
from contextlib import closing
from datetime import timedelta
from itertools import groupby
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from graphquilt.cli.options import JsonOption, PrecisionOption
from graphquilt.errors import UsageError
from graphquilt.home import Config, Home
from graphquilt.settings import InputSettings

if TYPE_CHECKING:
    from graphquilt.pipeline.estimate import StepCost

_EDGES_A_NODE = 19
"""Assumed, if nothing says how many nodes there are."""


def plan(
    graph: Annotated[str | None, Argument(help="A folder, a file of edges, s3:// or store://NAME.")] = None,
    nodes: Annotated[float | None, Option(min=1, help="Such as 2.1e9.")] = None,
    edges: Annotated[float | None, Option(min=1, help="In place of a graph.")] = None,
    machines: Annotated[int, Option(min=1)] = 1,
    cores: Annotated[int, Option(min=1, help="Of each machine.")] = 8,
    memory_gib: Annotated[float, Option(min=0.1, help="Of each machine.")] = 32,
    gbit: Annotated[float, Option(min=0.001, help="Each machine's link, in Gbit/s.")] = 1,
    slowness: Annotated[float, Option(min=0.1, help="CPU time against Zen 5's; 1.6 for a 2023 Xeon.")] = 1,
    hours: Annotated[float, Option(min=0, help="The deadline.")] = 6,
    partitions: Annotated[int | None, Option(help="By default, chosen from the graph's size.")] = None,
    precision: PrecisionOption = "float32",
    export_gbit: Annotated[float | None, Option(min=0.001, help="What the export's place can take.")] = None,
    home: Annotated[Path | None, Option(envvar="GRAPHQUILT_HOME", help="For its settings.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Estimate a fresh run's time, memory, disk and network, and how few machines meet a deadline."""
    from graphquilt.cli.progress import print_table
    from graphquilt.pipeline.estimate import Fleet, Job, estimate, export_cost, fewest_machines

    if (graph is None) == (edges is None):
        raise UsageError("give either a graph or --edges")
    place = Home(home) if home else None
    edge_rows, node_rows = _rows(graph, place) if graph else (int(edges or 0), int(nodes or 0))
    count = int(nodes or node_rows or edge_rows // _EDGES_A_NODE + 1)
    flags = {} if partitions is None else {"partitions": partitions}
    settings = (place.config if place else Config()).run_settings(flags)
    job = Job.of(count, edge_rows, settings, listed=node_rows > 0)
    fleet = Fleet(machines, cores, memory_gib, gbit, slowness)
    found, fewest = estimate(job, fleet), fewest_machines(job, fleet, hours * 3600)
    stages = [_stage(name, list(costs)) for name, costs in groupby(found.steps, lambda cost: cost.stage)]
    export = export_cost(job, fleet, precision, export_gbit)
    if as_json:
        details = {"stages": stages, "steps": [cost._asdict() for cost in found.steps]}
        print(
            json.dumps(
                vars(job)
                | found._asdict()
                | details
                | {"fewest_machines": fewest, "export": export._asdict()}
            )
        )
        return
    print(f"{job.nodes:,} nodes, {job.edges:,} edges, {job.partitions:,} partitions\n")
    print_table(stages)
    print("\nDisk and memory are a machine's peak.")
    print(f"About {timedelta(seconds=round(found.seconds))} on {machines:,} machine(s).")
    added = f"{timedelta(seconds=math.ceil(export.seconds))}, bound by {export.bound_by}"
    print(f"An export in {precision} would write {export.gb:,.1f} GB and add {added}.")
    if fewest:
        disk = max(cost.disk_gb for cost in estimate(job, fleet._replace(machines=fewest)).steps)
        margin = ", barely" if fewest > 1 else ""
        print(f"{fewest:,} would meet {hours:g} hours{margin}, with {disk:,.0f} GB of disk each.")
    else:
        print(f"No number of them would meet {hours:g} hours.")
    if not found.fits_memory:
        print(f"It would not fit in {memory_gib:g} GiB: lower task_memory_gib, or give workers fewer slots.")


def _rows(graph: str, home: Home | None) -> tuple[int, int]:
    from graphquilt.inputs.snapshot import count_rows

    if home is None:
        return count_rows(graph, InputSettings.model_validate({}))
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        return count_rows(graph, home.config.input, blobs, catalog)


def _stage(name: str, costs: list["StepCost"]) -> dict[str, object]:
    return {
        "stage": name,
        "tasks": sum(cost.tasks for cost in costs),
        "seconds": sum(cost.seconds for cost in costs),
        "bound_by": max(costs, key=lambda cost: cost.seconds).bound_by,
        "cpu_seconds": sum(cost.cpu_seconds for cost in costs),
        "network_gb": sum(cost.network_gb for cost in costs),
        "disk_gb": max(cost.disk_gb for cost in costs),
        "memory_gib": max(cost.memory_gib for cost in costs),
    }
