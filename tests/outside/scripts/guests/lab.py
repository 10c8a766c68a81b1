"""Stock Dask or Ray with an S3 home, on one Linux host. Each machine has its own network, process table and disk.

`enter()` moves the program into new network, mount and PID namespaces, so no packet leaves and no process is left.
"""
import contextlib, json, os, re, runpy, secrets, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path

import psutil

GQ = shutil.which(os.environ.get("GRAPHQUILT", "graphquilt")) or str(Path(sys.executable).with_name("graphquilt"))
BIN = Path(GQ).parent
PYTHON = str(BIN / "python")
HOME = "s3://shop/home"
INIT = "import os,sys\nc=os.fork()\nif not c: os.execvp(sys.argv[1],sys.argv[1:])\nwhile (e:=os.wait())[0]!=c: pass\nos._exit(os.waitstatus_to_exitcode(e[1])&255)"


def enter():
    if os.environ.get("OUTSIDE_LAB") != "1":
        env = os.environ | {"OUTSIDE_LAB": "1", "OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
        os.execvpe("unshare", ["unshare", *"--net --mount --pid --fork --kill-child --mount-proc".split(), sys.executable, *sys.argv], env)
    if os.getpid() == 1 and (child := os.fork()):
        while (ended := os.wait())[0] != child:
            pass
        os._exit(os.waitstatus_to_exitcode(ended[1]) & 255)


def sh(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, text=True, stdout=subprocess.PIPE, **options).stdout


def until(condition, seconds, pause=0.2):
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(pause)
    return found


def bucket():
    from obstore.store import S3Store
    return S3Store("shop", client_options={"allow_http": True, "timeout": "20s"}, retry_config={"max_retries": 0})


class Lab:
    def __init__(self, out, engine="dask", workers=3, settings="", nanny=False, zones=False):
        self.out, self.engine, self.nanny, self.zones = Path(out).resolve(), engine, nanny, zones
        self.workers = [f"w{n}" for n in range(workers)]
        self.ip = {name: f"10.78.0.{10 + n}" for n, name in enumerate(["bucket", "head", *self.workers, "d0", "d1", "op", "r0", "r1"])}
        self.holder, self.process, self.lives = {}, {}, {}
        (self.out / "logs").mkdir(parents=True, exist_ok=True)
        sh("ip", "-batch", "-", input="link set lo up\nlink add br0 type bridge\naddr add 10.78.0.1/24 dev br0\nlink set br0 up\n")
        for name in self.ip:
            holder = self.holder[name] = subprocess.Popen(["unshare", "--net", "sleep", "5000"]).pid
            assert until(lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"), 20, 0.01)
            sh("ip", "-batch", "-", input=f"link add v-{name} type veth peer name eth0 netns {holder}\nlink set v-{name} master br0 up\n")
            sh(*self.on(name), "ip", "-batch", "-", input=f"link set lo up\naddr add {self.ip[name]}/24 dev eth0\nlink set eth0 up\n")
            self.nft(name, "add table ip t\nadd chain ip t in { type filter hook input priority 0; }")
            self.disk(name).mkdir(parents=True)
        self.sockets = tempfile.mkdtemp(prefix="")  # Ray needs a short path.
        sh("mount", "-t", "tmpfs", "tmpfs", self.sockets)
        sh("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
        sh("mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", self.disk("bucket"))
        os.environ.update(AWS_ENDPOINT_URL=f"http://{self.ip['bucket']}:8333", AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="writer",
                          AWS_SECRET_ACCESS_KEY="not-a-secret", AWS_EC2_METADATA_DISABLED="true", RAY_TMPDIR=self.sockets,
                          RAY_AUTH_MODE="token", RAY_AUTH_TOKEN=secrets.token_hex(), PYTHONUNBUFFERED="1")
        if engine == "ray":
            os.environ.update(runpy.run_path(Path(__file__).resolve().parents[3] / "engines/offline_ray.py")["offline_ray"](self.out))
        identities = [dict(name=name, credentials=[dict(accessKey=name, secretKey="not-a-secret")], actions=actions)
                      for name, actions in (("writer", ["Admin", "Read", "Write", "List"]), ("reader", ["Read", "List"]))]
        (self.disk("bucket") / "s3.json").write_text(json.dumps(dict(identities=identities)))
        self.address = f"ray://{self.ip['head']}:10001" if engine == "ray" else f"tcp://{self.ip['head']}:8786"
        self.start("bucket")
        if engine:
            self.start_fleet()
        assert until(self.bucket_answers, 120), "the bucket did not start"
        bucket().put("home/graphquilt.toml", settings.encode())

    def bucket_answers(self):
        with contextlib.suppress(Exception):
            return bucket().put("ready", b"x" * 5000) and bucket().get("ready").bytes()

    def on(self, name):
        return ["nsenter", f"--net=/proc/{self.holder[name]}/ns/net"]

    def disk(self, name):
        return self.out / "disks" / name

    def spawn(self, at, command, log, **environment):
        """The command gets a process table of its own, as in a container."""
        own = dict(GRAPHQUILT_DATA_DIR=str(self.out / "logs" / at), TMPDIR=str(self.disk(at))) if at != "bucket" else {}
        Path(self.out, "logs", at).mkdir(exist_ok=True)
        with open(log, "a") as file:
            process = subprocess.Popen([*self.on(at), *"unshare --pid --fork --kill-child --mount-proc".split(), PYTHON, "-SIc", INIT, *map(str, command)],
                                       stdout=file, stderr=file, stdin=subprocess.DEVNULL, start_new_session=True, cwd=self.disk(at), env=os.environ | own | environment)
        process.log = Path(log)
        return process

    def start(self, name):
        ip, head = self.ip[name], self.ip["head"]
        self.lives[name] = self.lives.get(name, 0) + 1
        if name == "bucket":
            line = (f"weed server -s3 -s3.config=s3.json -dir=. -ip={ip} -ip.bind={ip} -master.telemetry=false -s3.port.iceberg=0 -s3.port.lance=0 "
                    "-volume.max=20 -master.volumeSizeLimitMB=256 -volume.minFreeSpace=0")
        elif self.engine == "ray":
            line = f"ray start --node-ip-address={ip} --object-store-memory=100000000 --block " + (
                "--head --port=6379 --ray-client-server-port=10001 --include-dashboard=false --num-cpus=0" if name == "head" else f"--address={head}:6379 --num-cpus=1")
        elif name == "head":
            line = f"dask scheduler --host {ip} --port 8786 --no-dashboard"
        else:
            line = f"dask worker {self.address} --host {ip} --no-dashboard --nthreads 1 --name {name}" + " --no-nanny" * (not self.nanny)
        log = self.out / "logs" / f"{name}.log"
        size = log.stat().st_size if log.exists() else 0
        zone = dict(GRAPHQUILT_ZONE="abc"[int(name[1]) % 3]) if self.zones and name in self.workers else {}
        command = f"{BIN}/{line}".split()
        if name == "bucket":  # It makes sockets with fixed names in /tmp, so it gets a /tmp of its own.
            command = ["sh", "-c", 'exec 3<"$0" && mount --bind . /tmp && cd /tmp && TMPDIR=/tmp exec /proc/self/fd/3 "$@"', *command]
        self.process[name] = self.spawn(name, command, log, **zone)
        return lambda: re.search(rb"Ray runtime started|Scheduler at|Registered to", log.read_bytes()[size:]) or self.process[name].poll() is not None

    def start_fleet(self):
        """Starts whatever is down."""
        down = lambda name: name not in self.process or self.process[name].poll() is not None
        if down("head"):
            assert until(self.start("head"), 180), "the scheduler did not start"
        starts = (self.start(name) for name in self.workers if down(name))
        for ready in starts if self.engine == "ray" else list(starts):  # Ray's nodes would race for the names of their sockets.
            until(ready, 120)

    @staticmethod
    def family(process):
        with contextlib.suppress(psutil.Error):
            return psutil.Process(process.pid).children(recursive=True) if process.poll() is None else []
        return []

    def send(self, process, number):
        process = self.process.get(process, process)
        for _ in range(2):
            for member in self.family(process):
                with contextlib.suppress(psutil.Error):
                    member.send_signal(number)
        if number == signal.SIGKILL:
            process.kill(), process.wait()

    def terminate(self, process, number=signal.SIGTERM):
        """To the command alone."""
        with contextlib.suppress(psutil.Error, IndexError):
            min(psutil.Process(self.process.get(process, process).pid).children()[0].children(), key=lambda p: p.pid).send_signal(number)

    def wipe(self, name):
        sh("find", self.disk(name), "-mindepth", 1, "-delete")

    def nft(self, name, script):
        sh(*self.on(name), "nft", "-f", "-", input=script + "\n")

    def cut(self, some, others, verdict="drop"):
        for senders, receivers in ((some, others), (others, some)):
            for receiver in receivers:
                if sources := [self.ip[s] for s in senders if s != receiver]:
                    self.nft(receiver, f"add rule ip t in ip saddr {{ {', '.join(sources)} }} ip protocol tcp {verdict}")

    def mend(self):
        for name in self.ip:
            self.nft(name, "flush chain ip t in")

    def begin(self, *args, at="op", home=HOME, **environment):
        return self.spawn(at, [GQ, *args, "--home", home], self.out / "logs" / f"{time.time():.3f}-{at}-{args[0]}.txt", **environment)

    def finish(self, process, timeout):
        """(exit code, output). The code is None if it had not ended in time."""
        try:
            code = process.wait(timeout)
        except subprocess.TimeoutExpired:
            code = self.send(process, signal.SIGKILL)
        return code, process.log.read_text(errors="replace")

    def gq(self, *args, timeout=300, **how):
        return self.finish(self.begin(*args, **how), timeout)

    def starts(self):
        """Every start of a task, from the workers' logs."""
        found = []
        for path in self.out.glob("logs/*/task-starts.jsonl"):
            for line in path.read_text().splitlines():
                with contextlib.suppress(ValueError):
                    found.append(json.loads(line) | dict(worker=path.parent.name))
        return sorted(found, key=lambda start: start["time"])
