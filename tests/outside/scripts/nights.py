"""python nights.py OUT --seed N. Records what a nightly job and its readers send and get back, each story in a folder home of its own.

These are the requests behind bugs that need no cluster. It then checks OUT/history.jsonl, which `--check` does alone.
The rules know what each input is (new, seen before, rejected or wrecked), and nothing of how graphquilt decides.
"""
import argparse, json, os, random, shutil, signal, subprocess, sys, time, traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import truth
from lab import GQ, PYTHON, Log, sh, until

CHAIN = 16
TURN = 0.05  # How much closer to the first night one rigid rotation may bring a later one.
SERVER = """
import graphquilt, os, sys, time, zlib
home, stop = sys.argv[1:]
def read(run):
    try:
        print(run.id, zlib.crc32(b"".join(run.vectors("product", [n]).tobytes() for n in range(5))), flush=True)
    except Exception as error:
        print(run.id, type(error).__name__, flush=True)
read(run := graphquilt.open(home))
if worker := os.fork():
    time.sleep(3)
    run.close()
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(worker, 0)[1]))
run = graphquilt.open(home)
while not os.path.exists(stop):
    read(run)
    time.sleep(1)
run.close()
"""
FAILING_DISK = """
import os, sys, time
def fail(event, args):
    if event == "open" and isinstance(args[0], (str, os.PathLike)) and os.path.dirname(args[0]) in {spaces!r}:
        if not os.path.exists({flag!r}):
            os.makedirs({flag!r}, exist_ok=True)
        if time.time() - os.stat({flag!r}).st_mtime < {seconds}:
            raise OSError(5, "Input/output error", str(args[0]))
sys.addaudithook(fail)
"""


