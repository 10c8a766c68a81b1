"""Faults that strike a continued night just as one of its steps begins. `empty@publish:worker` is `empty:worker`, so aimed.

Such a night keeps much with one copy, and these take that copy at the moment when it is needed.
"""
import contextlib, json, shutil, signal, time

import fleets
from lab import until

MENUS = fleets.MENUS | dict(
    aimed_spot=["empty@stitch-2:worker", "reclaim_all@choose_judges:worker", "bare@publish:worker", "disks@stitch-2:store", "nap@stitch-1:leader",
                "brim@stitch-1:worker", "reclaim_all@stitch-2:worker", "nap@write_directory:leader", "disks@publish:store", "bare@last_stitch:worker",
                "empty@publish:worker", "doze@last_stitch:worker"],
    aimed_zones=["zone_lost@stitch-2:worker", "nap@train:leader", "empty@last_stitch:worker", "zone_lost@publish:leader", "brim@stitch-2:worker",
                 "disks@last_stitch:store", "zone_paused@pack:leader", "nap@write_manifest:leader", "doze@collect:worker", "disks@train:store"],
)
"""For the layouts `spot` and `zones`, with `--lake`."""


class Nemesis(fleets.Nemesis):
    def wait_for(self, moment, seconds):
        if not self.aim:
            return super().wait_for(moment, seconds)
        since = time.time()

        def began():
            for name in self.lab.workers:
                with contextlib.suppress(OSError, ValueError, IndexError), open(self.lab.disk(name) / "task-starts.jsonl", "rb") as file:
                    file.seek(max(0, file.seek(0, 2) - 1000))
                    for task in map(json.loads, file.read().split(b"\n")[1:-1]):
                        if task["time"] > since and task["step"] == self.aim and not self.operator.asked[task["run"]]["fresh"]:
                            return task["run"]

        run = until(began, 2 * self.patience, 0.005)
        self.log("aim", run=run, step=self.aim) if run else self.log("broken", what=f"no continued night began {self.aim}")

    def do_bare(self, *_):
        """Every worker that is no store loses all its blobs, and runs on."""
        for name in set(self.lab.workers) - set(self.lab.stores):
            for space in (self.lab.disk(name) / "store").glob("run-*"):
                shutil.rmtree(space, ignore_errors=True)

    def do_disks(self, node, _):
        """Two stores lose their disks together. Scratch and the cache may go with them, but nothing saved or published."""
        lab = self.lab
        spared = lambda name: name in lab.catalog[:1] and len(lab.stores) < 5 or name[0] == node[0] and lab.zones
        other = self.rng.choice([name for name in lab.stores if name != node and not spared(name)])
        self.about |= dict(single=False, unhealed=True, others=[node, other])
        for name in (node, other):
            lab.signal(name, signal.SIGSTOP)
        lab.kill(node, other)
        for name in (node, other):
            shutil.rmtree(lab.disk(name) / "store")
            lab.start(name)

    def do_nap(self, node, _):
        """The leader's machine sleeps until another leads, and wakes while that one is at work."""
        self.lab.signal(node, signal.SIGSTOP)
        start, leads = time.time(), lambda: self.operator.leader not in (None, node)
        self.about["relieved_after"] = until(leads, 60, 0.02) and time.time() - start
        time.sleep(self.rng.uniform(0, 1))
        self.lab.signal(node, signal.SIGCONT)

    def do_doze(self, *_):
        """The workers stop in turn, each for long enough to be raced, and too briefly to be dropped."""
        for name in self.lab.workers * 2:
            self.lab.signal(name, signal.SIGSTOP)
            time.sleep(self.rng.uniform(0.6, 1.5))
            self.lab.signal(name, signal.SIGCONT)

    def do_brim(self, *_):
        """Every disk of a store or a worker is full for a while."""
        for name in dict.fromkeys(self.lab.workers + self.lab.stores):
            self.do_full(name, "")
        self._outage(40)
