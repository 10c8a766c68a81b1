"""How many bytes, requests and CPU seconds does a cluster spend on each edge, on a fresh and a next night?

    python -m benchmarks traffic --edges 80e6 --partitions 128
    python -m benchmarks traffic --edges 10e6 --partitions 64 --lake

It runs a local cluster in a network namespace of its own (`unshare --net`), so the counters of that loopback
device hold this cluster's traffic and nothing else: TLS, TCP, the catalog and the scheduler included.
Requests and the bytes stored and served come from the stores' metrics. CPU time covers all processes.

It uses only the command line, so it can measure any version: put that version's src/ on PYTHONPATH.
Options that are not listed here go to `graphquilt run`. The last line printed is JSON.
"""

import json
import os
import ssl
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import httpx
import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.common import GRAPHQUILT, make_parser, print_table
from benchmarks.meter import Meter
from benchmarks.nightly import warm_up


def enter_namespace() -> None:
    """Start this command again where loopback is the only network device, unless that is already so."""
    if "TRAFFIC_ISOLATED" not in os.environ:
        command = ["unshare", "--map-root-user", "--net", *sys.orig_argv]
        os.execvpe(command[0], command, os.environ | {"TRAFFIC_ISOLATED": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def ask(*command: object) -> Any:
    return json.loads(subprocess.check_output([*GRAPHQUILT, *map(str, command), "--json"]))


def store_counters(home: Path) -> Counter[str]:
    """Each counter of the stores, summed over all nodes."""
    tls = ssl.create_default_context(cafile=home / "credentials/ca.pem")
    tls.check_hostname = False
    tls.load_cert_chain(home / "credentials/cert.pem", home / "credentials/key.pem")
    totals: Counter[str] = Counter()
    for node in ask("cluster", "status", "--home", home)["nodes"]:
        text = httpx.get(node["metrics_url"], verify=tls, trust_env=False, timeout=60).text
        for family in text_string_to_metric_families(text):
            name = family.name.removeprefix("graphquilt_store_")
            totals[name] += int(sum(sample.value for sample in family.samples)) if name != family.name else 0
    return totals


def loopback_bytes() -> int:
    return psutil.net_io_counters(pernic=True)["lo"].bytes_sent


def measure_night(graph: Path, home: Path, meter: Meter, run_options: Sequence[str]) -> dict[str, object]:
    before, sent = store_counters(home), loopback_bytes()
    cost = meter.run(*GRAPHQUILT, "run", graph, "--home", home, *run_options)
    moved, stores = loopback_bytes() - sent, store_counters(home)
    stores.subtract(before)
    status = ask("status", "--home", home)
    edges = status["edges"]
    return {
        "graph": graph.name,
        "edges": edges,
        "loopback B": round(moved / edges, 1),
        "put B": round(stores["stored_bytes"] / edges, 1),
        "read B": round(stores["sent_bytes"] / edges, 1),
        "requests": stores["requests"],
        "CPU us": round(1e6 * cost.cpu_seconds / edges, 2),
        "tasks' CPU us": round(1e6 * sum(stage["cpu_seconds"] for stage in status["stages"]) / edges, 2),
        "peak disk B": round(meter.peak_disk / edges, 1),
        "seconds": cost.seconds,
        "digest": status["digest"][:12],
    }


def synthesise(work: Path, edges: float) -> list[Path]:
    """Two nights of a synthetic graph, which are generated once and then kept."""
    graphs = [work / f"synth-{edges:.0f}-night-{night}" for night in (0, 1)]
    for night, graph in enumerate(graphs):
        if not graph.exists():
            command = ["synth", graph.with_suffix(".partial"), f"--edges={edges}", f"--night={night}"]
            subprocess.run([*GRAPHQUILT, *command], check=True, stdout=sys.stderr)
            graph.with_suffix(".partial").rename(graph)
    return graphs


def lake_nights(lake: Path, edges: float) -> Iterator[Path]:
    """One lake, which is moved on to each of three nights in turn."""
    for night in range(3):
        command = ["synth", lake, "--lake", f"--edges={edges}", f"--night={night}"]
        subprocess.run([*GRAPHQUILT, *command], check=True, stdout=sys.stderr)
        yield lake


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--edges", type=float, default=80e6, help="the size of the synthetic graph")
    parser.add_argument("--nights", type=Path, nargs="+", help="a graph for each night, in place of that")
    parser.add_argument("--lake", action="store_true", help="three nights of a lake of that size")
    parser.add_argument("--work", type=Path, default=Path(".benchmarks"), help="a folder for scratch")
    parser.add_argument("--workers", type=int, default=10)
    parser.add_argument("--stores", type=int, default=4)
    parser.add_argument("--cores", type=int, help="pin every process to this many cores")
    options, run_options = parser.parse_known_args()
    enter_namespace()

    options.work.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        lake = lake_nights(Path(scratch, "lake"), options.edges)
        graphs = lake if options.lake else options.nights or synthesise(options.work, options.edges)
        warm_up(Path(scratch, "warm-up"))
        home = Path(scratch, "home")
        meter, size = (
            Meter(options.cores, home),
            [f"--workers={options.workers}", f"--stores={options.stores}"],
        )
        try:
            meter.run(*GRAPHQUILT, "cluster", "up", "--home", home, *size)
            nights = [measure_night(graph.resolve(), home, meter, run_options) for graph in graphs]
        finally:
            meter.run(*GRAPHQUILT, "cluster", "down", "--home", home)
    print("Bytes (B) and microseconds (us) are for each edge.\n")
    print_table(nights)
    print(json.dumps(nights))
