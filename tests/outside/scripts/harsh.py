"""The kinds of fault behind bugs that the first histories missed. `record.py --harsh` draws from these."""
import contextlib, fcntl, glob, os, re, signal, subprocess, threading, time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import nemesis
import truth
from lab import GQ, PYTHON, until

MENU = ["replace_upload:store", "replace_requeued:store", "eio_one:store", "eio_all:store", "rot_current:member", "rot_record:member",
        "versions_few:worker", "versions_standby:leader", "lost_answers:client"]
REPAIR = 15  # Seconds between the return of one empty store and the loss of the next, besides as long for `verify` to pass.
NEWER = {"GRAPHQUILT_PIPELINE": "newer_version", "PYTHONPATH": str(Path(__file__).resolve().parent / "newer")}
RETRY = """
import graphquilt, sys
graph, home, run, seed, partitions = sys.argv[1:]
print("retrying", flush=True)
for deadline in ("3s", "1h"):
    try:
        graphquilt.embed(graph, home, run_id=run, seed=int(seed), partitions=int(partitions), fresh=True, deadline=deadline, progress=False)
    except graphquilt.GraphquiltError:
        pass
    print("ended", flush=True)
"""


class Nemesis(nemesis.Nemesis):
    def _take_over(self):
        """The operator ends its episode, and begins no other until the fault is healed."""
        self.operator.rest.set()
        self.undo.callback(self.operator.rest.clear)
        assert until(self.operator.is_resting, 3 * self.patience), "the operator's episode did not end"

    def _copies(self, spaces):
        """How many stores have a file of each of these blobs."""
        return Counter(f"{path.parent.name}/{path.name}" for name in self.lab.stores for path in (self.lab.disk(name) / "store").glob(f"{spaces}/*")
                       if len(path.name) == 64)

    def _replace_two_in_turn(self, node):
        """The runbook's "Replace a machine", twice. Nothing says that the second must wait any longer."""
        for name in (node, self.rng.choice([name for name in self.lab.stores if name != node])):
            self.do_empty(name, "")
            until(lambda: self.lab.gq("verify", at="watch")[0] == 0, REPAIR, 1)
            time.sleep(REPAIR)

    def _signal_workers(self, names, number):
        self._send([p for name in names for role in ("worker", "tasks") for p in self.lab.role(name, role)], number)

    def _run_until_saved(self, request):
        """Returns the call, as soon as the watcher has seen a saved partition of its run."""
        call = self.operator.pool.submit(self.operator.submit, request)
        until(lambda: call.done() or self.operator.seen.get(request["run"], {}).get("saved"), self.patience, 0.01)
        return call

    # Stores that are replaced in turn

    def do_replace(self, node, under):
        self.about["single"] = False
        getattr(self, f"_replace_under_{under}")(node)

    def _replace_under_upload(self, node):
        """A lease on the last file, and then a pause that is shorter than its hold, stand for an upload that takes hours."""
        lab, name = self.lab, f"g{self.rng.getrandbits(20)}"
        (folder := lab.out / "inputs" / name / "edges").mkdir(parents=True)
        ids = np.random.default_rng(0).integers(0, 1 << 40, (12, 2, 1_000_000))
        for number, (src, dst) in enumerate(ids):
            pq.write_table(pa.table(dict(src=src, dst=dst)), folder / f"{number:02}.parquet", compression="none", use_dictionary=False)
        (folder / "zz.csv").write_text("src,dst\n" + "1,2\n" * 300_000)
        slow = os.open(folder / "zz.csv", os.O_RDWR)
        fcntl.fcntl(slow, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        start, upload = time.time(), lab.spawn("upload", folder.parent, f"store://{name}")
        spaces = f"graph-*-{name}-*"
        assert until(lambda: sum(count >= 2 for count in self._copies(spaces).values()) >= 8, 40, 0.05), "the upload wrote nothing"
        time.sleep(1)
        os.killpg(upload.pid, signal.SIGSTOP)  # A lease lasts 45 s at most.
        os.close(slow)
        written = set(self._copies(spaces))
        self._replace_two_in_turn(node)
        os.killpg(upload.pid, signal.SIGCONT)
        code, output = lab.finish(upload, 300)
        now = self._copies(spaces)
        kept = {blob.split("/")[0] for blob in now}
        self.log("copies", start=start, what=f"the upload {name}", confirmed=code == 0, output=output[-300:],
                 counts=sorted(now[blob] for blob in written | set(now) if blob.split("/")[0] in kept))
        lab.gq("graphs", "--remove", f"store://{name}")

    def _replace_under_requeued(self, node):
        """A run misses its deadline and is retried at once, behind another. Paused workers stand for nights that take hours."""
        lab, operator = self.lab, self.operator
        self._take_over()
        self.undo.callback(self._signal_workers, lab.workers, signal.SIGCONT)
        first, before = operator.new(fresh=True, export=False, deadline="1h"), self._copies("run-*-train")
        self._signal_workers(lab.workers, signal.SIGSTOP)
        calls = [operator.pool.submit(operator.submit, first)]
        operator._is_queued(first["run"], calls[0])
        time.sleep(7)  # The leader sees the run before any partition is saved, as it would in a long night.
        self._signal_workers(lab.workers, signal.SIGCONT)
        until(lambda: calls[0].done() or operator.seen[first["run"]]["saved"], self.patience, 0.01)
        self._signal_workers(lab.workers, signal.SIGSTOP)
        time.sleep(2)
        if calls[0].done():
            return self.log("note", what="the run ended before it could be stopped")
        saved = {blob for blob, count in self._copies("run-*-train").items() if count >= 2 and blob not in before}
        calls.append(operator.pool.submit(operator.submit, second := operator.new(fresh=True)))
        operator._is_queued(second["run"], calls[1])
        job = self._helper("op", RETRY, lab.out / "inputs" / first["run"], lab.home, first["run"], first["seed"], truth.PARTITIONS)
        job.stdout.readline()
        time.sleep(3)
        start = time.time()
        for name in (node, self.rng.choice([name for name in lab.stores if name != node])):
            self.do_empty(name, "")
            self._pause_again(name)
            time.sleep(2 * REPAIR)
        now = self._copies("run-*-train")
        self.log("copies", start=start, what=f"the saved partitions of {first['run']}", counts=sorted(now[blob] for blob in saved), least=1,
                 saved=len(operator.seen[first["run"]]["saved"]), confirmed=operator.seen[first["run"]]["state"] == "running")

    def _pause_again(self, name):
        if name in self.lab.workers and until(lambda: self.lab.role(name, "worker"), 20):
            self._signal_workers([name], signal.SIGSTOP)

    # Disks that fail without losing anything

    def do_eio(self, node, which):
        """One store cannot read what it holds. Or none can, for 20 s, just as a night needs the last one's vectors."""
        lab, operator = self.lab, self.operator
        if which == "all":
            self._take_over()
            if operator.asked[operator.current()]["depth"] >= truth.NIGHTS - 2:
                operator.submit(operator.new(fresh=True))
                time.sleep(2)
        tracers = []
        for name in lab.stores if which == "all" else [node]:
            blobs = [blob for blob in lab.blobs(name) if which == "one" or blob.parent.name.endswith("-publish")]
            paths = [word for blob in blobs for word in ("-P", blob)]
            pids = [word for process in lab.role(name, "store") for word in ("-p", str(process.pid))]
            if paths:
                tracers.append(subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "inject=openat,pread64,read,sendfile,mmap:error=EIO",
                                                 *paths, *pids], stderr=subprocess.DEVNULL))
        self.undo.callback(lambda: [(tracer.terminate(), tracer.wait()) for tracer in tracers])
        time.sleep(1)
        assert all(tracer.poll() is None for tracer in tracers), "strace could not attach"
        if which == "all":
            operator.pool.submit(operator.submit, operator.new(fresh=False))
            self._outage(20)

    def do_rot(self, node, what):
        """One bit flips in each new copy of a value in a running member's database. The operator replaces the member afterwards."""
        stop, self.about["flipped"] = threading.Event(), 0

        def flip():
            while not stop.wait(0.3):
                run = self.operator.current() or ""
                start = rb"\n\x07current.{4,80}?" if what == "current" else rb'"id":"%b"(?:(?!\{"id":).){0,4000}?"restarts":' % run.encode()
                last = rb"%b(%b)" % (run[:-1].encode(), run[-1:].encode()) if what == "current" else rb"(0)"
                for file in glob.glob(f"{self.lab.disk(node)}/catalog/*/member/snap/db"):  # The member may be removing a slot.
                    with contextlib.suppress(OSError), open(file, "r+b", buffering=0) as db:
                        for match in re.finditer(start + last, db.read(), re.DOTALL):
                            os.pwrite(db.fileno(), bytes([match[1][0] ^ 1]), match.start(1))
                            self.about["flipped"] += 1

        (flipper := threading.Thread(target=flip, daemon=True)).start()
        self.undo.callback(lambda: (stop.set(), flipper.join(), self.do_empty(node, "")))
        time.sleep(20 if what == "current" else 70)  # Retention looks once a minute.
        assert self.about["flipped"], "no such value was found in the member's database"

    # Mixed versions

    def _restart(self, name, environment=None):
        self.lab.kill(name)
        self.lab.environment[name] = environment or {}
        self.lab.start(name)

    def do_versions(self, node, how):
        """An upgrade has reached a standby and one worker. Then the leader restarts, or the other workers pause for a while."""
        lab, leader = self.lab, self.about["leader"]
        standby = self.rng.choice([name for name in lab.coordinators if name != leader])
        worker = standby if standby in lab.workers else self.rng.choice([name for name in lab.workers if name != leader])
        self._take_over()
        self.about |= dict(single=False, upgraded=sorted({standby, worker}))
        for name in self.about["upgraded"]:
            self._restart(name, NEWER)
            self.undo.callback(lambda name=name: (self._restart(name), until(lab.all_ready, self.patience, 1)))
            until(lab.all_ready, self.patience, 1)
        call = self._run_until_saved(self.operator.new(fresh=True))
        if how == "few":
            self._signal_workers(others := [name for name in lab.workers if name != worker], signal.SIGSTOP)
            time.sleep(50)
            self._signal_workers(others, signal.SIGCONT)
        else:
            self._restart(leader)
        until(call.done, self.patience)

    def do_upgrade(self, node, _):
        """With `--old`: this machine is given the new release, for good."""
        self.lab.command[node] = GQ
        if node != "op":
            self._restart(node)

    # Lost answers

    def do_lost(self, node, _):
        """The first member gets each large request of the operator's, and that connection then goes silent."""
        self._take_over()
        self.about["longer_than"] = 2000
        self.operator.submit(self.operator.new())
        self.lab.lose_replies("op", self.lab.catalog[:1], longer_than=self.about["longer_than"])
        self.operator.command("rollback", run=None)
        self.operator.do_hold()
        self.operator.do_cancel()
        assert self.lab.replies_were_lost(self.lab.catalog[0]), "no large request was seen"
        self.operator.rest.clear()

    # Rollbacks that overtake an export

    def do_overtaken(self, *_):
        """Three times, the leader and the client are paused in the midst of a run's export, and wake after its rollback."""
        lab, operator = self.lab, self.operator
        self._take_over()
        self.about["single"] = False
        for files in ("_EXPORT", "*.parquet", "*.parquet"):
            operator.submit(operator.new(fresh=True))
            call = operator.pool.submit(operator.submit, request := operator.new(fresh=True, export=True))
            operator._is_queued(request["run"], call)
            writers = lab.role(lab.leader(), "coordinator") + [p for p in psutil.process_iter(["cmdline"]) if request["run"] in (p.info["cmdline"] or ())]
            until(lambda: call.done() or any((lab.out / "exports" / request["run"]).glob(files)), self.patience, 0.002)
            self._send(writers, signal.SIGSTOP)
            operator.command("rollback", run=None)
            self._send(writers, signal.SIGCONT)
            call.result()
            until(lab.all_ready, self.patience, 1)
