"""python record.py OUT --engine dask|ray|none --seed N --minutes M. Records clients of a dated lake and an S3 home while machines fail."""
import argparse, contextlib, datetime as dt, hashlib, http.client, io, json, os, random, shutil, signal, subprocess, sys, threading, time, traceback, zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np, pyarrow as pa, pyarrow.compute as pc, pyarrow.parquet as pq

import lab as labs
from lab import GQ, HOME, PYTHON, bucket, sh, until

FIRST, WINDOW, PARTITIONS = dt.datetime(2026, 1, 1), 14, 8
KEEP_RUNS, KEEP_HOURS = 2, 0.03


class Log:
    def __init__(self, out):
        self.out, self.file = str(Path(out).resolve()), os.open(Path(out, "history.jsonl"), os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def __call__(self, kind, **fields):
        entry = {"kind": kind, "end": time.time(), **fields}
        os.write(self.file, (json.dumps(entry, default=str).replace(self.out, ".") + "\n").encode())
        return entry


def rows_hash(*columns):
    return hashlib.sha256("\n".join(sorted(map(repr, zip(*columns)))).encode()).hexdigest()[:16]


def crcs(vectors):
    return [zlib.crc32(row.tobytes()) for row in np.ascontiguousarray(vectors, np.float32)]


def matrix(table, column="vector"):
    return table[column].combine_chunks().flatten().to_numpy().reshape(-1, 128)


def summary(table):
    types, ids = table["type"].to_pylist(), table["id"].to_pylist()
    return dict(count=len(ids), degrees=rows_hash(types, ids, table["degree"].to_pylist()), bits=rows_hash(types, ids, crcs(matrix(table)), table["bias"].to_pylist()),
                unit=bool(np.abs(np.linalg.norm(matrix(table), axis=1) - 1).max() < 1e-4))


def objects(prefix):
    return [each["path"] for page in bucket().list(prefix) for each in page]


def parquet(prefix):
    names = sorted(name for name in objects(prefix) if name.endswith(".parquet") and not name.rpartition("/")[2].startswith((".", "_")))
    return pa.concat_tables(pq.read_table(io.BytesIO(bytes(bucket().get(name).bytes()))) for name in names)


def lists_hash(table):
    return rows_hash(*(table[column].to_pylist() for column in ("source", "rank", "id", "score")))


def patiently(job, seconds=300):
    last = time.time() + seconds
    while True:
        try:
            return job()
        except Exception:
            if time.time() > last:
                raise
            time.sleep(1)


# The readers

def clients(out, who, seed):
    import graphquilt, graphquilt.cli
    log, probes, going = Log(out), json.loads((out / "probes.json").read_text()), lambda: not (out / "stop").exists()
    os.environ["PYDANTIC_DISABLE_PLUGINS"] = "1"

    class PerThread(io.TextIOBase):
        local, encoding = threading.local(), "utf-8"
        write = lambda self, text: getattr(self.local, "to", sys.__stderr__).write(text)

    def call(kind, request, job):
        entry = dict(kind=kind, who=who, start=time.time(), request=request)
        try:
            entry["answer"] = job()
        except Exception as error:
            entry["error"] = f"{type(error).__name__}: {error}"[:300]
        return log(**entry).get("answer")

    def command(*args):
        printed = PerThread.local.to = io.StringIO()
        graphquilt.cli.app([*args, "--json", "--home", HOME], standalone_mode=False)
        return json.loads(printed.getvalue()[printed.getvalue().index("{"):])

    def status(run):
        def job():
            s = command("status", "--run", run)
            return dict(run=run, **{key: s[key] for key in "state reason current digest continues redone splits splits_read rolled_back".split()},
                        saved=[p["id"] for p in s["partitions"] if p["saved"]], done=sum(stage["done"] for stage in s["stages"]),
                        whole=next((n for n, step in enumerate(s["steps"]) if step["done"] < step["tasks"]), len(s["steps"])) and [
                            step["name"] for n, step in enumerate(s["steps"]) if step["name"] in ("collect", "pack", "last_stitch", "score", "inspect")
                            and all(each["done"] == each["tasks"] for each in s["steps"][:n + 1])],
                        export=next((e["state"] for e in s["exports"] if e["with_run"]), None))
        return call("status", dict(run=run), job)

    def watch(rng):
        known = {}
        while going():
            listed = call("runs", {}, lambda: [dict(run=r["run_id"], state=r["state"], current=r["current"], continues=r["continues"]) for r in command("runs")["runs"]])
            for run in listed or []:
                if (run["state"] == "running" or known.get(run["run"]) != run["state"]) and (found := status(run["run"])):
                    known[run["run"]] = found["state"]
            time.sleep(0.3)

    def marks(rng):
        seen = set()
        while going():
            with contextlib.suppress(Exception):
                for name in {name for name in objects("exports/") if name.endswith("/_SUCCESS")} - seen:
                    if call("delivery", dict(run=name.split("/")[1]), lambda: summary(parquet(name.removesuffix("_SUCCESS")))):
                        seen.add(name), status(name.split("/")[1])
            time.sleep(1)

    def reader(rng, seconds):
        while going():
            opened = []
            call("open", {}, lambda: opened.append(r := graphquilt.open(HOME)) or dict(run=r.id, digest=r.digest))
            for run in opened:
                about, last = dict(run=run.id, opened=time.time()), time.time() + rng.uniform(*seconds)
                while going() and time.time() < last:
                    what, kind = rng.choices(["vectors", "recommend", "scan"], [10, 4, 1])[0], rng.choice(list(probes))
                    at = [rng.randrange(len(probes[kind])) for _ in range(4)]
                    if what == "vectors":
                        call(what, about | dict(type=kind, at=at), lambda: crcs(run.vectors(kind, [probes[kind][n] for n in at])))
                    elif what == "recommend":
                        call(what, about | dict(shopper=at[0] % 10), lambda: [[n.id[:8], round(n.score, 5)] for n in run.recommend("shopper", [probes["shopper"][at[0] % 10]], "product", 5)[0]])
                    else:
                        call(what, about, lambda: summary(pa.Table.from_batches(list(run.scan()))))
                    time.sleep(0.7)
                call("close", about, lambda: run.close() or True)
            time.sleep(1)

    def customer(rng):
        def post(path, body, digest):
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", 8000, timeout=200)) as connection:
                connection.request("POST", f"/v1/{path}", json.dumps(body), {"Content-Type": "application/json"})
                reply = connection.getresponse()
                said = json.loads(reply.read())
            assert reply.status == 200, f"{reply.status} {said}"
            return dict(run=said["run"], found=digest(said["results"]))
        while going():
            kind = rng.choice(list(probes))
            at = [rng.randrange(len(probes[kind])) for _ in range(3)]
            call("served", dict(type=kind, at=at), lambda: post("lookup", dict(type=kind, ids=[probes[kind][n] for n in at]), lambda found: crcs([r["vector"] for r in found])))
            call("served", dict(shopper=at[0] % 10), lambda: post("recommend", dict(type="shopper", ids=[probes["shopper"][at[0] % 10]], among="product", k=5),
                                                                  lambda found: [[i["id"][:8], round(i["score"], 5)] for i in found[0]["items"]]))
            time.sleep(0.6)

    sys.stdout = sys.stderr = PerThread()
    jobs = [(watch,), (marks,)] if who == "op" else [(reader, (0.5, 3)), (reader, (40, 200)), (customer,)]
    for n, (job, *more) in enumerate(jobs):
        threading.Thread(target=job, args=[random.Random(f"{seed}{who}{n}"), *more], daemon=True).start()
    until(lambda: not going(), 4000, 1)
    time.sleep(3)
    os._exit(0)


# The right answers: from the input files, and from calm embedded runs with no cache

class Truth:
    def __init__(self, out, source):
        self.folder, self.answers = out / "calm", {}
        (self.folder / "lake").mkdir(parents=True)
        if not source:
            for night in (15, 45, 75):
                sh(GQ, "synth", (source := self.folder / "synth") / str(night), "--lake", "--edges", "1e5", "--night", night)
        edges = pa.concat_tables(pq.ParquetFile(path).read() for path in sorted(Path(source).glob("*/edges/**/*.parquet")))
        self.edges = edges.cast(pa.schema([f.with_type(pa.string()) if pa.types.is_dictionary(f.type) else f for f in edges.schema])).combine_chunks()
        self.ms = self.edges["time"].cast(pa.int64()).to_numpy()
        for day in np.unique(self.ms // 86_400_000):
            name = f"lake/day-{dt.date(1970, 1, 1) + dt.timedelta(int(day))}.parquet"
            pq.write_table(self.edges.filter(self.ms // 86_400_000 == day), self.folder / name)
            bucket().put(name, (self.folder / name).read_bytes())
        always = set.intersection(*(set(self.degrees(FIRST + dt.timedelta(n), 11)) for n in range(0, 72, 2)))
        self.probes = {kind: sorted(id for t, id in always if t == kind)[:60] for kind in ("shopper", "product")}

    def degrees(self, end, days=WINDOW):
        end, degree = end.replace(tzinfo=dt.UTC).timestamp() * 1000, {}
        rows = self.edges.filter((self.ms < end) & (self.ms >= end - days * 86_400_000)).drop_columns("time").to_pydict()
        for a, b, weight in zip(zip(rows["src_type"], rows["src"]), zip(rows["dst_type"], rows["dst"]), rows["weight"]):
            for node in (a, b):
                degree[node] = degree.get(node, 0) + (a != b and weight > 0)
        return degree

    def repeat(self, request, continues):
        run, home = request["run"], self.folder / request["run"]
        if continues:
            shutil.copytree(self.folder / continues, home)
        done = subprocess.run([GQ, "run", self.folder / "lake", "--home", home, "--run-id", run, "--date", request["date"], "--window", f"{WINDOW}d", "--workers", "1",
                               "--partitions", str(PARTITIONS), "--reread"], capture_output=True, text=True)
        assert done.returncode in (0, 3), done.stderr
        if done.returncode:
            sh(GQ, "promote", run, "--home", home)
        import graphquilt
        with graphquilt.open(home, run) as reader:
            table = pa.Table.from_batches(list(reader.scan()))
            date = dt.datetime.fromisoformat(request["date"])
            degree = self.degrees(date if "T" in request["date"] else date + dt.timedelta(1))
            self.answers[run] = summary(table) | dict(
                digest=reader.digest, continues=continues, held=done.returncode and (done.stdout + done.stderr)[-400:],
                input=dict(count=len(degree), degrees=rows_hash(*zip(*degree), degree.values())),
                probes={kind: crcs(reader.vectors(kind, ids)) for kind, ids in self.probes.items()},
                best=[[[n.id[:8], round(n.score, 5)] for n in found] for found in reader.recommend("shopper", self.probes["shopper"][:10], "product", 5, exact=True)])

    def table(self, run):
        sh(GQ, *"recommend shopper --all --among product -k 5 --workers 1 --run".split(), run, "--out", place := self.folder / f"table-{run}-{time.time()}",
           "--exclude-edges", self.folder / "lake", "--home", self.folder / run, stderr=subprocess.DEVNULL)
        self.answers[run]["table"] = lists_hash(pa.concat_tables(map(pq.read_table, place.glob("*.parquet"))))


# The operator, with a job system that repeats a command after exit code 1 or a signal

class Operator:
    def __init__(self, lab, log, rng, episodes):
        self.lab, self.log, self.rng, self.episodes = lab, log, rng, episodes
        self.asked, self.seen, self.listed, self.complete, self.drivers, self.tables = {}, {}, [], {}, {}, []
        self.day, self.hour, self.stop, self.pool = FIRST, 0, threading.Event(), ThreadPoolExecutor(6)
        self.where = ["--scheduler", lab.address] if lab.engine else ["--workers", 2]
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self):
        with open(self.lab.out / "history.jsonl") as history:
            line = ""
            for _ in range(10_000_000):
                line += history.readline()
                if not line.endswith("\n"):
                    time.sleep(0.05)
                    continue
                entry, line = json.loads(line), ""
                if entry["kind"] == "runs" and "answer" in entry:
                    self.listed = entry["answer"]
                    for run in self.listed:
                        if run["state"] in ("published", "held"):
                            self.complete.setdefault(run["run"], (entry["end"], run["continues"]))
                elif entry["kind"] == "status" and "answer" in entry:
                    self.seen[entry["answer"]["run"]] = entry["answer"]

    def current(self):
        return next((run["run"] for run in self.listed if run["current"]), None)

    def marked(self, prefix):
        with contextlib.suppress(Exception):
            return [name.split("/")[-2] for name in objects(prefix) if name.endswith("/_SUCCESS")]

    def command(self, kind, *args, at="op", place=None, read=None, **request):
        start, process = time.time(), self.lab.begin(*args, at=at)
        if at != "op":
            self.drivers[process] = at
        code, output = self.lab.finish(process, 600)
        self.drivers.pop(process, None)
        end, marked = time.time(), self.marked(place or "exports/")
        more = dict(answer=patiently(read, 90)) if read and code == 0 and (marked != [] or kind == "backup") else {}
        self.log(kind, who=at, start=start, end=end, request=request, exit=code, marked=marked, looked=time.time(), signalled=getattr(process, "signalled", None), **more,
                 output="\n".join(line[:400] for line in output.splitlines() if "task(s)" not in line)[-3000:])
        return code, output

    def job(self, kind, *args, at=None, tries=5, **request):
        for _ in range(tries):
            code, output = self.command(kind, *args, at=at or self.rng.choice(["d0", "d1"]), **request)
            if code in (0, 2, 3) or " cancelled" in output[-300:] or (self.lab.out / "stop").exists():
                break
            time.sleep(2)
        return code

    def new(self, step=1, **request):
        if request.get("hourly"):
            self.hour += 1
            request["date"] = (self.day + dt.timedelta(1, minutes=20 * self.hour)).isoformat(timespec="minutes")
        elif "date" not in request:
            self.day, self.hour = self.day + dt.timedelta(step), 0
            request["date"] = str(self.day.date())
        request["run"] = f"n{len(self.asked):03}"
        self.asked[request["run"]] = request
        self.log("submit", request=request)
        return request

    def submit(self, request, **how):
        args = ["run", "s3://shop/lake", "--run-id", request["run"], "--date", request["date"], "--window", f"{WINDOW}d", "--partitions", PARTITIONS, "--export", "s3://shop/exports/{run}"]
        args += [f"--{flag}" for flag in ("fresh", "no-promote", "backfill") if request.get(flag)]
        args += [f"--{flag}={request[flag]}" for flag in ("deadline", "max-alignment-error") if flag in request]
        return self.job("run", *args, *self.where, **how, **request)

    def queued(self, request, **how):
        call = self.pool.submit(self.submit, request, **how)
        until(lambda: request["run"] in self.seen or call.done(), 600, 0.05)
        return call

    def reach(self, request, call):
        step = self.rng.choice(["collect", "pack", "last_stitch", "score", "inspect", "inspect"])
        until(lambda: call.done() or step in (self.seen.get(request["run"], {}).get("whole") or ()), 300, 0.02)

    def do_night(self):
        self.submit(self.new())

    def do_hourly(self):
        self.submit(self.new(hourly=True))

    def do_queue(self):
        call = self.queued(self.new(), at="d0")
        self.submit(self.new(hourly=self.rng.random() < 0.5), at="d1"), call.result()

    def do_twice(self):
        request = self.new()
        list(self.pool.map(lambda at: self.submit(request, at=at), ["d0", "d1"]))

    def do_refuse(self):
        self.submit(self.new(date=str((self.day + dt.timedelta(1)).date()), fresh=True, **{"max-alignment-error": 0.0001}))

    def do_cancel(self):
        call = self.queued(request := self.new())
        self.reach(request, call)
        self.command("cancel", "cancel", request["run"], run=request["run"]), call.result()

    def do_hold(self):
        if self.submit(request := self.new(**{"no-promote": True})) == 0:
            self.job("promote", "promote", request["run"], run=request["run"])

    def do_rollback(self):
        call = self.queued(request := self.new(hourly=self.rng.random() < 0.4))
        self.reach(request, call)
        time.sleep(self.rng.choice([0, 0, 0.5]))
        self.command("rollback", "rollback"), call.result()

    def do_deadline(self):
        request = self.new(deadline=f"{self.rng.choice([4, 7, 10])}s")
        if self.submit(request, tries=1) != 0:
            self.submit(request | dict(deadline="1h"))

    def do_backfill(self):
        first = self.new()
        if self.submit(first) == 0 and self.submit(self.new(step=2)) == 0:
            self.submit(self.new(date=str((self.day - dt.timedelta(1)).date()), backfill=True, after=first["run"]))

    def beside_a_night(self, kind, *args, read, **request):
        place, call = f"{kind}/{time.time():.0f}/", self.pool.submit(self.rng.choice([self.do_night, self.do_hourly]))
        time.sleep(self.rng.uniform(0, 5))
        self.job(kind, *args, f"s3://shop/{place}", place=place, read=lambda: read(place), **request), call.result()

    def do_table(self):
        self.tables.append(run := self.current())
        self.beside_a_night("table", *"recommend shopper --all --among product -k 5 --exclude-edges s3://shop/lake --run".split(), run, *self.where, "--out",
                            read=lambda place: lists_hash(parquet(place)), run=run)

    def do_changes(self):
        def applied(place):
            old, new = parquet(f"exports/{since}/"), parquet(place)
            changed = set(zip(new["type"].to_pylist(), new["id"].to_pylist()))
            kept = old.filter([node not in changed for node in zip(old["type"].to_pylist(), old["id"].to_pylist())])
            return summary(pa.concat_tables([kept, new.filter(pc.invert(new["removed"])).drop_columns("removed").cast(kept.schema)]))
        if self.submit(request := self.new(hourly=True)) == 0 and until(lambda: request["run"] in self.complete, 100):
            if (since := self.complete[request["run"]][1]) in (self.marked("exports/") or ()):
                self.beside_a_night("changes", "export", "--run", request["run"], "--changed-since", since, read=applied, run=request["run"], since=since)

    def do_backup(self):
        def read(place):
            import graphquilt
            code, said = self.lab.gq("verify", home=f"s3://shop/{place}")
            with graphquilt.open(f"s3://shop/{place}") as run:
                return summary(pa.Table.from_batches(list(run.scan()))) | dict(run=run.id, verify=code, said=said[-300:])
        self.beside_a_night("backup", "backup", read=read, marks=False)

    def do_verify(self):
        call = self.pool.submit(self.do_night)
        for _ in range(12):
            call.done() or self.command("verify", "verify")
        call.result()

    def work(self):
        deck = []
        while not self.stop.is_set() and self.day < FIRST + dt.timedelta(66):
            deck = deck or self.rng.sample(self.episodes, len(self.episodes))
            try:
                self.log("episode", name=deck[-1])
                getattr(self, f"do_{deck.pop()}")()
            except Exception:
                self.log("broken", what=traceback.format_exc()[-1500:])


FAULTS = """kill:driver term:driver pause:driver long_pause:driver power:driver from_bucket:driver from_head:driver from_workers:driver isolate:driver
kill:head pause:head power:head isolate:head kill:worker power:worker pause:worker isolate:worker term:worker from_bucket:worker from_head:worker from_workers:worker from_drivers:worker
wipe_all:worker kill:bucket pause:bucket isolate:bucket reset:bucket loss:bucket""".split()


def strike(name, lab, operator, log, rng, patience):
    """A fault of one worker is not healed until a run has ended. The others are healed after a while."""
    fault, target = name.split(":")
    moment = rng.choice(["any", "collect", "pack", "saved", "last_stitch", "score", "inspect", "inspect"])
    reached = lambda s: s["state"] == "running" and (s["saved"] if moment == "saved" else moment in (s["whole"] or ()))
    time.sleep(rng.uniform(0, 8)) if moment == "any" else until(lambda: any(map(reached, list(operator.seen.values()))), 50, 0.02)
    node = what = rng.choice(lab.workers) if target == "worker" else target
    if target == "driver":
        if not (found := until(lambda: list(operator.drivers.items()), 60, 0.05)):
            return
        what, node = found[0]
    about, drivers = dict(name=name, node=node, moment=moment, start=time.time()), ["d0", "d1"]
    log("note", what=f"{name} begins on {node}")
    if fault in ("power", "isolate", "reset", "loss"):
        lab.cut([node], list(lab.ip), dict(reset="reject with tcp reset", loss="numgen random mod 100 < 3 reject with tcp reset").get(fault, "drop"))
    if fault.startswith("from"):
        about["verdict"] = rng.choice(["drop", "drop", "reject with tcp reset"])
        lab.cut([node], dict(workers=lab.workers, drivers=drivers).get(fault[5:], [fault[5:]]), about["verdict"])
    if target == "driver" and fault in ("kill", "power", "term"):
        what.signalled = fault
    if fault in ("kill", "power"):
        lab.send(what, signal.SIGKILL)
    if fault == "term":
        lab.terminate(what)
    if "pause" in fault:
        lab.send(what, signal.SIGSTOP)
    for worker in lab.workers if fault == "wipe_all" else ():
        lab.send(worker, signal.SIGKILL), lab.wipe(worker)
    ends = lambda since: until(lambda: [at for at, _ in list(operator.complete.values()) if at > since], patience)
    if target == "worker" and fault != "wipe_all":
        about["got_through"] = bool(ends(time.time() + 8))
    else:
        time.sleep(175 if fault == "long_pause" else rng.uniform(1, 6) if fault in ("kill", "term", "wipe_all") else rng.choice([8, 20, 40]))
    if "pause" in fault:
        lab.send(what, signal.SIGCONT)
    lab.mend()
    if name == "kill:bucket":
        lab.start("bucket"), until(lab.bucket_answers, 120)
    if node == "head" and fault in ("kill", "power"):  # Stock workers do not outlast their scheduler.
        [lab.send(worker, signal.SIGKILL) for worker in lab.workers]
    lab.engine and lab.start_fleet()
    about["healed"], last = time.time(), time.time() + patience
    while not about.get("got_through") and time.time() < last and not about.get("after"):
        about["after"] = min((at for at, _ in list(operator.complete.values()) if at > about["healed"] + 2), default=None)
        lab.engine and lab.start_fleet(), time.sleep(1)
    log("fault", **about, load=os.getloadavg()[0])
    print(time.strftime("%T"), name, node, moment, f"healed {about['healed'] - about['start']:.0f} s, through", about.get("got_through"),
          "after", about.get("after") and round(about["after"] - about["healed"]), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    for flag, default in dict(engine="dask", seed=0, minutes=10.0, patience=200.0, faults="", lake="", client="", workers=3, nanny=0,
                              episodes="night,hourly,hourly,queue,twice,refuse,cancel,hold,rollback,deadline,backfill,table,changes,backup,verify").items():
        parser.add_argument(f"--{flag}", default=default, type=type(default))
    options = parser.parse_args()
    out = options.out.resolve()
    if options.client:
        clients(out, options.client, options.seed)
    labs.enter()
    out.mkdir(parents=True)
    log, rng = Log(out), random.Random(options.seed)
    lab = labs.Lab(out, options.engine.replace("none", ""), options.workers, f"keep_runs = {KEEP_RUNS}\nkeep_hours = {KEEP_HOURS}\n", nanny=options.nanny, zones=True)
    truth = Truth(out, options.lake)
    (out / "probes.json").write_text(json.dumps(truth.probes))
    log("begin", engine=options.engine, seed=options.seed, keep_seconds=KEEP_HOURS * 3600, keep_runs=KEEP_RUNS)
    operator = Operator(lab, log, random.Random(f"op{options.seed}"), options.episodes.split(","))
    key = lambda who: dict(AWS_ACCESS_KEY_ID="reader" if who == "r0" else "writer")
    client = lambda who: lab.spawn(who, [PYTHON, Path(__file__).resolve(), out, "--client", who, "--seed", options.seed], out / "logs" / f"{who}.log", **key(who))
    client("op")
    for who in ("r0", "r1"):
        lab.begin("serve", at=who, **key(who))
    assert operator.submit(operator.new()) == 0 and until(operator.current, 60), "the first, calm run failed"
    time.sleep(5)
    client("r0"), client("r1")
    (working := threading.Thread(target=operator.work, daemon=True)).start()

    def repeat_calmly():
        tried = set()
        for _ in range(5000):
            is_last = (out / "stop").exists()
            for run, (_, continues) in sorted(operator.complete.items()):
                if run not in tried:
                    tried.add(run)
                    try:
                        truth.repeat(operator.asked[run], continues)
                    except Exception:
                        log("broken", what=traceback.format_exc()[-1500:])
            for run in set(operator.tables) & set(truth.answers):
                "table" in truth.answers[run] or truth.table(run)
            (out / "truth.json").write_text(json.dumps(truth.answers))
            if is_last:
                return
            time.sleep(2)

    (calm := threading.Thread(target=repeat_calmly, daemon=True)).start()
    plan = options.faults.split(",") if options.faults else rng.sample(FAULTS, len(FAULTS))
    last = time.time() + 60 * options.minutes
    for name in plan:
        if time.time() < last and working.is_alive() and not (out / "enough").exists():
            try:
                strike(name, lab, operator, log, rng, options.patience)
            except Exception:
                log("broken", what=traceback.format_exc()[-1500:]), lab.mend()
    operator.stop.set()
    working.join(options.patience)
    working.is_alive() or operator.do_night()
    operator.command("verify", "verify", last=True)
    time.sleep(3)
    (out / "stop").touch()
    for start in lab.starts():
        log("task", end=start.pop("time"), **start)
    names = objects("")
    log("finish", operator_ended=not working.is_alive(), exports={run: summary(parquet(f"exports/{run}/")) for run in operator.marked("exports/")},
        places=sorted({name.split("/")[1] for name in names if name.startswith("exports/")}),
        spaces=sorted({"/".join(name.split("/")[1:3]) for name in names if name.startswith(("home/blobs", "home/unsaved"))}),
        catalog=sum(name.startswith("home/catalog") for name in names),
        left=[str(path.relative_to(out)) for path in out.glob("disks/w*/**/graphquilt-*")])
    calm.join(300)
    for spent in ("calm", *(f"disks/{name}" for name in lab.ip if name != "bucket")):
        shutil.rmtree(out / spent, ignore_errors=True)
    os._exit(0)


if __name__ == "__main__":
    main()
