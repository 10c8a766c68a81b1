"""`--lake`: every run reads one folder that changes in place, so runs use the cache."""
import contextlib, os, subprocess, time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import check
import truth
from lab import until

EPISODES = "night night night night twin twin spoil spoil behind twice cancel hold rollback orphan deadline".split()
STATES = [(0, 48), (0, 49), (0, 50), (0, 51), (0, 51), (4, 52), (8, 56), (8, 57), (12, 60)]
"""The quarters of days that the lake holds, from and until. State 4 brings a late file, and state 6 compacts a day."""
INCREMENTAL = (1, 2, 3, 4, 7)
"""These say `--incremental`. Each state rewrites a file, so they must be nights all the same."""


def visitor(state):
    """A shopper who is in an old file in this state alone. So every change of the lake erases someone."""
    return 0x1A2B3C4D5E6F7000 + int(state)


class Truth(truth.Truth):
    """Each calm run reads another folder, so it has no cache."""
    KIND = property(lambda _: "-lake" + "-shards" * ("shards" in os.environ.get("OUTSIDE_SMALL", "")))

    def _files(self, state):
        rows = pq.read_table(self.folder / "night0" / "edges")
        rows = rows.cast(pa.schema([field.with_type(pa.string()) if pa.types.is_dictionary(field.type) else field for field in rows.schema]))
        rows = rows.take(np.random.default_rng(0).permutation(len(rows)))
        size, files = len(rows) // 60, {}
        seconds = 20_000 * 86_400 + np.arange(len(rows)) * 21_600 // size
        rows = rows.append_column("time", pa.array((1000 * seconds).astype("datetime64[ms]")))
        for quarter in range(*STATES[state]):
            if quarter != 41 or state >= 4:
                files[f"edges/{quarter // 4:02}/{quarter % 4}.parquet"] = rows.slice(quarter * size, size)
        theirs = rows.filter(np.array(rows["src_type"]) == "shopper")[:5].set_column(1, "src", pa.array([visitor(state)] * 5))
        files["edges/05/0.parquet"] = pa.concat_tables([files["edges/05/0.parquet"], theirs.set_column(6, "time", files["edges/05/0.parquet"]["time"][:5])])
        if state >= 6:
            files["edges/07/all.parquet"] = pa.concat_tables(files.pop(f"edges/07/{n}.parquet") for n in range(4))
        return files

    def _tables(self, graph):
        return pa.concat_tables(self._files(int(graph)).values()).drop_columns("time"), super()._tables("0")[1]

    def write_input(self, graph, to, name=None):
        """Touches only the files that differ. As in the other records, the name picks three nodes to list twice."""
        nodes = super()._tables("0")[1]
        twice = np.random.default_rng(list((name or to.name).encode())).integers(len(nodes), size=3)
        files = self._files(int(graph)) | {"nodes/0.parquet": pa.concat_tables([nodes, nodes.take(twice)])}
        for path in set(to.rglob("*.parquet")) - {to / name for name in files}:
            path.unlink()
        for name, table in files.items():
            path, written = to / name, pa.BufferOutputStream()
            pq.write_table(table, written, compression="none")  # So that an id can be searched for.
            if not path.exists() or path.read_bytes() != written.getvalue().to_pybytes():
                path.parent.mkdir(parents=True, exist_ok=True)
                pq.write_table(table, path, compression="none")
        return to


class Episodes:
    """What the operator does differently."""

    def place(self, run):
        return self.lab.out / "inputs" / "lake"

    def new(self, *, fresh=None, after=None, **request):
        last = self.asked.get(after or self.current())
        state = 0 if fresh or not last else (last["depth"] + 1) % len(STATES)
        run = f"n{len(self.asked):03}"
        request = dict(run=run, graph=str(state), seed=0, fresh=not state, depth=state, after=after, incremental=state in INCREMENTAL,
                       export=self.rng.random() < 0.6) | request
        self.answers.write_input(request["graph"], self.place(run), run)
        self.asked[run] = request | dict(at=time.time())
        return request

    def do_night(self):
        self.submit(self.new())

    def do_twin(self):
        """The same step twice: with `--reread`, which stays held, and then with the cache."""
        self.submit(twin := self.new(reread=True, export=False, **{"no-promote": True}))
        self.submit(self.new(twin=twin["run"]))

    def _begin(self, request):
        call = self.pool.submit(self.submit, request)
        until(lambda: call.done() or self.seen.get(request["run"], {}).get("done"), 900, 0.02)
        return call

    def do_behind(self):
        """The lake moves on, and the next run is queued, while the last is under way."""
        call = self._begin(first := self.new())
        self.submit(self.new(after=first["run"]))
        call.result()

    def do_spoil(self):
        """Every copy of a third of the cache's blobs is deleted or overwritten, before the next run or as it begins."""
        blobs = [path for store in self.lab.stores for path in self._on_disk(store) if path.parent.suffix == ".cache"]
        names = sorted({path.name for path in blobs})
        doomed, deletes = self.rng.sample(names, len(names) // 3), self.rng.random() < 0.5
        call = self.rng.random() < 0.5 and self._begin(self.new())
        for path in blobs:
            if path.name in doomed:
                with contextlib.suppress(OSError), open(path, "r+b") as file:
                    path.unlink() if deletes else file.write(b"?" * path.stat().st_size)
        self.log("spoil", blobs=len(doomed), deletes=deletes, under_way=bool(call))
        call.result() if call else self.submit(self.new())

    def _on_disk(self, store):
        """The blobs of caches and of copies of the input. Folders may go meanwhile."""
        paths = subprocess.run(["find", self.lab.disk(store), "-type", "f", "-regextype", "egrep", "-regex",
                                r".*/run-[0-9a-f]{16}(/|[^/]*\.cache/)[0-9a-f]{64}"], capture_output=True, text=True).stdout
        return list(map(Path, paths.split()))

    def look_for_traces(self, seconds):
        """Once all is healed: whose ids are still in those blobs, and how many caches there are. Sweeps get some time."""
        def look():
            found = {}
            for store in {*self.lab.stores, *self.lab.workers}:  # A worker keeps its part of the cache at hand.
                for path in self._on_disk(store):
                    with contextlib.suppress(OSError):
                        data = path.read_bytes()
                        found.setdefault(f"{store}/{path.parent.name}", set()).update(
                            str(state) for state in range(len(STATES)) if visitor(state).to_bytes(8, "little") in data)
            return {space: sorted(states) for space, states in found.items()}

        start = time.time()
        until(lambda: not list(check.traces(dict(spaces=look(), runs=self.listed), self.asked)), seconds, 2)
        self.log("traces", start=start, spaces=look(), runs=self.listed)
