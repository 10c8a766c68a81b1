"""Do steps recommend, and show fraud, as well as a whole night on the same rows does?

    python -m benchmarks springs --events GRAPHS/events/beauty.parquet --first 82 --ahead 6
    python -m benchmarks springs --events GRAPHS/events/online-retail.parquet --first 270 --basket
    python -m benchmarks springs --lake 5e6 --seed 3 --steps 60

With `--events`, which has user, item and day, each of some days comes after a night. The score is Recall@20
of the next days' new pairs, for the shoppers that the day touched. With `--basket` only the first half of
each shopper's day comes, and the rest is to be foreseen. With `--lake` the hour comes in which `synth` plants
rings and takeovers, and the scores are the shares of accounts that `groups` lists when it is given each.
"""

import subprocess
import tempfile
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
import pandas as pd

import graphquilt
from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.reader import Run
from graphquilt.runs.request import new_run_id

K = 20
Score = Callable[[Run], dict[str, pd.Series]]


def compared(home: Path, tables: list[object], new: Sequence[object], score: Score) -> pd.DataFrame:
    """The scores of a night in the home, of steps on it, and of the next night, which the home then has."""
    embed = partial(graphquilt.embed, partitions=8, workers=4, progress=False)

    def night(tables: list[object]) -> pd.Series:
        with suppress(graphquilt.HeldError):
            embed(tables, home, run_id=(run_id := new_run_id())).close()
        subprocess.run([*GRAPHQUILT, "promote", run_id, "--home", home], check=True, capture_output=True)
        with graphquilt.open(home) as run:
            return pd.concat(score(run), names=["of"])

    scores = {"before": night(tables)}
    for count in range(1, len(new) + 1):
        embed([*tables, *new[:count]], home, incremental=True).close()
    with graphquilt.open(home) as run:
        assert run.id != run.night
        scores["steps"] = pd.concat(score(run), names=["of"])
    return pd.DataFrame(scores | {"night": night([*tables, *new])})


def day_of(events: pd.DataFrame, day: int, ahead: int, steps: int, folder: Path) -> pd.DataFrame:
    """If it looks 0 days `ahead`, half of the day is kept back."""
    of_user = events.groupby(["user", "day"]).item
    is_early = (of_user.cumcount() < of_user.transform("size") // 2) | (ahead > 0)
    old, new = events[events.day < day], events[(events.day == day) & is_early]
    seen = pd.concat([old, new])
    future = events.drop(seen.index).query(f"day <= {day + ahead}").drop_duplicates(["user", "item"])
    future = future[future.user.isin(new.user) & future.item.isin(seen.item)]
    future = future[~(future.user * 2**32 + future.item).isin(seen.user * 2**32 + seen.item)]
    taken = seen[seen.user.isin(future.user)].groupby("user").item.unique()

    def table(rows: pd.DataFrame) -> graphquilt.Table:
        times = pd.Timestamp("2020-01-01", tz="UTC") + pd.to_timedelta(rows.day, "D")
        edges = pd.DataFrame({"src": rows.user, "dst": rows.item, "time": times}).reset_index(drop=True)
        return graphquilt.Table(edges, src_type="user", relation="bought", dst_type="item")

    def score(run: Run) -> dict[str, pd.Series]:
        users = taken.index[run.find("user", taken.index.tolist()).known].tolist()
        exclude = [each.tolist() for each in taken[users]]
        lists = run.recommend("user", users, among="item", k=K, relation="bought", exclude=exclude)
        offered = {(user, each.id) for user, row in zip(users, lists, strict=True) for each in row}
        hits = pd.Series(
            [pair in offered for pair in zip(future.user, future.item, strict=True)], future.user
        )
        recalls = hits.groupby("user").mean()
        return {"old shoppers": recalls[recalls.index.isin(old.user)], "all shoppers": recalls}

    parts = [table(new.iloc[some]) for some in np.array_split(np.arange(len(new)), steps)]
    return compared(folder / "home", [table(old)], parts, score) if len(future) else pd.DataFrame()


def hour_of_a_lake(edges: str, seed: int, steps: int, folder: Path) -> pd.DataFrame:
    lake, midnight = folder / "lake", pd.Timestamp("2026-01-01")
    synth = [*GRAPHQUILT, "synth", lake, "--lake", f"--edges={edges}", f"--seed={seed}", "--hour=1"]
    subprocess.run(synth, check=True, capture_output=True)
    rows = pd.read_parquet(lake / "edges/date=2026-01-01", partitioning=None).sort_values("time")
    accounts = {}
    for name in "takeovers", "rings":
        truth = pd.read_parquet(lake / f"truth/{name}.parquet")
        accounts[name] = truth.id[(truth.hour == midnight) & (truth.type == "shopper")]
    honest = rows.src[(rows.src_type == "shopper") & ~rows.src.isin(pd.concat(accounts.values()))]
    accounts["honest"] = honest.drop_duplicates()

    def score(run: Run) -> dict[str, pd.Series]:
        shares = {}
        for name, ids in accounts.items():
            asked = ids.sample(min(len(ids), 200), random_state=0)
            known = asked[run.find("shopper", asked.tolist()).known].tolist()
            listed = run.groups("shopper", known).to_pandas().id if known else []
            shares[name] = asked.isin(listed).reset_index(drop=True).astype(float)
        return shares

    parts = [rows.iloc[some].reset_index(drop=True) for some in np.array_split(np.arange(len(rows)), steps)]
    return compared(folder / "home", [graphquilt.Table(lake, until="2026-01-01")], parts, score)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--events", type=Path)
    parser.add_argument("--first", type=int, help="the first day that comes")
    parser.add_argument("--days", type=int, default=12)
    parser.add_argument("--ahead", type=int, default=6)
    parser.add_argument("--basket", action="store_true")
    parser.add_argument("--lake", metavar="EDGES", default="5e6")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=1)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        if options.events:
            events = pd.read_parquet(options.events).astype("int64")
            days = np.unique(events.day[events.day >= options.first])[: options.days]
            ahead = 0 if options.basket else options.ahead
            scores = pd.concat(day_of(events, day, ahead, options.steps, folder) for day in days)
        else:
            scores = hour_of_a_lake(options.lake, options.seed, options.steps, folder)
    print_table(
        [
            {"of": name, "count": len(some)}
            | some.mean().round(4).to_dict()
            | {"error of the difference": round((some.steps - some.night).sem(), 4)}
            for name, some in scores.groupby("of")
        ]
    )
