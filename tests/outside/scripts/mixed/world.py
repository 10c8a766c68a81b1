"""The lake, and the tables in which readings are kept.

Each file has a *tracer*, a shopper who is in no other. So a reading shows which files it has, and they give every node's degree.
"""
import datetime as dt, hashlib, io, json, os, subprocess, time, zlib
from pathlib import Path

import numpy as np, pyarrow as pa, pyarrow.parquet as pq

ROWS, VICTIMS, DAY = 50, 40, 86_400_000


def tracer(number):
    return f"tracer-{number:04}"


def victim(number):
    return f"victim-{number:02}-" + hashlib.sha256(bytes([number])).hexdigest()[:12]


class Log:
    def __init__(self, out):
        self.out, self.file = str(out), os.open(out / "history.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def __call__(self, kind, **fields):
        entry = {"kind": kind, "end": time.time(), **fields}
        os.write(self.file, (json.dumps(entry, default=str).replace(self.out, ".") + "\n").encode())
        return entry


class Lake:
    """The first `base` files have a day each, and the others `ROWS` rows. Those who will be erased are in old files and in new ones."""

    def __init__(self, out, command, seed):
        subprocess.run([command, "synth", out / "synth", "--lake", "--edges", "1e5", "--night", "20", "--seed", str(seed)], check=True, capture_output=True)
        rows = pa.concat_tables(pq.ParquetFile(path).read() for path in sorted(out.glob("synth/edges/**/*.parquet")))
        rows = rows.cast(pa.schema([f.with_type(pa.string()) if pa.types.is_dictionary(f.type) else f for f in rows.schema])).sort_by("time")
        days, rng = rows["time"].cast(pa.int64()).to_numpy() // DAY, np.random.default_rng(seed)
        self.files, self.days, self.base = [], [], 16
        for nth, day in enumerate(np.unique(days)):
            part = rows.filter(days == day)
            for some in np.array_split(np.arange(len(part)), 1 if nth < self.base else max(1, len(part) // ROWS)):
                own, number = part.take(some), len(self.files)
                like = [row for row in own.to_pylist() if row["src_type"] == "shopper" and row["dst_type"] == "product"]
                names = [tracer(number)] + [victim(n) for n in (range(number % 4, VICTIMS, 4) if nth < self.base else rng.integers(VICTIMS, size=1).tolist())]
                more = [like[rng.integers(len(like))] | dict(src=name) for name in names]
                self.files.append(pa.concat_tables([own, pa.Table.from_pylist(more, rows.schema)]))
                self.days.append(str(dt.date(1970, 1, 1) + dt.timedelta(int(day))))
        every = pa.concat_tables(self.files).to_pydict()
        ends = [[f"{t}/{i}" for t, i in zip(every[f"{end}_type"], every[end])] for end in ("src", "dst")]
        nodes = sorted({*ends[0], *ends[1]})
        index = {key: n for n, key in enumerate(nodes)}
        (out / "nodes.json").write_text(json.dumps(nodes))
        np.savez_compressed(out / "edges.npz", src=[index[k] for k in ends[0]], dst=[index[k] for k in ends[1]], counts=np.array(every["weight"]) > 0,
                            number=np.repeat(np.arange(len(self.files)), list(map(len, self.files))))

    def name(self, numbers):
        return f"lake/date={self.days[numbers[0]]}/part-{numbers[0]:04}-{len(numbers)}.parquet"

    def bytes(self, numbers):
        pq.write_table(pa.concat_tables(self.files[n] for n in numbers), written := io.BytesIO(), compression="none")
        return written.getvalue()


class Tables:
    """A reading is kept as each node's degree, which is -1 if it is absent, and a checksum of its numbers. Its name is a hash of those."""

    def __init__(self, out):
        self.folder, self.nodes = out / "tables", json.loads((out / "nodes.json").read_text())
        self.index = {key: n for n, key in enumerate(self.nodes)}
        self.folder.mkdir(exist_ok=True)

    def _keep(self, keys, degrees, crcs, **more):
        at = np.array([self.index.get(key, -1) for key in keys], int)
        table = np.full((2, len(self.nodes) + 1), -1, np.int64)
        table[0, at], table[1, at] = degrees, crcs
        name = hashlib.sha256(table.tobytes()).hexdigest()[:16]
        if not (path := self.folder / f"{name}.npz").exists():
            np.savez_compressed(part := path.with_name(f"part-{os.urandom(4).hex()}.npz"), table=table[:, :-1])
            part.rename(path)
        files = [int(key[-4:]) for key in keys if key.startswith("shopper/tracer-")]
        return dict(table=name, strays=len(keys) - len(set(at.tolist()) - {-1}), newest=max(files, default=-1), files=len(files), **more)

    def vectors(self, rows):
        keys = [f"{t}/{i}" for t, i in zip(rows["type"].to_pylist(), rows["id"].to_pylist())]
        vectors = np.ascontiguousarray(rows["vector"].combine_chunks().flatten().to_numpy().reshape(-1, 128), np.float32)
        gone = rows["removed"].to_numpy() if "removed" in rows.column_names else np.zeros(len(keys), bool)
        return self._keep(keys, np.where(gone, -2, rows["degree"].to_numpy()), [zlib.crc32(row.tobytes()) for row in vectors],
                          unit=bool((np.abs(np.linalg.norm(vectors[~gone], axis=1) - 1) < 1e-4).all()))

    def scan(self, run):
        return self.vectors(pa.Table.from_batches(list(run.scan()))) | dict(run=run.id, night=run.night, digest=run.digest)

    def lists(self, rows):
        found = {}
        for source, *item in zip(*(rows[column].to_pylist() for column in ("source", "rank", "id", "score"))):
            found.setdefault(f"shopper/{source}", []).append(item)
        return self._keep(list(found), list(map(len, found.values())), [zlib.crc32(repr(sorted(items)).encode()) for items in found.values()])

    def output(self, files):
        """`files` are the bytes of an export's or a table's Parquet."""
        rows = pa.concat_tables(pq.read_table(io.BytesIO(data)) for data in files)
        return self.lists(rows) if "source" in rows.column_names else self.vectors(rows)

    def numbers(self, name):
        degrees = np.load(self.folder / f"{name}.npz")["table"][0]
        return [int(key[-4:]) for key, degree in zip(self.nodes, degrees) if degree >= 0 and key.startswith("shopper/tracer-")]
