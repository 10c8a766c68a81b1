"""Do a continued night and a step follow a sudden change as well as a fresh run does?

    python -m benchmarks changes GRAPHS/gowalla --seeds 0 1 2

The graph has one relation, with integer ids. In `takeover`, which is the referee's protocol, groups of old
accounts take the same few targets, and the score is the share of a member's ten nearest that are its fellows.
`trickle` spreads those edges over six steps. In `growth` a tenth of the accounts gain half of their
held-out edges, in `market` a copy of a part of the graph arrives under new ids, and in `spoiled` one
partition of last night is noise. Those three score Recall@20 of the accounts concerned.
"""

import subprocess
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import graphquilt
from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.kernels.columns import F32, I64
from graphquilt.reader import Run as Opened
from support.damages import SPOILS, spoiled_at_the_end
from support.inprocess import Run, prepare, run
from support.shapes import edge_table, write_graph

GROUPS, MEMBERS, GOODS, NEAREST = 40, 20, 10, 10
NEW_IDS = 10**9
Score = Callable[[Run | Opened], float]


class Scenes:
    def __init__(self, graph: Path, folder: Path, partitions: int, seed: int) -> None:
        self.folder, self.partitions, self.seed = folder, partitions, seed
        self.edges, self.held_out = (_pairs(graph / name) for name in ("edges", "truth/heldout.parquet"))
        self.first = self.embed(self.edges)

    def embed(self, edges: I64, last: Run | None = None) -> Run:
        graph = write_graph(self.folder / "graph", _table(edges))
        previous = last.manifest if last else None
        return run(*prepare(graph, self.folder / "blobs", previous, partitions=self.partitions))

    def stepped(self, added: I64, score: Score, steps: int) -> float:
        home, tables = self.folder / "home", [_table(self.edges)]
        embed = partial(graphquilt.embed, tables, home, partitions=self.partitions, workers=4, progress=False)
        embed(run_id="night").close()
        for turn in range(steps):
            tables.append(_table(added[:, turn::steps]))
            embed(incremental=True).close()
        with graphquilt.open(home) as opened:
            assert opened.night == "night"
            scored = score(opened)
        subprocess.run([*GRAPHQUILT, "rollback", "night", "--home", home], check=True, capture_output=True)
        return scored

    def follow(self, added: I64, score: Score, steps: int = 1) -> dict[str, object]:
        edges = np.hstack([self.edges, added])
        return {
            "fresh": score(self.embed(edges)),
            "night": score(self.embed(edges, self.first)),
            "steps": self.stepped(added, score, steps),
        }

    def takeover(self, steps: int = 1) -> dict[str, object]:
        random = np.random.default_rng(self.seed)
        sources, targets = map(np.unique, self.edges)
        members = random.choice(len(sources), (GROUPS, MEMBERS), replace=False)
        goods = random.choice(targets, (GROUPS, GOODS), replace=False)
        ring, who, what = np.nonzero(random.random((GROUPS, MEMBERS, GOODS)) < 0.7)
        groups = np.full(len(sources), -1)
        groups[members] = np.arange(GROUPS)[:, None]

        def score(done: Run | Opened) -> float:
            _, vectors = _by_id(done, "user")
            cosines = vectors[members.ravel()] @ vectors.T
            cosines[np.arange(members.size), members.ravel()] = -1
            nearest = np.argpartition(cosines, -NEAREST, axis=1)[:, -NEAREST:]
            return round(float((groups[nearest] == groups[members.ravel(), None]).mean()), 3)

        return self.follow(np.stack([sources[members[ring, who]], goods[ring, what]]), score, steps)

    def trickle(self) -> dict[str, object]:
        return self.takeover(steps=6)

    def growth(self) -> dict[str, object]:
        theirs = self.held_out[:, self.held_out[0] % 10 == self.seed % 10]
        added, asked = theirs[:, ::2], theirs[:, 1::2]
        return self.follow(added, lambda done: _recall(done, np.hstack([self.edges, added]), asked))

    def market(self) -> dict[str, object]:
        """It is made of the users that lie nearest to a random one, as those of one town do."""
        users, vectors = _by_id(self.first, "user")
        centre = np.random.default_rng(self.seed).choice(vectors)
        town = users[np.argsort(vectors @ centre)[-len(users) // 16 :]]
        added, asked = (NEW_IDS + each[:, np.isin(each[0], town)] for each in (self.edges, self.held_out))
        return self.follow(added, lambda done: _recall(done, added, asked))

    def spoiled(self) -> dict[str, object]:
        published = self.first.published()
        is_user = published.keys.types == published.manifest.type_names.index("user")
        theirs = published.keys.words[is_user & (published.partitions == 0)]
        asked = self.held_out[:, np.isin(self.held_out[0], theirs)]
        last = spoiled_at_the_end(self.first, 0, SPOILS["noise"], max_alignment_error=100)
        runs = {"fresh": self.first, "night": self.embed(self.edges, last)}
        scores: dict[str, object] = {name: _recall(done, self.edges, asked) for name, done in runs.items()}
        return scores | {"steps": ""}


def _table(edges: I64) -> pa.Table:
    return edge_table(*edges, src_type="user", dst_type="item")


def _pairs(path: Path) -> I64:
    table = pq.read_table(path)
    return np.stack([table["src"].to_numpy(), table["dst"].to_numpy()])


def _by_id(done: Run | Opened, kind: str) -> tuple[I64, F32]:
    if isinstance(done, Opened):
        ids = np.sort(np.concatenate([batch["id"].to_numpy() for batch in done.scan(kind)]))
        return ids, done.vectors(kind, ids)
    published = done.published()
    rows = np.flatnonzero(published.keys.types == published.manifest.type_names.index(kind))
    rows = rows[np.argsort(published.keys.words[rows])]
    return published.keys.words[rows], published.vectors[rows]


def _recall(done: Run | Opened, seen: I64, asked: I64) -> float:
    """By cosine alone, among the targets of the `seen` edges."""
    users, items = np.unique(asked[0]), np.unique(seen[1])
    (all_users, of_users), (all_items, of_items) = _by_id(done, "user"), _by_id(done, "item")
    scores = of_users[all_users.searchsorted(users)] @ of_items[all_items.searchsorted(items)].T
    seen, asked = seen[:, np.isin(seen[0], users)], asked[:, np.isin(asked[1], items)]
    scores[users.searchsorted(seen[0]), items.searchsorted(seen[1])] = -1
    rows = users.searchsorted(asked[0])
    hits = scores[rows, items.searchsorted(asked[1])] >= np.partition(scores, -20, axis=1)[rows, -20]
    return round(float(hits.mean()), 4)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("graph", type=Path)
    parser.add_argument("--partitions", type=int, default=16)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--scenes", nargs="+", default=["takeover", "trickle", "growth", "market", "spoiled"])
    options = parser.parse_args()
    rows = []
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as folder:
            scenes = Scenes(options.graph, Path(folder), options.partitions, seed)
            rows += [{"scene": name, "seed": seed, **getattr(scenes, name)()} for name in options.scenes]
    print_table(rows)
