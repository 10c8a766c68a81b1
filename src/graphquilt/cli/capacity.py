"""The command that says what a run would cost, before any machine is hired."""

import json
import math
from contextlib import closing
from datetime import timedelta
from itertools import groupby
from typing import TYPE_CHECKING, Annotated, Any, get_args

from typer import Argument, Option

from graphquilt.cli.options import JsonOption, PrecisionOption
from graphquilt.errors import UsageError
from graphquilt.home import Config, Home
from graphquilt.settings import InputSettings

if TYPE_CHECKING:
    from graphquilt.pipeline.estimate import Fleet, Job, StepCost


def plan(
    graph: Annotated[str | None, Argument(help="A folder, a file of edges, s3:// or store://NAME.")] = None,
    nodes: Annotated[float | None, Option(min=1, help="Such as 2.1e9.")] = None,
    edges: Annotated[float | None, Option(min=1, help="In place of a graph.")] = None,
    machines: Annotated[int, Option(min=1)] = 1,
    cores: Annotated[int, Option(min=1, help="Of each machine.")] = 8,
    memory_gib: Annotated[float, Option(min=0.1, help="Of each machine.")] = 32,
    gbit: Annotated[float, Option(min=0.001, help="Each machine's link, in Gbit/s.")] = 1,
    slowness: Annotated[float, Option(min=0.1, help="CPU time against Zen 5's; 1.6 for a 2023 Xeon.")] = 1,
    crashes_per_hour: Annotated[float, Option(min=0, max=120, help="In the whole fleet.")] = 0,
    hours: Annotated[float, Option(min=0, help="The deadline.")] = 6,
    partitions: Annotated[int | None, Option(help="By default, chosen from the graph's size.")] = None,
    precision: PrecisionOption = "float32",
    export_gbit: Annotated[float | None, Option(min=0.001, help="What the export's place can take.")] = None,
    home: Annotated[str | None, Option(envvar="GRAPHQUILT_HOME", help="For its settings.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Estimate the time, memory, disk and network of a full and of an incremental run."""
    from graphquilt.pipeline import estimate, rates

    if (graph is None) == (edges is None):
        raise UsageError("give either a graph or --edges")
    place = Home(home) if home else None
    config = place.config if place else Config()
    settings = config.run_settings({} if partitions is None else {"partitions": partitions})
    edge_count, listed_nodes = _rows(graph, place) if graph else (int(edges or 0), 0)
    node_count = int(nodes or listed_nodes or edge_count // rates.EDGES_PER_NODE + 1)
    jobs = [estimate.Job(node_count, edge_count, night, settings) for night in get_args(rates.Night)]
    fleet = estimate.Fleet(machines, cores, gbit, slowness, crashes_per_hour)
    fresh = jobs[0]
    fewest = estimate.fewest_machines(fresh, fleet, hours * 3600)
    report = {
        "nodes": node_count,
        "edges": edge_count,
        **fresh.layout._asdict(),
        "nights": {job.night: _night(job, fleet, config.keep_runs) for job in jobs},
        "export": estimate.export_cost(fresh, fleet, precision, export_gbit)._asdict(),
        "fits_memory": estimate.memory_gib(fresh, fleet) <= memory_gib,
        "fewest_machines": fewest,
    }
    if as_json:
        print(json.dumps(report))
        return
    _show(report, precision)
    if fewest:
        disk = sum(estimate.disk_gb(fresh, fleet._replace(machines=fewest), config.keep_runs))
        print(f"{fewest:,} machine(s) with {disk:,.0f} GB of disk each are the fewest for {hours:g} hours.")
    else:
        print(f"No number of these machines would finish a night in {hours:g} hours.")
    if not report["fits_memory"]:
        print(f"It would not fit in {memory_gib:g} GiB: lower task_memory_gib, or give workers fewer slots.")


def _rows(graph: str, home: Home | None) -> tuple[int, int]:
    from graphquilt.inputs.snapshot import count_rows

    if home is None:
        return count_rows(graph, InputSettings.model_validate({}))
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        return count_rows(graph, home.config.input, blobs, catalog)


def _night(job: "Job", fleet: "Fleet", kept_runs: int) -> dict[str, object]:
    from graphquilt.pipeline import estimate

    steps = estimate.step_costs(job, fleet)
    return {
        "seconds": estimate.run_seconds(job, fleet),
        "memory_gib": estimate.memory_gib(job, fleet),
        "disk_gb": estimate.disk_gb(job, fleet, kept_runs)._asdict(),
        "stages": [_stage(name, list(costs)) for name, costs in groupby(steps, lambda cost: cost.stage)],
        "steps": [cost._asdict() for cost in steps],
    }


def _stage(name: str, costs: list["StepCost"]) -> dict[str, object]:
    return {
        "stage": name,
        "tasks": sum(cost.tasks for cost in costs),
        "seconds": sum(cost.seconds for cost in costs),
        "bound_by": max(costs, key=lambda cost: cost.seconds).bound_by,
        "cpu_seconds": sum(cost.cpu_seconds for cost in costs),
        "network_gb": sum(cost.network_gb for cost in costs),
    }


def _show(report: dict[str, Any], precision: str) -> None:
    from graphquilt.cli.progress import print_table

    print(f"{report['nodes']:,} nodes, {report['edges']:,} edges, {report['partitions']:,} partitions\n")
    for name, night in report["nights"].items():
        disk = night["disk_gb"]
        print(f"The {name} run would take about {_duration(night['seconds'])}.")
        print_table(night["stages"])
        print(
            f"A machine would need {night['memory_gib']:,.1f} GiB of memory and {sum(disk.values()):,.1f} GB "
            f"of disk ({disk['tonight']:,.1f} for tonight, {disk['kept_runs']:,.1f} for kept runs and "
            f"{disk['inputs']:,.1f} for two inputs).\n"
        )
    export = report["export"]
    added = f"{_duration(export['seconds'])}, bound by {export['bound_by']}"
    print(f"An export in {precision} would write {export['gb']:,.1f} GB and add {added}.")


def _duration(seconds: float) -> timedelta:
    return timedelta(seconds=math.ceil(seconds))
