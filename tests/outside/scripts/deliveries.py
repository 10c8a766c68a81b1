"""`--deliveries` and `--serve`: what users take from a published run, besides its export."""
import json, subprocess, time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import truth
from lab import GQ, PYTHON, until

EPISODES = "table table table int8 changes changes crowd".split()
LONGEST_CALL = 900
CROWD = 6
READY = "import http.client as c; h = c.HTTPConnection('127.0.0.1', 8000); h.request('GET', '/readyz'); assert h.getresponse().status == 200"


def start_server(lab, answers):
    """On the loopback of a reader's machine."""
    (lab.out / "bought.json").write_text(json.dumps({shopper: sorted(answers.bought.get(shopper, ())) for shopper in answers.probes["shopper"][:20]}))
    with open(lab.out / "logs/server.log", "a") as log:
        subprocess.Popen([*lab.on("r0"), GQ, "serve", "--home", lab.out / "homes/reader", "--workers", "2", "--only", f"product={answers.shop}/stock.txt"],
                         stdout=log, stderr=log)
    assert until(lambda: not subprocess.run([*lab.on("r0"), PYTHON, "-c", READY], capture_output=True).returncode, 240, 1), "the server did not start"


def by_node(table):
    return {(row["type"], row["id"]): row for row in table.drop_columns("run_id").to_pylist()}


class Episodes:
    """Most go on beside a night. That night cannot push out the run in question, since three are kept."""

    def _new_place(self):
        return self.lab.out / "deliveries" / str(self.rng.getrandbits(40))

    def _beside_a_night(self, job):
        run, place, night = self.current(), self._new_place(), self.pool.submit(self.do_night)
        try:
            job(run, place)
        finally:
            night.result()

    def _deliver(self, kind, args, place, read, **request):
        start = time.time()
        code, output = self.lab.gq(*args, "--run", request["run"], timeout=LONGEST_CALL)
        end, answer = time.time(), dict(answer=read(place)) if (place / "_SUCCESS").exists() else {}
        self.log(kind, who="op", start=start, end=end, request=request, exit=code, output=output[-500:], **answer)

    def do_table(self):
        """Its first client may be killed. The command is then repeated."""
        def read(place):
            table, files = truth.read_table(place)
            rows, stock, bought = table.to_pydict(), self.answers.stock(), self.answers.bought
            lists = {shopper: [] for shopper in self.answers.probes["shopper"][:20]}
            for source, id, score in zip(rows["source"], rows["id"], rows["score"]):
                lists.get(source, []).append([id, round(score, 6)])
            return dict(files=files, lists=lists, ranks=truth.rows_hash(rows["source"], rows["rank"]),
                        forbidden=sum(id not in stock or id in bought.get(source, ()) for source, id in zip(rows["source"], rows["id"])))

        def job(run, place):
            if killed := self.rng.random() < 0.3:
                client = self.lab.spawn(*self.answers.table_command(place), "--run", run)
                until(lambda: (place / "_EXPORT").exists() or client.poll() is not None, LONGEST_CALL, 0.02)
                self.lab.finish(client, self.rng.uniform(0, 3))
            self._deliver("table", self.answers.table_command(place), place, read, run=run, killed=killed)
        self._beside_a_night(job)

    def _beside_a_whole_export(self, kind, options, place, read, **request):
        """`read` gets the plain export of the run `since`, and then the export with these options."""
        start = time.time()
        code, output = self.lab.gq("export", place / "whole", "--run", request["since"], timeout=LONGEST_CALL)
        if code != 0:
            return self.log(kind, start=start, request=request, exit=code, output=output[-500:])
        self._deliver(kind, ["export", place / kind, *options], place / kind, lambda at: read(pq.read_table(place / "whole"), pq.read_table(at)), **request)

    def do_int8(self):
        """A row stands for the plain export's only if that gives just its integers, and they give just its scale."""
        def is_exact(whole, small, column):
            plain, integers = truth.matrix(whole, column).astype(float), truth.matrix(small, column).astype(float)
            steps, scales = 127 * plain / np.abs(plain).max(axis=1, keepdims=True), small[f"{column}_scale"].to_numpy()
            is_rounded_alike = np.abs(integers * scales[:, None] - plain) <= 1e-6 * np.abs(plain)  # Each side is a float32.
            return ((np.rint(steps) == integers) & is_rounded_alike).all(axis=1) & (scales == np.float32(1 / np.linalg.norm(integers, axis=1)))

        def read(whole, small):
            exact = np.all([is_exact(whole, small, column) for column in ("vector", "query") if column in whole.column_names], axis=0)
            vectors = truth.matrix(whole) * exact[:, None]
            return truth.summary(small.drop_columns("vector").append_column("vector", pa.FixedSizeListArray.from_arrays(vectors.ravel(), 128)))
        self._beside_a_night(lambda run, place: self._beside_a_whole_export("int8", ["--precision", "int8"], place, read, run=run, since=run))

    def do_changes(self):
        """A loader has one run, and is brought to the next, or back from it."""
        def read(whole, changes):
            loaded, changes, needless = by_node(whole), by_node(changes), 0
            for node, row in changes.items():
                if row.pop("removed"):
                    needless += loaded.pop(node, None) is None
                else:
                    needless += loaded.get(node) == row
                    loaded[node] = row
            return truth.summary(pa.Table.from_pylist(list(loaded.values()), whole.drop_columns("run_id").schema)) | dict(rows=len(changes), needless=needless)

        earlier = self.current()
        if self.submit(request := self.new()) == 0:
            since, run = self.rng.sample([earlier, request["run"]], 2)
            self._beside_a_whole_export("changes", ["--changed-since", since], self._new_place(), read, run=run, since=since)

    def do_crowd(self):
        """Uploads that begin together, so that their commits wait in one gateway. They are kept, and every later listing must have them."""
        def job(_, place):
            (place / "edges").mkdir(parents=True)
            for number in range(files := self.rng.randint(2, 5)):
                pq.write_table(pa.table(dict(src=[number], dst=[int(place.name)])), place / "edges" / f"{number}.parquet")
            start, names = time.time(), [f"store://g{place.name}-{n}" for n in range(CROWD)]
            for name, upload in [(name, self.lab.spawn("upload", place, name)) for name in names]:
                code, output = self.lab.finish(upload, LONGEST_CALL)
                self.log("upload", start=start, name=name, files=files, exit=code, output=output[-500:])
            self.list_graphs()
        self._beside_a_night(job)

    def list_graphs(self):
        start = time.time()
        code, output = self.lab.gq("graphs", timeout=LONGEST_CALL)
        self.log("graphs", start=start, exit=code, output=output)
