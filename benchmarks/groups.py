"""How many planted rings does `groups` find with its defaults, and how many honest accounts with them?

    python -m benchmarks groups --edges 20e6 --seeds 11 12
    python -m benchmarks groups --graph GRAPHS/gowalla

`market` and `lake` have the rings of `synth`, and the lake its takeovers too. `--graph` is a real graph of
one relation, in which rings are planted in three ways. Precision and recall count accounts. `From seeds`
grows each ring from one account, and `honest seeds` is the share of 100 others that were given a group.
"""

import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pandas as pd

import graphquilt
from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.inputs.tables import Graph
from graphquilt.reader import Run

SIZES = (5, 8, 12, 12, 20, 20, 40, 100)
GOODS = 10

Case = tuple[str, Graph, pd.DataFrame]


def generated(folder: Path, edges: str, seed: int) -> Iterator[Case]:
    for name, flags in ("market", []), ("lake", ["--lake"]):
        command = [*GRAPHQUILT, "synth", folder / name, "--edges", edges, f"--seed={seed}", *flags]
        subprocess.run(command, check=True, stdout=sys.stderr)
        files = [folder / name / "truth" / f"{kind}.parquet" for kind in ("rings", "takeovers")]
        truth = pd.concat(pd.read_parquet(file).assign(kind=file.stem) for file in files if file.exists())
        yield name, folder / name, truth[truth.type == "shopper"]


def planted(graph: Path, seed: int) -> Iterator[Case]:
    """Each account takes 70% of its ring's goods. A new one also takes three honest products."""
    honest = pd.read_parquet(graph / "edges", columns=["src", "dst"])
    rng = np.random.default_rng(seed)
    rings = np.arange(len(SIZES)).repeat(SIZES)
    for kind in "new accounts and goods", "new accounts, old goods", "accounts taken over":
        accounts = -1 - np.arange(len(rings))
        rows = [
            honest,
            pd.DataFrame({"src": accounts.repeat(3), "dst": rng.choice(honest.dst, 3 * len(rings))}),
        ]
        if kind == "accounts taken over":
            accounts, rows = rng.choice(honest.src.unique(), len(rings), replace=False), [honest]
        goods = rng.choice(honest.dst.unique(), (len(SIZES), GOODS), replace=False)
        if kind == "new accounts and goods":
            goods = -1 - np.arange(goods.size).reshape(goods.shape)
        who, what = np.nonzero(rng.random((len(rings), GOODS)) < 0.7)
        rows.append(pd.DataFrame({"src": accounts[who], "dst": goods[rings[who], what]}))
        table = graphquilt.Table(pd.concat(rows, ignore_index=True), src_type="shopper", dst_type="product")
        yield kind, table, pd.DataFrame({"id": accounts, "ring": rings, "kind": kind})


def measure(run: Run, truth: pd.DataFrame, workers: int) -> dict[str, object]:
    fake = set(truth.id)

    def scores(found: pd.DataFrame) -> str:
        hits = len(fake & set(found.id))
        return f"{hits / max(len(found), 1):.3f}, {hits / len(fake):.3f}"

    began = time.monotonic()
    unaided = run.groups("shopper", approximate=True, workers=workers).to_pandas()
    seconds = time.monotonic() - began
    seeded = run.groups(
        "shopper", truth.groupby(["kind", "ring"]).id.first().tolist(), approximate=True
    ).to_pandas()
    accounts = pd.concat(batch.select(["id", "degree"]).to_pandas() for batch in run.scan("shopper"))
    honest = accounts.id[(accounts.degree > 3) & ~accounts.id.isin(fake)].sample(100, random_state=0)
    alone = run.groups("shopper", honest.tolist(), approximate=True).alone
    return {
        "accounts": len(accounts),
        "planted": len(fake),
        "precision, recall": scores(unaided),
        "recall by kind": ", ".join(
            f"{share:.3f}" for share in truth.id.isin(unaided.id).groupby(truth.kind).mean()
        ),
        "seconds": round(seconds),
        "from seeds": scores(seeded),
        "honest seeds": f"{1 - len(alone) / len(honest):.2f}",
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--edges", default="5e6")
    parser.add_argument("--graph", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[11])
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()

    rows = []
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as scratch:
            cases = (
                planted(options.graph, seed)
                if options.graph
                else generated(Path(scratch), options.edges, seed)
            )
            for name, graph, truth in cases:
                with graphquilt.embed(graph, Path(scratch, "homes", name), workers=options.workers) as run:
                    rows.append({"graph": name, "seed": seed} | measure(run, truth, options.workers))
    print_table(rows)
