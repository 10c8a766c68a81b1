"""The command that says what a run would cost, before any machine is hired."""

import json
import math
from contextlib import closing
from datetime import timedelta
from typing import Annotated

from typer import Argument, Option

from graphquilt.cli.options import JsonOption
from graphquilt.errors import UsageError
from graphquilt.home import Config, Home


def plan(
    graph: Annotated[str | None, Argument(help="A folder, a file of edges, s3:// or store://NAME.")] = None,
    nodes: Annotated[float | None, Option(min=1, help="Such as 2.1e9.")] = None,
    edges: Annotated[float | None, Option(min=1, help="In place of a graph.")] = None,
    machines: Annotated[int, Option(min=1)] = 1,
    cores: Annotated[int, Option(min=1, help="Of each machine.")] = 8,
    memory_gib: Annotated[float, Option(min=0.1, help="Of each machine.")] = 32,
    gbit: Annotated[float, Option(min=0.001, help="Each machine's link, in Gbit/s.")] = 1,
    slowness: Annotated[float, Option(min=0.1, help="CPU time against Zen 5's; 1.6 for a 2023 Xeon.")] = 1,
    partitions: Annotated[int | None, Option(help="By default, chosen from the graph's size.")] = None,
    home: Annotated[str | None, Option(envvar="GRAPHQUILT_HOME", help="For its settings.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Estimate a night's time, memory and disk."""
    from graphquilt.tools.estimate import EDGES_PER_NODE, Fleet, estimate

    if (graph is None) == (edges is None):
        raise UsageError("give either a graph or --edges")
    installation = Home(home) if home else None
    config = installation.config if installation else Config()
    edge_count, listed_nodes = _rows(graph, installation) if graph else (int(edges or 0), 0)
    node_count = int(nodes or listed_nodes or edge_count // EDGES_PER_NODE + 1)
    found = estimate(
        nodes=node_count,
        edges=edge_count,
        fleet=Fleet(machines=machines, cores=cores, memory_gib=memory_gib, gbit=gbit, slowness=slowness),
        settings=config.run_settings({} if partitions is None else {"partitions": partitions}),
        kept_runs=config.keep_runs,
    )
    if not (nodes or listed_nodes):
        found.warnings.append("the number of nodes is a guess: give it with --nodes")
    if as_json:
        print(json.dumps({"nodes": node_count, "edges": edge_count, **found._asdict()}))
        return
    print(f"{node_count:,} nodes, {edge_count:,} edges, {found.partitions:,} partition(s)")
    print(f"A night would take about {timedelta(seconds=math.ceil(found.seconds))}.")
    memory = math.ceil(found.memory_gib)
    disk = math.ceil(found.disk_gb)
    print(f"Each machine would need up to {memory:,} GiB of memory and {disk:,} GB of disk.")
    print(f"An export would write up to {math.ceil(found.export_gb):,} GB.")
    for warning in found.warnings:
        print(f"warning: {warning}")


def _rows(graph: str, home: Home | None) -> tuple[int, int]:
    from graphquilt.inputs.snapshot import count_rows

    if home is None:
        return count_rows(graph, Config().input)
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        return count_rows(graph, home.config.input, blobs, catalog)
