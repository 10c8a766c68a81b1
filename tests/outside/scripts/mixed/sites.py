"""The two places of the record, behind one face: a cluster of our own in three zones, and stock Dask with a bucket.

A fault returns whether it is *single*. Such a one lasts for a whole episode. Any other is a short outage, which excuses errors and no wrong answer.
"""
import contextlib, importlib.util, os, shutil, signal, subprocess, time
from pathlib import Path


def _load(path):
    spec = importlib.util.spec_from_file_location(path.replace("/", "_"), Path(__file__).resolve().parents[1] / f"{path}.py")
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module


bare, guests = _load("lab"), _load("guests/lab")
GQ, PYTHON, until, enter = bare.GQ, bare.PYTHON, bare.until, guests.enter


class Site:
    def begin(self, *args, at, old=False):
        home = self.reader_home if args[0] == "serve" else self.home
        return self.spawn(at, [self.old if old else GQ, *args, "--home", home], self.out / "logs" / f"{time.time():.3f}-{at}-{args[0]}-{os.urandom(2).hex()}.txt")

    def finish(self, process, timeout):
        try:
            code = process.wait(timeout)
        except subprocess.TimeoutExpired:
            code = self.send(process, signal.SIGKILL)
        return code, process.log.read_text(errors="replace")

    def gq(self, *args, timeout=200):
        return self.finish(self.begin(*args, at="op"), timeout)


class Cluster(Site):
    FAULTS = "zone_lost zone_cut zone_paused zone_lost_leader kill_leader pause_leader power empty isolate_leader zone_and_disk kill_all".split()
    drivers, followers, where = ["op"], ["op", "watch"], []

    def __init__(self, out, log, settings, old):
        self.out, self.old, self.lab = out, old, bare.Lab(out, "zones", log, settings, old)
        self.home, self.reader_home = str(self.lab.home), str(out / "homes/reader")

    def spawn(self, at, command, log):
        with open(log, "a") as file:
            process = subprocess.Popen([*self.lab.on(at), *map(str, command)], stdout=file, stderr=file, stdin=subprocess.DEVNULL, start_new_session=True)
        process.log = log
        return process

    def send(self, process, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, number)

    def url(self, name):
        return str(self.out / "shop" / name)

    def put(self, name, data):
        (path := Path(self.url(name))).parent.mkdir(parents=True, exist_ok=True)
        (self.out / "part").write_bytes(data)
        (self.out / "part").rename(path)

    def get(self, name):
        return Path(self.url(name)).read_bytes()

    def names(self, prefix):
        return [os.path.relpath(f"{folder}/{name}", self.url("")) for folder, _, names in os.walk(self.url(prefix)) for name in names]

    def delete(self, prefix):
        path = Path(self.url(prefix))
        shutil.rmtree(path) if path.is_dir() else path.unlink()

    def configure(self, settings):
        for home in ("op", *self.lab.nodes):
            (self.out / "homes" / home / "graphquilt.toml").write_text(settings)

    def upgrade(self):
        """One machine at a time, and the leader last."""
        lab, leader = self.lab, self.lab.leader()
        for name in sorted(lab.nodes, key=lambda name: name == leader):
            lab.drain([name], 60)
            del lab.command[name]
            lab.start(name)
            assert until(lab.all_ready, 180, 1), f"{name} did not come back"

    def lacks(self):
        """What `cluster status` says is yet to be mended."""
        said = self.lab.ask("cluster", "status") or dict(nodes=[], warnings=["no answer about copies"])
        return [node["name"] for node in said["nodes"] if not node["ready"]] + [warning for warning in said["warnings"] if "cop" in warning]

    def everything(self):
        for path in (path for top in ("disks", "homes") for path in (self.out / top).rglob("*")):
            with contextlib.suppress(OSError):
                yield str(path), path.read_bytes() if path.is_file() else b""

    def strike(self, name, rng, undo, about):
        lab = self.lab
        node = about["node"] = name.endswith("leader") and lab.leader() or rng.choice(lab.nodes)
        names = about["nodes"] = lab.nodes if name == "kill_all" else lab.zones[node[0]] if name.startswith("zone") else [node]
        if name == "zone_and_disk":  # Two of a blob's three copies may go.
            other = about["other"] = rng.choice([each for each in lab.nodes if each not in names])
            names = [*names, other]
        about["start"] = time.time()
        undo.callback(lab.mend)
        if "pause" in name:
            [lab.signal(each, signal.SIGSTOP) for each in names]
            undo.callback(lambda: [lab.signal(each, signal.SIGCONT) for each in names])
            return True
        if name not in ("kill_leader", "kill_all", "empty"):
            lab.cut(names, [each for each in lab.ip if each not in names])
        if "cut" not in name and "isolate" not in name:
            lab.kill(*names)
            undo.callback(lambda: (lab.mend(), [lab.start(each) for each in names]))
        for each in names if "lost" in name or name in ("empty", "zone_and_disk") else ():
            lab.wipe(each) if each != about.get("other") else shutil.rmtree(lab.disk(each) / "store")
        return name not in ("kill_all", "zone_and_disk")


