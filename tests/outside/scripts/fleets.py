"""Faults that take several machines at once, and are still within the promises: so each counts as a single fault."""
import time

import check
import epochs
import nemesis
from lab import until

MENUS = dict(
    zones=["zone_lost:leader", "zone_lost:etcd_leader", "zone_lost:worker", "zone_cut:leader", "zone_cut:etcd_leader", "zone_cut:worker",
           "zone_paused:leader", "zone_power:leader", "drain_one:worker"],
    copies=["zone_lost:leader", "zone_cut:leader", "zone_and_disk:store", "zone_and_disk:leader", "zone_power:etcd_leader", "zone_paused:worker"],
    spot=[f"{how}_{share}:worker" for how in ("drain", "reclaim") for share in ("one", "half", "all")] + ["drain_leaderless:leader"],
)
"""Each is for the layout of its name."""


class Nemesis(epochs.Nemesis):
    def do_zone(self, node, how):
        lab, zone = self.lab, self.lab.zones[node[0]]
        self._wait_until_unwarned()
        self.wait_for(self.about["moment"], 0)
        self.about["others"], outside = zone, [name for name in lab.ip if name not in zone]
        if how == "paused":
            return [self.do_pause(name, "") for name in zone]
        if how == "and_disk":  # Between runs, since scratch has only two copies.
            self._take_over()
            zone = self.about["others"] = [*zone, self.rng.choice([name for name in lab.stores if name not in zone])]
        lab.cut(zone, outside)
        if how != "cut":
            lab.kill(*zone)
            self.undo.callback(lambda: (lab.mend(), [lab.start(name) for name in zone]))
        for name in zone if how in ("lost", "and_disk") else ():
            lab.wipe(name)
        self.operator.rest.clear()

    def _wait_until_unwarned(self):
        """zones.md: the cluster can lose another zone once `cluster status` has no warning."""
        said = []
        until(lambda: said.append((self.lab.ask("cluster", "status") or dict(warnings=["no answer"]))["warnings"]) or not said[-1], self.patience, 1)
        self.log("warnings", warnings=said[-1])

    def _waves(self, kind, share):
        """Three times, at any point of a run, yields workers to be taken away. Then it replaces them, and their disks unless they are stores."""
        lab = self.lab
        for _ in range(1 if self.aim else 3):
            names = self.rng.sample(lab.workers, dict(one=1, half=len(lab.workers) // 2, all=len(lab.workers))[share])
            self.wait_for("", 0) if self.aim else self.operator.reach(self.rng.choice(nemesis.STEPS))
            about = dict(start=time.time(), nodes=names, running=self.operator.running())
            yield names, about
            self.log(kind, **about)
            for name in set(names) - set(lab.stores):
                lab.wipe(name)
            time.sleep(self.rng.uniform(0, 12))
            lab.mend()
            for name in names:
                lab.start(name)
            until(lab.all_ready, self.patience, 1)

    def do_drain(self, node, share):
        if share == "leaderless":  # Nobody answers the notice.
            self.do_kill(node, "")
            names = self.rng.sample(self.lab.workers, 2)
            self.log("drain", start=time.time(), nodes=names, running=[], exits=self.lab.drain(names, check.NOTICE))
            return [self.do_empty(name, "") for name in names]
        for names, about in self._waves("drain", share):
            about["exits"] = self.lab.drain(names, check.NOTICE)

    def do_reclaim(self, _, share):
        for names, _ in self._waves("reclaim", share):
            self.lab.cut(names, list(self.lab.ip))
            self.lab.kill(*names)
