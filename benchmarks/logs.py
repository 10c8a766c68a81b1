"""On a real log, do the lists beat the simple recommenders that shops deploy, once those are tuned?

    python -m benchmarks logs retail.parquet --valid 274 288 302 --test 316 330 344 --ahead 14

The log has user, item and day. At each cut, a method gets the days before it, and is scored by Recall@20 of
what up to 3,000 known shoppers buy in the days `--ahead`. The rivals are tuned on the `--valid` cuts, one
setting at a time. Graphquilt keeps its defaults, with 8 partitions, and is asked through `Run.recommend`.

new      purchases that are new to the shopper, whose earlier ones are excluded
context  likewise, once one product of the shopper's next day of shopping has been revealed
all      every purchase, with nothing excluded
"""

import tempfile
from collections.abc import Callable, Sequence
from functools import cache, lru_cache
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from scipy.linalg import inv
from scipy.sparse import csr_matrix, diags

import graphquilt
from benchmarks.common import make_parser, print_table

K, MOST_SHOPPERS, NEVER = 20, 3000, 1e9
TASKS = "new", "context", "all"
Scores = np.ndarray[Any, Any]
"""A row for each shopper who is tested, and a column for each product."""


class Cut:
    def __init__(self, events: pd.DataFrame, day: float, ahead: float) -> None:
        self.day, self.past = day, events[events.day < day]
        self.shape = events.user.max() + 1, events.item.max() + 1
        later = events[(events.day >= day) & (events.day < day + ahead) & events.user.isin(self.past.user)]
        self.users = np.sort(np.random.default_rng(0).permutation(later.user.unique())[:MOST_SHOPPERS])
        self.had, self.bought = (self.matrix(rows)[self.users].toarray() > 0 for rows in (self.past, later))
        self.degrees = np.bincount(self.past.item, minlength=self.shape[1])
        first_day = later[later.day // 1 == later.groupby("user").day.transform("min") // 1]
        revealed = first_day.sample(frac=1, random_state=0).groupby("user").item.first()
        self.context = revealed[self.users].to_numpy()

    def matrix(self, rows: pd.DataFrame, weights: Any = 1) -> csr_matrix:
        return csr_matrix(
            (np.ones(len(rows), np.float32) * weights, (rows.user, rows.item)), self.shape, np.float32
        )

    def faded(self, half_life: float) -> Any:
        return (0.5 ** ((self.day - self.past.day) / half_life)).clip(1e-12).to_numpy()

    def allowed(self, task: str) -> Scores:
        allowed = (self.degrees > 0) & (~self.had | (task == "all"))
        if task == "context":
            allowed[np.arange(len(self.users)), self.context] = False
            allowed[self.degrees[self.context] == 0] = False
        return np.asarray(allowed)

    def recalls(self, scores: Scores, task: str) -> Any:
        """One for each shopper who has bought something that the task allows."""
        allowed = self.allowed(task)
        rows = np.flatnonzero((wanted := self.bought & allowed).any(axis=1))
        shuffled = np.random.default_rng(0).permutation(
            self.shape[1]
        )  # Ids may follow time, and must break no tie.
        ranked = np.where(allowed[rows], scores[rows], -np.inf).take(shuffled, axis=1)
        best = shuffled[np.argpartition(ranked, -K, axis=1)[:, -K:]]
        return wanted[rows[:, None], best].sum(axis=1) / wanted[rows].sum(axis=1)


def sales(cut: Cut, half_life: float) -> Any:
    return np.bincount(cut.past.item, cut.faded(half_life), cut.shape[1]).astype(np.float32)


@lru_cache(32)
def history(cut: Cut, days: float, purchases: float) -> csr_matrix:
    """A shopper's purchases halve in so many days, and so many purchases, back from their own last."""
    past = cut.past[cut.past.user.isin(cut.users)]
    own = past.groupby("user")
    ages = (own.day.transform("max") - past.day) / days + own.cumcount(ascending=False) / purchases
    return cut.matrix(past, (0.5**ages).clip(1e-12).to_numpy())[cut.users]


def buyers(cut: Cut, fade: float) -> csr_matrix:
    is_last = ~cut.past.duplicated(["user", "item"], keep="last")
    return cut.matrix(cut.past[is_last], cut.faded(2 * fade)[is_last])


def strongest(links: Any, count: int) -> csr_matrix:
    links = links.tocsr()
    for row in np.split(links.data, links.indptr[1:-1]):
        if len(row) > count:
            row[np.argpartition(row, -count)[:-count]] = 0
    links.eliminate_zeros()
    return links


@lru_cache(6)
def item_knn(cut: Cut, fade: float, heavy: float, damp: float, count: int) -> csr_matrix:
    bought = buyers(cut, fade)
    together = bought.T @ diags(np.diff(bought.indptr).clip(1).astype(np.float32) ** -heavy) @ bought
    sizes = together.diagonal() + together.diagonal().mean() / 10
    together.setdiag(0)
    return strongest(diags(sizes**-0.5) @ together @ diags(sizes**-damp), count)


@lru_cache(6)
def covisitation(cut: Cut, window: int, back: float, fade: float, damp: float, count: int) -> csr_matrix:
    """Pairs that one shopper took within so many purchases. In the other order, a pair counts `back`."""
    items, pairs = cut.past.item.to_numpy(), csr_matrix((cut.shape[1],) * 2, dtype=np.float32)
    for gap in range(1, window + 1):
        after = cut.past.groupby("user").item.shift(-gap).to_numpy()
        at = ~np.isnan(after) & (after != items)
        ends = items[at], after[at].astype(int)
        pairs += csr_matrix((cut.faded(fade)[at] / gap**0.5, ends), pairs.shape, np.float32)
    pairs = pairs + back * pairs.T
    leaving, arriving = (np.ravel(pairs.sum(axis=axis)) + 1 for axis in (1, 0))
    return strongest(diags(leaving**-0.5) @ pairs @ diags(arriving**-damp), count)


@lru_cache(3)
def ease(cut: Cut, ridge: float, fade: float) -> Any:
    gram = (buyers(cut, fade).T @ buyers(cut, fade)).toarray()
    gram[np.diag_indices_from(gram)] += ridge
    links = inv(gram, overwrite_a=True)
    links /= -links.diagonal().copy()
    np.fill_diagonal(links, 0)
    return np.ascontiguousarray(links)


def rival(cut: Cut, links: Callable[..., Any] | None, recent: float, **given: Any) -> Scores:
    """The links from a shopper's history, leaning to what sells now, and then best sellers and repeats."""
    selling = sales(cut, recent)
    if links is None:
        return np.tile(selling, (len(cut.users), 1))
    days, purchases, lean, floor, now, again = (given.pop(name, 0) for name in (*SHARED, "now", "again"))
    asked = history(cut, days, purchases)
    if now:
        revealed = csr_matrix(
            (np.ones(len(cut.users)), (np.arange(len(cut.users)), cut.context)), asked.shape
        )
        asked = (diags(1 / np.ravel(asked.sum(axis=1))) @ asked + now * revealed).astype(np.float32)
    found = asked @ links(cut, **given)
    scores = (found if isinstance(found, np.ndarray) else found.toarray()).clip(0)
    scores *= ((selling + 0.1) / (cut.degrees + 1)) ** lean
    scores = scores / (scores.max(axis=1, keepdims=True) + 1e-20) + floor * selling / selling.max()
    return np.asarray(scores + again * history(cut, 90, NEVER).toarray() if again else scores)


# The search starts from the first value of each.
SHARED = {
    "days": [NEVER, 10, 40, 160],
    "purchases": [NEVER, 1.5, 4, 12, 50],
    "lean": [0.5, 0, 0.25, 1],
    "floor": [0.03, 0.001, 0.1, 0.3, 1],
}
PAIRS = {"fade": [NEVER, 30, 120], "damp": [0.25, 0, 0.5], "count": [200, 50, 1000]}
OF_A_TASK = {"new": {}, "context": {"now": [0.5, 0.05, 0.15, 2]}, "all": {"again": [0.3, 0, 0.03, 0.1, 1, 3]}}
RIVALS: dict[str, tuple[Any, dict[str, Any]]] = {
    "recent best sellers": (None, {}),
    "item-kNN": (item_knn, PAIRS | {"heavy": [0.5, 0, 1]}),
    "co-visitation": (covisitation, PAIRS | {"window": [10, 3, 30], "back": [0.5, 0, 1]}),
    "EASE": (ease, {"ridge": [200, 40, 1000], "fade": [NEVER, 90]}),
}


def tuned(name: str, task: str, valid: Sequence[Cut], passes: int) -> Callable[[Cut], Scores]:
    links, grid = RIVALS[name]
    grid = (OF_A_TASK[task] | SHARED if links else {}) | {"recent": [14, 4, 45]} | grid

    @cache
    def recall(**settings: float) -> float:
        return float(
            np.concatenate([cut.recalls(rival(cut, links, **settings), task) for cut in valid]).mean()
        )

    best = {name: values[0] for name, values in grid.items()}
    for name in list(grid) * passes:
        best[name] = max(grid[name], key=lambda value, name=name: recall(**best | {name: value}))
    return lambda cut: rival(cut, links, **best)


def ours(cut: Cut, seed: int) -> dict[str, Any]:
    times = pd.Timestamp("2000-01-01", tz="UTC") + pd.to_timedelta((cut.past.day * 86_400).round(), "s")
    rows = cut.past.assign(time=times)
    table = graphquilt.Table(rows, src="user", dst="item", src_type="user", dst_type="item")
    found = {}
    with (
        tempfile.TemporaryDirectory() as home,
        graphquilt.embed(table, home, partitions=8, seed=seed, workers=2, progress=False) as run,
    ):
        for task in TASKS:
            exclude = None if task == "all" else [np.flatnonzero(row) for row in cut.had]
            context = cut.context[:, None] if task == "context" else None
            scores = np.full(cut.had.shape, -np.inf, np.float32)
            for row, best in enumerate(
                run.recommend("user", cut.users, "item", K, exclude=exclude, context=context)
            ):
                scores[row, [each.id for each in best]] = [each.score for each in best]
            found[task] = cut.recalls(scores, task)
    return found


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("log", type=Path)
    parser.add_argument(
        "--valid", type=float, nargs="+", required=True, help="the cuts for tuning the rivals"
    )
    parser.add_argument("--test", type=float, nargs="+", required=True)
    parser.add_argument("--ahead", type=float, required=True)
    parser.add_argument("--rivals", nargs="*", default=list(RIVALS), choices=RIVALS)
    parser.add_argument("--passes", type=int, default=2, help="over the rivals' settings")
    options = parser.parse_args()
    events = pd.read_parquet(options.log, columns=["user", "item", "day"]).sort_values("day", kind="stable")
    valid, test = (
        [Cut(events, day, options.ahead) for day in days] for days in (options.valid, options.test)
    )
    by_cut = [ours(cut, seed) for seed, cut in enumerate(test)]
    own = {task: np.concatenate([each[task] for each in by_cut]) for task in TASKS}
    rows = [{"method": "graphquilt"} | {task: f"{own[task].mean():.3f}" for task in TASKS}]
    for name in options.rivals:
        rows.append({"method": name})
        for task in TASKS:
            method = tuned(name, task, valid, options.passes)
            theirs = np.concatenate([cut.recalls(method(cut), task) for cut in test])
            error = np.std(theirs - own[task]) / len(theirs) ** 0.5
            rows[-1][task] = f"{theirs.mean():.3f} (the gap's error is {error:.3f})"
    print_table(rows)