class Dask(Site):
    FAULTS = "kill_worker power_worker pause_worker isolate_worker wipe_workers kill_head kill_driver pause_driver pause_bucket kill_bucket reset_bucket".split()
    drivers, followers, home, reader_home = ["d0", "d1"], ["d0", "d1"], guests.HOME, guests.HOME

    def __init__(self, out, log, settings, old):
        self.out, self.old, self.bin, self.driving = out, old, guests.BIN, []
        self.lab = guests.Lab(out, "", 3, settings, zones=True)
        self.lab.engine, self.where, guests.BIN = "dask", ["--scheduler", self.lab.address], Path(old).parent if old else self.bin
        self.lab.start_fleet()
        self.spawn, self.send = self.lab.spawn, self.lab.send

    def url(self, name):
        return f"s3://shop/{name}"

    def _patiently(self, job):
        for _ in range(200):
            with contextlib.suppress(Exception):
                return job(guests.bucket())
            time.sleep(1)
        return job(guests.bucket())

    def put(self, name, data):
        self._patiently(lambda bucket: bucket.put(name, data))

    def get(self, name):
        return self._patiently(lambda bucket: bytes(bucket.get(name).bytes()) if self._has(bucket, name) else None)

    @staticmethod
    def _has(bucket, name):
        with contextlib.suppress(FileNotFoundError):
            return bucket.head(name)

    def names(self, prefix):
        return self._patiently(lambda bucket: [each["path"] for page in bucket.list(prefix) for each in page])

    def delete(self, prefix):
        names = self.names(prefix) or [prefix]
        self._patiently(lambda bucket: bucket.delete(names))

    def configure(self, settings):
        self.put("home/graphquilt.toml", settings.encode())

    def upgrade(self):
        [self.send(name, signal.SIGKILL) for name in ("head", *self.lab.workers)]
        guests.BIN = self.bin
        self.lab.start_fleet()

    def lacks(self):
        return self.lab.start_fleet()

    def everything(self):
        for name in self.names("home/"):
            yield name, self.get(name) or b""
        for path in (path for name in self.lab.ip if name != "bucket" for path in self.lab.disk(name).rglob("*")):
            with contextlib.suppress(OSError):
                yield str(path), path.read_bytes() if path.is_file() else b""

    def strike(self, name, rng, undo, about):
        lab, (how, target) = self.lab, name.split("_")
        names = dict(worker=[rng.choice(lab.workers)], workers=lab.workers, head=["head", *lab.workers], bucket=["bucket"]).get(target)
        if target == "driver":
            names = until(lambda: [process for process in self.driving if process.poll() is None], 15, 0.05)[:1]
        about |= dict(start=time.time(), nodes=[each for each in names if isinstance(each, str)])
        undo.callback(lambda: (lab.mend(), lab.start_fleet()))
        if how in ("power", "isolate", "reset"):
            lab.cut(names, list(lab.ip), "reject with tcp reset" if how == "reset" else "drop")
        for each in names:
            if how in ("kill", "power", "wipe"):
                lab.send(each, signal.SIGKILL)
            if how == "wipe":
                lab.wipe(each)
            if how == "pause":
                lab.send(each, signal.SIGSTOP), undo.callback(lab.send, each, signal.SIGCONT)
        if name == "kill_bucket":
            undo.callback(lambda: (lab.start("bucket"), until(lab.bucket_answers, 120)))
        return target == "worker"
