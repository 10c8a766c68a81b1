"""Do the default settings reach every quality floor, on real graphs, on the market and with wild weights?

    python -m benchmarks quality GRAPHS
    python -m benchmarks quality GRAPHS --only gowalla yelp --seeds 0 1 2
    python -m benchmarks quality GRAPHS --only gowalla --set effort=2

GRAPHS is a folder that holds the graphs of docs/quality.md, each with edges/ and truth/. The markets are
generated. Every figure comes from the commands `run` and `export`, and from the referee's scripts.
It exits with 1 if a score is under its floor.
"""

import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

from benchmarks.common import GRAPHQUILT, MARKET_FLOORS, make_parser, market, print_table, recall, score
from support import reweighting

Scores = dict[str, float]


class Case(NamedTuple):
    graph: str | float
    """The name of a real graph, or the number of edges of a market."""
    partitions: int | None
    floors: Mapping[str, float]
    settings: tuple[str, ...] = ()
    continued_nights: int = 0
    sources: int = 0
    """Recall is measured on so many sources. With 0 it is measured on all."""


CASES = {
    "gowalla": Case("gowalla", 64, {"recall": 0.188, "ndcg": 0.154}),
    "gowalla-few-landmarks": Case("gowalla", 64, {"recall": 0.170}, ("nodes_per_landmark=200",)),
    "gowalla-ten-nights": Case("gowalla", 64, {"recall": 0.186}, continued_nights=10),
    "gowalla-14": Case("gowalla-14", None, {"recall": 0.182}),
    "gowalla-14-ten-nights": Case("gowalla-14", None, {"recall": 0.182}, continued_nights=10),
    "gowalla-50": Case("gowalla-50", None, {"recall": 0.182}),
    "gowalla-50-ten-nights": Case("gowalla-50", None, {"recall": 0.182}, continued_nights=10),
    "one-catalogue": Case("one-catalogue", None, {"recall": 0.185}),
    "words": Case("words", 64, {"recall": 0.413}, sources=2000),
    "fewer-words": Case("fewer-words", 64, {"recall": 0.515}, sources=2000),
    "yelp": Case("yelp", 16, {"community": 0.465, "link": 0.22}),
    "blogcatalog": Case("blogcatalog", 8, {"community": 0.305, "link": 0.145}),
    "market": Case(20e6, 32, MARKET_FLOORS[20e6]),
    "large-market": Case(300e6, 512, MARKET_FLOORS[300e6]),
}
WEIGHTED_CASES = {"yelp-weights": CASES["yelp"], "market-weights": CASES["market"]}
KEPT_WITH_RANDOM_WEIGHTS = 0.95
SPREADS = {"mild": 0.5, "heavy-tailed": 2.0}
LITERAL = 'weights="literal"'


class Runner(NamedTuple):
    work: Path
    workers: int
    settings: tuple[str, ...]
    """Lines for the table [run] of graphquilt.toml."""

    def scores(self, graph: Path, case: Case, *more_settings: str) -> Scores:
        """Run the case in a new home, and score its last night. A held or refused run is an error."""
        with tempfile.TemporaryDirectory(dir=self.work) as scratch:
            home, vectors = Path(scratch, "home"), Path(scratch, "vectors")
            home.mkdir()
            settings = [*case.settings, *self.settings, *more_settings]
            if case.partitions:
                settings.append(f"partitions={case.partitions}")
            (home / "graphquilt.toml").write_text("\n".join(["[run]", *settings]))
            for night in range(1 + case.continued_nights):
                _graphquilt(home, "run", graph, f"--run-id=night-{night}", f"--workers={self.workers}")
            _graphquilt(home, "export", vectors)
            own = json.loads(_graphquilt(home, "status", "--json"))["holdout"]
            found = recall(graph, vectors, case.sources) if "recall" in case.floors else score(graph, vectors)
        return {**found, "own_recall": round(own["recall"], 4)}


def _graphquilt(home: Path, *command: str | Path) -> bytes:
    return subprocess.check_output([*GRAPHQUILT, *command, "--home", home])


class Row(NamedTuple):
    label: str
    scores: Scores
    floors: Mapping[str, float]

    @property
    def missed(self) -> list[str]:
        return [name for name, floor in self.floors.items() if self.scores[name] < floor]

    def cells(self) -> dict[str, object]:
        cells: dict[str, object] = {name: f"{value:.4f}" for name, value in self.scores.items()}
        for name, floor in self.floors.items():
            cells[name] = f"{cells[name]} ({floor:.3f}{', MISSED' if name in self.missed else ''})"
        return {"case": self.label, **cells}


def with_weights(runner: Runner, graph: Path, case: Case) -> Iterator[Row]:
    """Random weights must cost little, and weights that carry signal must do better than none."""

    def measure(change: reweighting.Change, *variants: tuple[str, ...]) -> list[Scores]:
        with tempfile.TemporaryDirectory(dir=runner.work) as scratch:
            copy = reweighting.write_copy(graph, Path(scratch), change)
            return [runner.scores(copy, case, *settings) for settings in variants]

    def compare(label: str, change: reweighting.Change, baseline: Scores, share: float) -> Iterator[Row]:
        tempered, literal = measure(change, (), (LITERAL,))
        yield Row(label, tempered, {name: share * baseline[name] for name in ("community", "link")})
        yield Row(f"{label}, taken literally", literal, {})

    unweighted = runner.scores(graph, case)
    yield Row("no weights", unweighted, {})
    yield from compare("random weights", reweighting.random_weights, unweighted, KEPT_WITH_RANDOM_WEIGHTS)
    [noisy] = measure(partial(reweighting.half_false, spread=None), ())
    yield Row("half false, no weights", noisy, {})
    for name, spread in SPREADS.items():
        yield from compare(
            f"half false, {name} weights", partial(reweighting.half_false, spread=spread), noisy, 1
        )


def main() -> None:
    every = CASES | WEIGHTED_CASES
    parser = make_parser(__doc__)
    parser.add_argument("graphs", type=Path, metavar="GRAPHS")
    parser.add_argument("--only", nargs="+", choices=every, default=list(every))
    parser.add_argument("--seeds", type=int, nargs="+", default=[0], help="seeds of the runs, not the graphs")
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE", help="settings of [run]")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--work", type=Path, default=Path(".benchmarks"), help="for markets and scratch")
    options = parser.parse_args()

    options.work.mkdir(parents=True, exist_ok=True)
    rows = []
    for name in options.only:
        case = every[name]
        graph = (
            options.graphs / case.graph if isinstance(case.graph, str) else market(options.work, case.graph)
        )
        for seed in options.seeds:
            runner = Runner(options.work, options.workers, (f"seed={seed}", *options.set))
            if name in WEIGHTED_CASES:
                found = list(with_weights(runner, graph, case))
            else:
                found = [Row("", runner.scores(graph, case), case.floors)]
            rows += [row._replace(label=f"{name}, seed {seed}, {row.label}".rstrip(", ")) for row in found]
    print("Each floor is in brackets, after its score.\n")
    print_table([row.cells() for row in rows])
    sys.exit(1 if any(row.missed for row in rows) else 0)
