"""Do the small accounts of a lake that are taken over together become each other's nearest?

    python -m benchmarks takeovers --edges 5e6 --nights 4
    python -m benchmarks takeovers --python OLD/bin/python

Each day of `synth --lake`, some groups of 20 small shoppers each buy about seven of their group's ten goods.
The score is the share of a member's ten nearest shoppers that are in its group. `tonight` is of the groups
that were taken over on the last day, and `earlier` of the others in the window. Night 0 is a fresh run.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

from benchmarks.common import GRAPHQUILT, make_parser, print_table

NEAREST = 10


def shares_of_fellows(takeovers: pd.DataFrame, shoppers: pd.DataFrame) -> pd.Series:
    """The score of each account that was taken over."""
    vectors = np.stack(shoppers.vector.tolist()).astype(np.float32)
    rows = pd.Index(shoppers.id).get_indexer(takeovers.id)
    groups = np.full(len(vectors), -1)
    groups[rows] = takeovers.ring
    shares = []
    for some in np.array_split(rows, len(rows) // 100 + 1):
        cosines = vectors[some] @ vectors.T
        cosines[np.arange(len(some)), some] = -1
        nearest = np.argpartition(cosines, -NEAREST, axis=1)[:, -NEAREST:]
        shares.append((groups[nearest] == groups[some, None]).mean(axis=1))
    return pd.Series(np.concatenate(shares), takeovers.index)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--edges", default="5e6")
    parser.add_argument("--seed", default="0", help="seeds the lake")
    parser.add_argument("--nights", type=int, default=4)
    parser.add_argument("--python", default=sys.executable, help="has the version that makes the vectors")
    parser.add_argument("--workers", default="8")
    options = parser.parse_args()

    rows: list[dict[str, object]] = []
    with tempfile.TemporaryDirectory() as scratch:
        lake, home = Path(scratch, "lake"), Path(scratch, "home")
        synth = [*GRAPHQUILT, "synth", lake, "--lake", "--edges", options.edges, "--seed", options.seed]
        tested = [options.python, "-m", "graphquilt"]
        for night in range(options.nights + 1):
            with tempfile.TemporaryDirectory(dir=scratch) as export:
                for command in (
                    [*synth, f"--night={night}"],
                    [*tested, "run", lake, "--home", home, "--workers", options.workers],
                    [*tested, "export", export, "--home", home],
                ):
                    subprocess.run(command, check=True, stdout=sys.stderr)
                shoppers = pd.read_parquet(
                    export, columns=["id", "vector"], filters=[("type", "=", "shopper")]
                )
            takeovers = pd.read_parquet(lake / "truth/takeovers.parquet")
            shares = shares_of_fellows(takeovers, shoppers)
            is_tonight = takeovers.hour == takeovers.hour.max()
            rows.append(
                {
                    "night": night,
                    "accounts tonight": is_tonight.sum(),
                    "tonight": f"{shares[is_tonight].mean():.3f}",
                    "accounts earlier": (~is_tonight).sum(),
                    "earlier": f"{shares[~is_tonight].mean():.3f}",
                }
            )
    print_table(rows)