class Story:
    def __init__(self, out, log, name, seed):
        self.name, self.folder, self.rng = name, out / name, random.Random(f"{name}{seed}")
        self.log = lambda kind, **fields: log(kind, story=name, **fields)
        self.home, self.market, self.count = self.folder / "home", self.rng.randrange(1000), 0
        self.home.mkdir(parents=True)

    def edges(self, night):
        if not (folder := self.folder / f"night{night}").exists():
            sh(GQ, "synth", folder, "--edges", 150_000, "--seed", self.market, "--night", night, stderr=subprocess.DEVNULL)
        return pq.read_table(folder / "edges")

    def write(self, path, edges):
        """A plain table, in place of whatever was there."""
        shutil.rmtree(path := self.folder / path, ignore_errors=True)
        path.mkdir()
        pq.write_table(edges, path / "0.parquet")
        return path

    def gq(self, *args, home=None, env={}):
        done = subprocess.run([GQ, *map(str, args), "--home", home or self.home], cwd=self.folder, env=os.environ | env, text=True,
                              capture_output=True, timeout=1200)
        return done.returncode, done.stdout, done.stderr[-400:]

    def status(self, *args, home=None):
        code, printed, _ = self.gq("status", "--json", *args, home=home)
        return json.loads(printed) if code == 0 else {}

    def run(self, path, what, *flags, run=None, env={}, **about):
        self.count += 1
        run, start = run or f"n{self.count}", time.time()
        code, _, said = self.gq("run", path, "--run-id", run, "--partitions", 4, "--workers", 1, *flags, env=env)
        own = self.status("--run", run)
        self.log("run", start=start, run=run, input=what, exit=code, said=said, current=self.status().get("run_id"), **about,
                 **{key: own.get(key) for key in ("state", "reason", "digest", "continues")})
        return run

    def vectors(self):
        place = self.folder / f"export{time.monotonic_ns()}"
        assert self.gq("export", place)[0] == 0
        table = pq.read_table(place)
        shutil.rmtree(place)
        rows = zip(table["type"].to_pylist(), table["id"].to_pylist(), table["degree"].to_pylist(), truth.matrix(table))
        return {(kind, id): vector for kind, id, degree, vector in rows if degree >= 5}

    def do_chain(self):
        """Each night is compared with the first, and not with the last."""
        for night in range(CHAIN):
            self.run(self.write(f"day{night}", self.edges(night)), "new")
            tonight = self.vectors()
            first = first if night else tonight
            then, now = (np.array([vectors[node] for node in first if node in tonight]) for vectors in (first, tonight))
            left, _, right = np.linalg.svd(now.T @ then)
            self.log("space", night=night, cosine=float((then * now).sum(1).mean()), turned_back=float((then * (now @ left @ right)).sum(1).mean()))

    def do_paths(self):
        """Paths take turns, and then one is not refreshed. A held night is promoted, as the documents advise."""
        paths = "abc"[: self.rng.choice([2, 3])]
        for night in range(last := self.rng.randint(4, 6)):
            run = self.run(self.write(paths[night % len(paths)], self.edges(night)), "new")
            self.gq("promote", run)
        self.run(self.folder / paths[last % len(paths)], "seen")
        self.run(paths[last % len(paths)], "seen")
        self.run(self.write("again", self.edges(0)), "seen")

    def do_rejected(self):
        self.run(self.write("monday", self.edges(0)), "new")
        run = self.run(bad := self.write("tuesday", self.edges(1)), "new")
        assert self.gq("rollback")[0] == 0
        (self.folder / "latest").symlink_to(bad)
        self.run(bad, "rejected", "--export", self.folder / "delivered", run=run)
        self.log("export", run=run, delivered=(self.folder / "delivered/_SUCCESS").exists())
        for path in self.rng.sample([bad, self.folder / "latest", shutil.copytree(bad, self.folder / "copy")], 3):
            self.run(path, "rejected")
        self.run(self.write("stamped", self.edges(1).replace_schema_metadata({"job": "2"})), "rejected")
        self.run(self.write("wednesday", self.edges(2)), "new")

    def do_wrecks(self):
        """A broken join changes the ids of one type, and no count."""
        self.run(self.write("monday", self.edges(0)), "new")
        edges, chance = self.edges(1), np.random.default_rng(self.market)
        for kind, share, offset in [("product", 1, 10**9), ("shopper", 1, 10**9), ("product", 1, 0), ("product", self.rng.uniform(0.3, 0.6), 0)]:
            ends = {end: np.array(edges[f"{end}_type"].to_pylist()) == kind for end in ("src", "dst")}
            ids = np.unique(np.concatenate([edges[end].to_numpy()[chosen] for end, chosen in ends.items()]))
            other, moved = ids.copy(), chance.choice(len(ids), int(share * len(ids)), replace=False)
            other[moved] = offset + chance.permutation(ids[moved])
            wreck = edges
            for end, chosen in ends.items():
                column = edges[end].to_numpy().copy()
                column[chosen] = other[np.searchsorted(ids, column[chosen])]
                wreck = wreck.set_column(wreck.schema.get_field_index(end), end, pa.array(column))
            run = self.run(self.write(f"wreck{self.count}", wreck), "wrecked", how=f"{share:.0%} of the {kind} ids {'replaced' if offset else 'permuted'}")
            if self.status().get("run_id") == run:
                return
        self.run(self.write("tuesday", edges), "new")

    def do_queue(self):
        """Nights are submitted in order, behind one whose command is paused for a while."""
        paths = [self.write(f"day{night}", self.edges(night)) for night in range(5)]
        (self.home / "graphquilt.toml").write_text("keep_runs = 5\n")  # The paused night is looked at last.
        self.run(paths[0], "new", run="q0")
        first = subprocess.Popen([GQ, "run", paths[1], "--run-id", "q1", "--partitions", "4", "--workers", "1", "--home", self.home],
                                 stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, start_new_session=True)
        listed = lambda run: until(lambda: self.status("--run", run), 120, 0.05)
        listed("q1")
        with ThreadPoolExecutor(3) as pool:
            os.killpg(first.pid, signal.SIGSTOP)
            try:
                for night in (2, 3, 4):
                    pool.submit(self.run, paths[night], "new", run=f"q{night}", after=f"q{night - 1}")
                    until(lambda: self.status("--run", f"q{night}"), 15, 0.05)
                time.sleep(self.rng.uniform(15, 20))
            finally:
                os.killpg(first.pid, signal.SIGCONT)
        first.communicate(timeout=1200)
        self.run(paths[1], "new", run="q1", after="q0")

    def do_forks(self):
        """A service that only reads forks a worker, which outlives its parent's reader."""
        runs = [self.run(self.write("monday", self.edges(0)), "new")]
        server = subprocess.Popen([PYTHON, "-W", "ignore", "-c", SERVER, self.home, self.folder / "stop"], stdout=subprocess.PIPE, text=True)
        try:
            time.sleep(30)  # Its hold is renewed once.
            runs.append(self.run(self.write("tuesday", self.edges(1)), "new"))
        finally:
            (self.folder / "stop").touch()
        self.log("server", answers=sorted(set(server.communicate(timeout=300)[0].splitlines())), exit=server.returncode)
        for run in runs:
            code, _, said = self.gq("verify", "--run", run)
            self.log("verify", run=run, exit=code, said=said)
        self.run(self.write("wednesday", self.edges(2)), "new")

    def do_errors(self):
        """Last night's blobs give I/O errors for some seconds, from when they are first opened. A copy of the home has none."""
        self.run(self.write("monday", self.edges(0)), "new")
        night, calm = self.write("tuesday", self.edges(1)), shutil.copytree(self.home, self.folder / "calm")
        assert self.gq("run", night, "--run-id", "calm", "--partitions", 4, "--workers", 1, home=calm)[0] == 0
        (shim := self.folder / "shim").mkdir()
        spaces, flag = [str(space) for space in self.home.glob("blobs/run-*-publish")], self.folder / "failing"
        (shim / "sitecustomize.py").write_text(FAILING_DISK.format(spaces=spaces, flag=str(flag), seconds=self.rng.randint(5, 20)))
        self.run(night, "new", env=dict(PYTHONPATH=str(shim)), calm=self.status(home=calm)["digest"])
        assert flag.exists(), "no blob was opened"


