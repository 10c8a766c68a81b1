"""python record.py OUT --site cluster|dask --old COMMAND. Records nights, steps, outputs, erasures, pins, rollbacks and restores while machines fail."""
import argparse, contextlib, itertools, json, os, random, shutil, signal, subprocess, threading, time, traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import check
import sites
from sites import GQ, PYTHON, until
from world import VICTIMS, Lake, Log, Tables, victim

EPISODES = "erase_in_night restore pin_in_night rollback_in_outputs incremental erase_and_roll_back pin_back compact erase_in_outputs step_back restore_pinned".split()
KEEP, FIRST_SETTINGS = 2, "keep_runs = 2\n"
SETTINGS = """keep_runs = 2
hold_hours = 0.002
[[output]]
name = "features"
kind = "vectors"
to = "{0}/features/{{run}}"
keep = 2
[[output]]
name = "top"
kind = "recommend"
to = "{0}/top/{{run}}"
keep = 2
type = "shopper"
among = "product"
k = 3
"""


def thread(job, *args):
    (started := threading.Thread(target=job, args=args, daemon=True)).start()
    return started


class Operator:
    def __init__(self, site, log, lake, tables, options):
        self.site, self.log, self.lake, self.tables, self.options, self.out = site, log, lake, tables, options, site.out
        self.rng, self.pool, self.numbers = random.Random(options.seed), ThreadPoolExecutor(4), itertools.count()
        self.written, self.merged, self.erasures, self.nights, self.stack, self.outputs, self.backups = [], [], [], {}, [], {}, []
        self.followers, self.following, self.feeding, self.is_old, self.is_pinned = {}, threading.Event(), True, bool(options.old), False
        self.striking = self.is_struck = self.is_ending = self.ended = False

    # What goes on all the time

    def write(self, number):
        start = time.time()
        self.site.put(self.lake.name([number]), self.lake.bytes([number]))
        self.written.append(number)
        (self.out / "newest").write_text(str(max(self.written)))
        self.log("file", start=start, number=number)

    def feed(self):
        """One file in ten comes late."""
        for number in sorted(range(self.lake.base, len(self.lake.files)), key=lambda n: n + 3.5 * (n % 10 == 0)):
            if not self.feeding:
                return
            self.write(number)
            time.sleep(2)

    def follow(self, at):
        """Keeps a follower alive, as a job system does."""
        state = self.out / "states" / at
        while self.following.wait():
            process = self.followers[at] = self.site.begin("follow", self.site.url("lake"), "--every", "1s", "--state", state, at=at)
            start, (code, output) = time.time(), self.site.finish(process, 5000)
            self.log("follow", who=at, start=start, exit=code, killed=getattr(process, "killed", False), output=output[-600:])
            if self.rng.random() < 0.5:
                shutil.rmtree(state, ignore_errors=True)
            time.sleep(1)

    def harass(self):
        rng = random.Random(f"followers{self.options.seed}")
        while not time.sleep(rng.uniform(10, 30)) and not self.is_ending:
            at, how = rng.choice(self.site.followers), rng.choice(["kill", "pause", "pause"])
            if self.following.is_set() and (process := self.followers.get(at)) and process.poll() is None:
                start, process.killed = time.time(), how == "kill"
                self.site.send(process, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
                how == "pause" and (time.sleep(rng.uniform(3, 25)), self.site.send(process, signal.SIGCONT))
                self.log("follower_fault", start=start, who=at, how=how)

    @contextlib.contextmanager
    def unfollowed(self):
        self.following.clear()
        time.sleep(0.3)
        for process in self.followers.values():
            process.killed = True
            self.site.send(process, signal.SIGKILL), process.wait()
        yield
        self.following.set()

    # Calls

    def command(self, kind, *args, tries=6, **request):
        """Repeats it after exit code 1 or a signal."""
        start, failures = time.time(), []
        for _ in range(tries):
            process = self.site.begin(*args, at=self.rng.choice(self.site.drivers), old=self.is_old)
            vars(self.site).setdefault("driving", []).append(process)
            code, output = self.site.finish(process, 2 * self.options.patience)
            output = "\n".join(line[:500] for line in output.splitlines() if "task(s)" not in line)
            if code in (0, 2, 3):
                break
            failures.append(dict(end=time.time(), exit=code, output=output[-700:]))
            time.sleep(2)
        end = time.time()
        more = dict(marked=self.marked()) if kind in ("rollback", "pin") else dict(outputs=self.read_outputs()) if kind in ("night", "promote") else {}
        self.log(kind, start=start, end=end, exit=code, failures=failures, output=output[-1500:], old=self.is_old, **request, **more)
        print(time.strftime("%T"), kind, request, "exit", code, f"{end - start:.0f} s", f"after {len(failures)} failure(s)" * bool(failures), flush=True)
        return code

    def ask(self, *args):
        for _ in range(10):
            code, output = self.site.gq(*args, "--json")
            if code == 0:
                return json.loads(output[output.index("{"):])
        raise AssertionError(output)

    def read(self, run=None, scan=True):
        import graphquilt
        for attempt in range(60):
            start = time.time()
            try:
                with graphquilt.open(self.site.home, run) as reader:
                    answer = self.tables.scan(reader) if scan else dict(run=reader.id, night=reader.night)
                self.log("scan", who="op", start=start, opened=start, run=answer["run"], asked=run, answer=answer) if scan else None
                run or self.log("open", who="op", start=start, answer=dict(run=answer["run"], night=answer["night"]))
                return answer
            except Exception as error:
                self.log("open", who="op", start=start, asked=run, error=f"{type(error).__name__}: {error}"[:300])
                assert attempt < 20
                time.sleep(2)

    def marked(self):
        return sorted(name.removesuffix("/_SUCCESS") for name in self.site.names("outputs") if name.endswith("/_SUCCESS"))

    def read_output(self, place):
        """None if it lost its mark meanwhile."""
        with contextlib.suppress(FileNotFoundError, TypeError, ValueError):
            names = sorted(name for name in self.site.names(place) if name.endswith(".parquet") and name.rpartition("/")[2][0] not in "._")
            files = list(map(self.site.get, names))
            return self.tables.output(files) if f"{place}/_SUCCESS" in self.site.names(place) else None

    def read_outputs(self):
        return {place: found for place in self.marked() if (found := self.read_output(place))}

    def night(self, *flags, name=None, **request):
        name = name or f"n{next(self.numbers):03}"
        erased, began = sum(each["done"] for each in self.erasures), time.time()
        code = self.command("night", "run", self.site.url("lake"), "--run-id", name, "--partitions", 4, *flags, *self.site.where, run=name, flags=flags, **request)
        listed = {run["run_id"]: run for run in self.ask("runs")["runs"]}.get(name, {})
        if listed.get("state") in ("published", "held"):
            if (found := self.read(name))["night"] == name:
                self.nights[name] = dict(run=name, flags=flags, continues=listed["continues"], old=self.is_old, table=found["table"], merged=list(self.merged),
                                         erased=(erased, len(self.erasures)))
            if listed["state"] == "held" and not request.get("races") and not self.is_pinned:
                self.command("promote", "promote", name, run=name)
        return name

    def begin_night(self, until_current=False):
        """Returns in mid-run, or as soon as it is current, when its outputs are yet to be written."""
        name = f"n{next(self.numbers):03}"
        call = self.pool.submit(self.night, name=name, races=True)
        if until_current:
            until(lambda: call.done() or self.read(scan=False)["night"] == name, 400, 0.2)
        else:
            until(lambda: call.done() or any(run["run_id"] == name for run in self.ask("runs")["runs"]), 400)
        return name, call

    def erase(self):
        ids = [victim(n) for n in range(3 * len(self.erasures), min(3 * len(self.erasures) + 3, VICTIMS - 4))]
        if ids:
            self.erasures.append(erasure := dict(file=self.out / "requests" / f"{len(self.erasures)}.txt", done=False))
            erasure["file"].write_text("".join(f"{id}\n" for id in ids))
            erasure["done"] = self.command("erase", "erase", "shopper", "--ids", erasure["file"], ids=ids) == 0

    def previous(self):
        self.note_current()
        if len(self.stack) < 2 or self.stack[-2] not in [run["run_id"] for run in self.ask("runs")["runs"]]:
            self.night(), self.note_current()
        return self.stack[-2]

    def note_current(self):
        night = self.read(scan=False)["night"]
        self.stack = self.stack[:self.stack.index(night) + 1] if night in self.stack else [*self.stack, night]

    def pin(self, run=None):
        self.is_pinned = True
        self.command("pin", "pin", *[run] * bool(run), run=run)

    def unpin(self):
        self.command("unpin", "unpin")
        self.is_pinned = False

    def catch_up(self):
        """Waits until a reader has every file that has been written by now."""
        start, wanted = time.time(), set(self.written)
        if (night := self.nights.get(self.read(scan=False)["night"])) and night["old"]:  # following.md: its late rows wait for the next night.
            has = self.tables.numbers(night["table"])
            wanted -= set(range(max(has))) - set(has)
        found = until(lambda: wanted <= set(self.tables.numbers((read := self.read())["table"])) and read, self.options.patience, 1)
        self.log("caught_up", start=start, run=found and found["run"], lacks=sorted(wanted - set(self.tables.numbers((found or self.read())["table"]))))
        return found and found["run"]

    def look(self):
        """With no command under way: what the home says of its outputs and its erasures, and what the places hold."""
        self.note_current()
        start, calls = time.time(), [self.pool.submit(self.ask, "outputs"), self.pool.submit(self.ask, "erase", "--status"),
                                     self.pool.submit(self.site.gq, "outputs", "--latest", "features")]
        listed, status, (code, latest) = (call.result() for call in calls)
        short = lambda value: json.loads(json.dumps(value).replace(self.site.url("outputs"), "outputs"))
        return self.log("look", start=start, night=self.stack[-1], listed=short(listed["outputs"]), status=short(status), outputs=self.read_outputs(),
                        latest=short(latest.strip().splitlines()[-1]) if code == 0 else None)

    # Episodes

    def do_erase_in_night(self):
        _, call = self.begin_night()
        self.erase(), call.result()

    def do_erase_in_outputs(self):
        _, call = self.begin_night(until_current=True)
        self.erase(), call.result()

    def do_erase_and_roll_back(self):
        target = self.previous()
        self.erase()
        self.command("rollback", "rollback", tries=1, run=None, expected=[target, self.stack[-1]])

    def do_rollback_in_outputs(self):
        self.note_current()
        _, call = self.begin_night(until_current=True)
        self.command("rollback", "rollback", self.stack[-1], run=self.stack[-1])
        call.result()

    def do_pin_in_night(self):
        name, call = self.begin_night()
        self.pin(), call.result()
        self.erase()
        self.command("refused", "promote", name) if self.read()["night"] != name else None
        self.unpin()
        if name in self.nights and self.read()["night"] != name:
            self.command("promote", "promote", name, run=name)

    def do_pin_back(self):
        self.pin(self.previous())
        self.command("refused", "rollback", tries=1)
        self.night("--incremental")
        self.unpin()

    def do_incremental(self):
        """With the followers, and then alone. What changed between the two is exported."""
        since = self.night("--incremental")
        with self.unfollowed():
            time.sleep(3)
            self.erase()
            run = self.night("--incremental")
        place = f"changes/{run}"
        if self.command("export", "export", self.site.url(place), "--run", run, "--changed-since", since, run=run) == 0:
            self.log("changes", run=run, since=since, answer=self.read_output(place))
            self.site.delete(place)

    def do_step_back(self):
        """The followers sleep through a rollback to a step, and then through a pin of it."""
        step = self.catch_up()
        time.sleep(6)
        self.command("rollback", "rollback", step, run=step)
        self.catch_up()
        self.pin(step)
        time.sleep(4)
        self.unpin()

    def do_compact(self):
        """A day whose last files only steps have becomes one file."""
        self.catch_up()
        days = sorted({self.lake.days[n] for n in self.written[self.lake.base:]} - {self.lake.days[group[0]] for group in self.merged})
        numbers = sorted(n for n in self.written if days and self.lake.days[n] == days[-1 if len(days) < 2 else -2])
        if len(numbers) > 1:
            self.site.put(self.lake.name(numbers), self.lake.bytes(numbers))
            time.sleep(self.rng.choice([0, 4]))
            [self.site.delete(self.lake.name([n])) for n in numbers]
            self.merged.append(numbers)
            self.log("compaction", numbers=numbers)
        self.catch_up()
        self.night()

    def do_restore(self, pinned=False):
        """To a backup from before a night and an erasure."""
        self.catch_up(), self.note_current()
        is_cluster, name, stack = isinstance(self.site, sites.Cluster), f"backups/{len(self.backups)}", list(self.stack)
        self.backups.append(name)
        (self.out / "shop/backups").mkdir(parents=True, exist_ok=True)
        pinned and self.pin()
        for attempt in range(6):
            place = self.site.url(f"{name}-{attempt}")
            if self.command("backup", *["cluster"] * is_cluster, "backup", place, tries=1) == 0:
                break
        pinned and self.unpin()
        erasing = self.pool.submit(self.erase)
        self.night(), erasing.result()
        self.command("restore", *["cluster"] * is_cluster, "restore", place, *["--accept-loss"] * is_cluster, run=stack[-1], pinned=pinned)
        self.stack = stack
        if pinned:
            self.command("refused", "rollback", tries=1)
            self.unpin()

    def do_restore_pinned(self):
        self.do_restore(pinned=True)

    def episode(self, name, faults):
        """It has no fault if the last one's harm is still being mended."""
        done = threading.Event()
        self.wait_for_mending(20)
        fault = None if self.striking and self.striking.is_alive() else next(faults)
        if fault not in (None, "none"):
            self.is_struck, self.striking = True, thread(self.strike, fault, done)
        self.log("episode", name=name, fault=fault)
        print(time.strftime("%T"), "==", name, "with", fault, flush=True)
        try:
            getattr(self, f"do_{name}")()
            self.catch_up()
            done.set(), until(lambda: not self.is_struck, 300)
            self.look()
        except Exception:
            self.log("broken", what=traceback.format_exc()[-2000:])
            self.is_pinned and self.unpin()
        done.set()

    def wait_for_mending(self, seconds):
        self.striking and self.striking.join(seconds)

    def strike(self, name, done):
        about, rng = dict(name=name), random.Random(f"{name}{self.options.seed}")
        try:
            done.wait(rng.uniform(0, 0 if name == "zone_and_disk" else 12))
            with contextlib.ExitStack() as undo:
                about["single"] = self.site.strike(name, rng, undo, about)
                done.wait() if about["single"] else time.sleep(rng.uniform(4, 15))
            about["healed"], self.is_struck = time.time(), False
            done.wait()
            lacks = []
            until(lambda: lacks.append(self.site.lacks()) or not lacks[-1], self.options.patience, 1)
            said = []
            until(lambda: said.append(self.site.gq("verify")) or said[-1][0] == 0, self.options.patience, 2)
            self.log("fault", **about, lacks=lacks[-1], verify=said[-1][0], output=said[-1][1][-600:], load=os.getloadavg()[0])
        except Exception:
            self.log("broken", what=traceback.format_exc()[-2000:])

    # The beginning and the end

    def upgrade(self):
        """The old release makes a night and a refresh, and this one reads them. On a cluster, it makes nights while the machines are upgraded."""
        self.night("--incremental"), self.note_current()
        start, is_rolling = time.time(), isinstance(self.site, sites.Cluster)
        call = self.pool.submit(self.site.upgrade)
        is_rolling and self.night()
        call.result()
        self.log("upgrade", start=start)
        self.is_old = False

    def finish(self):
        """Does all that `erase --status` asks for, and then searches every byte."""
        self.is_ending = True
        self.night("--forget")
        (self.out / "stop").touch()
        self.feeding = False
        for nights in range(1, KEEP + 3):  # A killed follower keeps its night for some minutes.
            self.command("adopt", "adopt", "--delete-unknown")
            self.night()
            if nights >= KEEP and not any(each["kind"] in ("run", "leftovers") for each in self.ask("erase", "--status")["holders"]):
                break
        self.wait_for_mending(300), self.catch_up(), self.look()
        for name in self.site.names("backups"):
            self.site.delete(name) if isinstance(self.site, sites.Cluster) else None
        isinstance(self.site, sites.Dask) and self.backups and self.site.delete("backups")
        for holder in self.ask("erase", "--status")["holders"]:
            place = holder["name"].removeprefix(self.site.url("").rstrip("/") + "/")
            if holder["kind"] in ("output", "replaced"):
                for prefix in [place] if place != "s3://shop/home" and place != "home" else ["home/blobs", "home/unsaved"]:
                    self.site.delete(prefix)
        status, found = self.ask("erase", "--status"), {}
        states = ((str(path), path.read_bytes()) for path in (self.out / "states").rglob("*") if path.is_file())
        for name, data in itertools.chain(self.site.everything(), states):
            if b"victim-" in data:
                found[name] = [victim(n) for n in range(VICTIMS) if victim(n).encode() in data]
        self.log("search", status=status, found=found, outputs=self.read_outputs())
        self.command("verify", "verify", tries=3)

    def repeat_calmly(self):
        """Each night again, with no cache, step or fault, in a folder that has had only the nights which it continues."""
        done, world = set(), check.World(self.out)
        while not self.ended or set(self.nights) - done:
            for name in sorted(set(self.nights) - done):
                done.add(name)
                try:
                    self.log("calm", run=name, **self._repeat(self.nights[name], world))
                except Exception:
                    self.log("broken", what=f"repeating {name}: " + traceback.format_exc()[-2000:])
            time.sleep(1)

    def _repeat(self, night, world):
        import graphquilt
        folder, numbers = self.out / "calm" / night["run"], self.tables.numbers(night["table"])
        shutil.copytree(folder.with_name(night["continues"]) / "home", folder / "home") if night["continues"] else (folder / "home").mkdir(parents=True)
        for group in night["merged"] + [[n] for n in set(numbers).difference(*night["merged"])]:
            (folder / self.lake.name(group)).parent.mkdir(parents=True, exist_ok=True)
            (folder / self.lake.name(group)).write_bytes(self.lake.bytes(group))
        gq = lambda *args: subprocess.run([self.options.old if night["old"] else GQ, *map(str, args), "--home", folder / "home"], capture_output=True, text=True)
        lists = [each["file"].read_text().split() for each in self.erasures]
        fitting = [k for k in range(night["erased"][0], night["erased"][1] + 1) if world.fits(night["table"], sum(lists[:k], []))]
        if erased := sum(lists[:(fitting or night["erased"])[0]], []):
            (folder / "ids.txt").write_text("\n".join(erased) + "\n")
            assert (said := gq("erase", "shopper", "--ids", folder / "ids.txt")).returncode == 0, said.stderr
        flags = [flag for flag in night["flags"] if flag != "--incremental" or night["old"]]
        said = gq("run", folder / "lake", "--run-id", night["run"], "--partitions", 4, "--workers", 1, *flags, *["--reread"] * (not night["old"]))
        assert said.returncode in (0, 3), said.stderr
        said.returncode and gq("promote", night["run"])
        with graphquilt.open(folder / "home", night["run"]) as reader:
            answer = self.tables.scan(reader)
        shutil.rmtree(folder / "lake")
        gq(*"recommend shopper --all --among product -k 3 --workers 1 --out".split(), folder / "top") if not night["old"] else None
        top = [path.read_bytes() for path in folder.glob("top/*.parquet")]
        return dict(answer=answer, erased=erased, top=top and self.tables.output(top))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    for flag, default in dict(site="cluster", old="", seed=0, minutes=10.0, patience=120.0, episodes="", faults="").items():
        parser.add_argument(f"--{flag}", default=default, type=type(default))
    options = parser.parse_args()
    sites.enter()
    out = options.out.resolve()
    (out / "requests").mkdir(parents=True)
    log, rng, lake = Log(out), random.Random(options.seed), Lake(out, GQ, options.seed)
    site = dict(cluster=sites.Cluster, dask=sites.Dask)[options.site](out, log, FIRST_SETTINGS, options.old or None)
    log("begin", **vars(options), keep=KEEP)
    operator = Operator(site, log, lake, Tables(out), options)
    for number in range(lake.base):
        operator.write(number)
    site.begin("serve", at="r0")
    operator.night(), operator.note_current()
    clients = [site.spawn(who, [PYTHON, Path(__file__).resolve().with_name("clients.py"), out, who, site.reader_home], out / "logs" / f"{who}.log") for who in ("r0", "r1")]
    thread(operator.feed)
    calm, last = thread(operator.repeat_calmly), time.time() + 60 * options.minutes
    options.old and operator.upgrade()
    site.configure(SETTINGS.format(site.url("outputs")))
    operator.following.set()
    [thread(operator.follow, at) for at in site.followers], thread(operator.harass)
    episodes = options.episodes.split(",") if options.episodes else rng.sample(EPISODES, len(EPISODES))
    faults = itertools.cycle(options.faults.split(",") if options.faults else rng.sample(site.FAULTS, len(site.FAULTS)))
    for name in episodes:
        if time.time() < last and not (out / "enough").exists():
            operator.episode(name, faults)
    try:
        operator.finish()
    except Exception:
        log("broken", what=traceback.format_exc()[-2000:])
    (out / "stop").touch()
    operator.ended = True
    calm.join(400)
    log("finish", clients=[process.poll() for process in clients])
    for spent in ("calm", "synth", "states", "homes"):
        shutil.rmtree(out / spent, ignore_errors=True)
    os._exit(0)


if __name__ == "__main__":
    main()
