"""How often the checks hold a sound night of a real shop, and how often they miss a wreck.

    python -m benchmarks replays EVENTS.parquet --window 7

The events have `user`, `item` and `day`. The shop is closed on every seventh day, and every eleventh night is
missed. A twentieth of the baskets come up to three days late, 0.5% of the rows are cancelled within three
days, and 0.1% of the users are erased on every night. Each night continues the last, held or not.
"""

import re
import tempfile
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.common import make_parser, print_table
from graphquilt.kernels.columns import I64
from graphquilt.method.recency import DAY
from graphquilt.runs.checks import concerns
from graphquilt.settings import CheckSettings
from support.inprocess import Run, prepare, run
from support.nights import broken_join, figures, permuted, rekeyed, shuffled
from support.shapes import edge_table

_FIRST_DAY = 19_000
_WRECKED_EVERY = 5


class Shop:
    def __init__(self, events: pa.Table, window: int, times: str, *, by_arrival: bool) -> None:
        random = np.random.default_rng(0)
        self.users, self.items, days = (
            events[name].to_numpy().astype(np.int64) for name in ("user", "item", "day")
        )
        self.days = days + days // 6
        _, baskets = np.unique(self.users * 10_000 + days, return_inverse=True)
        count = baskets.max() + 1
        self.seconds = (_FIRST_DAY + self.days) * DAY + random.integers(
            0, DAY if times == "second" else 1, count
        )[baskets]
        self.arrives = self.days + (random.integers(1, 4, count) * (random.random(count) < 0.05))[baskets]
        cancelled = np.where(
            random.random(len(days)) < 0.005, self.arrives + random.integers(1, 4, len(days)), 10**6
        )
        self.goes = np.minimum(cancelled, random.geometric(0.001, self.users.max() + 1)[self.users])
        self.filed = self.arrives if by_arrival else self.days
        self.window, self.is_dated = window, times != "none"

    def night(self, today: int | I64) -> pa.Table:
        """`today` may differ from row to row."""
        rows = (self.arrives <= today) & (self.goes > today) & (self.filed > today - self.window)
        times = {"time": self.seconds[rows].astype("datetime64[s]")} if self.is_dated else {}
        return edge_table(self.users[rows], self.items[rows], src_type="user", dst_type="item", **times)

    def wrecks(self, today: int) -> dict[str, pa.Table]:
        def of_the_newest_day(wreck: Callable[[pa.Table], pa.Table]) -> pa.Table:
            rows = (self.arrives <= today) & (self.goes > today) & (self.filed > today - self.window)
            is_new = self.arrives[rows] == self.arrives[rows].max()
            return pa.concat_tables([sound.filter(~is_new), wreck(sound.filter(is_new))])

        sound = self.night(today)
        return {
            "1% of items rekeyed": rekeyed(sound, every=100),
            "2% swapped": permuted(sound, share=0.02),
            "5% of rows shuffled": shuffled(sound, share=0.05),
            "a third of users backfilled": self.night(today - 4 * (self.users % 3 == 0)),
            "all backfilled": self.night(today - 4),
            "half of the rows lost": sound.filter(np.random.default_rng(0).random(len(sound)) < 0.5),
            "newest day joined to one item": of_the_newest_day(partial(broken_join, share=1)),
            "newest day shuffled": of_the_newest_day(partial(shuffled, share=1)),
        }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("events", type=Path)
    parser.add_argument("--window", type=int, default=1000, help="in days; by default the log only grows")
    parser.add_argument("--times", choices=["second", "day", "none"], default="second")
    parser.add_argument(
        "--by-arrival", action="store_true", help="rows expire by when they came, as in a lake"
    )
    parser.add_argument("--first", type=int, default=40, help="the day of the first night")
    parser.add_argument("--nights", type=int, default=60)
    parser.add_argument("--max-turnover", type=float, help="declared for the relation")
    options = parser.parse_args()
    shop = Shop(pq.read_table(options.events), options.window, options.times, by_arrival=options.by_arrival)
    limits = CheckSettings(max_turnover={"edge": options.max_turnover} if options.max_turnover else {})
    tried, held, reasons = Counter[str](), Counter[str](), Counter[str]()
    with tempfile.TemporaryDirectory() as name:

        def tonight(scene: str, edges: pa.Table, last: Run | None) -> Run:
            pq.write_table(edges, f"{name}/edges.parquet")
            done = run(*prepare(f"{name}/edges.parquet", f"{name}/blobs", last and last.manifest))
            if last:
                found = [done.refusal] if done.refusal else concerns(figures(done), figures(last), limits)
                tried[scene] += 1
                held[scene] += bool(found)
                reasons.update({re.sub(r"\d[\d.,]*", "N", each) for each in found if scene == "sound"})
            return done

        last = None
        for today in range(options.first, options.first + options.nights):
            if today % 11 == 0:
                continue
            if last and today % _WRECKED_EVERY == 0:
                for scene, edges in shop.wrecks(today).items():
                    tonight(scene, edges, last)
            last = tonight("sound", shop.night(today), last)
    print_table([{"night": scene, "held": f"{held[scene]}/{count}"} for scene, count in tried.items()])
    for reason, count in reasons.most_common():
        print(f"{count} sound night(s): {reason}")