STORIES = [name[3:] for name in vars(Story) if name.startswith("do_")]


def violations(entries):
    """(rule, promises, sentence) for each."""
    for e in entries:
        where = f"{e['story']}: {e.get('run', '')}"
        if e["kind"] == "run":
            outcome = f"{where} exited with {e['exit']}, and is {e['state']}: {e['reason'] or e['said'].strip().rpartition(chr(10))[2] * bool(e['exit'])}"
            if e["input"] == "new" and (e["exit"], e["state"]) != (0, "published"):
                yield "new_nights_are_published", "P8 P52", outcome
            if e["input"] in ("seen", "rejected") and (e["exit"] != 3 or e["current"] == e["run"]):
                yield "old_input_stays_out", "P49", f"{e['input']} input: {outcome}"
            if e["input"] == "wrecked" and (e["exit"] != 3 or e["current"] == e["run"] or not e["reason"]):
                yield "wrecks_stay_out", "P51", f"{e['how']}: {outcome}"
            if "after" in e and e["continues"] != e["after"]:
                yield "nights_take_turns", "P32 P95", f"{where} continues {e['continues']}, and not {e['after']}"
            if "calm" in e and e["digest"] != e["calm"]:
                yield "errors_change_no_bit", "P7 P32", f"another digest than the calm night's: {outcome}"
        elif e["kind"] == "export" and e["delivered"]:
            yield "old_input_stays_out", "P49", f"{where} was exported after a rollback had rejected it"
        elif e["kind"] == "space" and e["cosine"] < e["turned_back"] - TURN:
            yield "the_space_stays", "P62 P96", f"night {e['night']} has a cosine of {e['cosine']:.2f} with the first, and {e['turned_back']:.2f} once turned back"
        elif e["kind"] == "server" and (e["exit"] or len(e["answers"]) != 1 or "Error" in e["answers"][0]):
            yield "forks_harm_nothing", "P10 P72", f"the server exited with {e['exit']}, and its answers were {e['answers']}"
        elif e["kind"] == "verify" and e["exit"]:
            yield "forks_harm_nothing", "P10 P72", f"verify of {where} exited with {e['exit']}: {e['said'][-200:]}"
        elif e["kind"] == "broken":
            yield "enough_evidence", "", f"the story {e['story']} could not be told: {e['what'][-300:]}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--stories", default=",".join(STORIES))
    parser.add_argument("--check", action="store_true")
    options = parser.parse_args()
    out = options.out.resolve()
    if not options.check:
        out.mkdir(parents=True)
        log = Log(out)

        def tell(name):
            story = Story(out, log, name, options.seed)
            try:
                getattr(story, f"do_{name}")()
            except Exception:
                story.log("broken", what=traceback.format_exc())
            shutil.rmtree(story.folder, ignore_errors=True)

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(tell, options.stories.split(",")))
    entries = list(map(json.loads, (out / "history.jsonl").read_text().splitlines()))
    found = sorted(violations(entries), key=lambda violation: violation[0])
    for rule, promises, sentence in found:
        print(f"BROKEN {rule} ({promises}): {sentence}")
    print(f"{len({e['story'] for e in entries})} stories, {sum(e['kind'] == 'run' for e in entries)} runs; {len({v[0] for v in found})} rules broken")
    sys.exit(bool(found))


if __name__ == "__main__":
    main()
