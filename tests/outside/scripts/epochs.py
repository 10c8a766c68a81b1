"""Restores of the catalog under load, and members that go back. They are meant for `--layout four`, and `--faults epochs` gives them all.

Nobody gives `--accept-loss`, so no rule of the checker is relaxed: only errors and delays are excused, as in any outage.
"""
import os, signal, time

import harsh
from lab import until

MENU = ["restore_live:leader", "relapse_down:etcd_leader", "restore_paused:leader", "restore_stale:leader", "restore_old:etcd_leader",
        "restore_interrupted:leader", "relapse_swap:etcd_leader", "restore_killed:etcd_leader", "restore_lost:etcd_leader",
        "relapse_old_epoch:follower"]


class Nemesis(harsh.Nemesis):
    def _restore(self, *source, may_exit=(0,)):
        start = time.time()
        code, output = self.lab.gq("cluster", "restore", *source, at="watch", timeout=300)
        self.log("restore", start=start, exit=code, may_exit=may_exit, output=output[-500:], fault=self.about["name"])
        return code

    def _others(self, node, count):
        others = self.about["others"] = self.rng.sample([name for name in self.lab.catalog if name != node], count)
        return others

    def _commit(self):
        assert self.operator.gets_through(time.time(), self.patience), "no run got through with one member down"

    def do_restore(self, node, how):
        """Whatever is down stays down until a run has got through the new epoch."""
        self.about |= dict(single=False, unhealed=True)
        getattr(self, f"_restore_{how}")(node)

    def _restore_live(self, _):
        self._restore()

    def _restore_paused(self, node):
        """The leader's machine sleeps through the restore, and wakes in the old epoch."""
        self.do_pause(node, "")
        self._restore()

    def _restore_killed(self, node):
        self.do_power(node, "")
        self._restore()

    def _restore_stale(self, _):
        """A backup from before the last run must be refused."""
        file = self.lab.out / f"catalog-{self.rng.getrandbits(20)}.backup"
        code, output = self.lab.gq("cluster", "backup", file, at="watch")
        assert code == 0, output
        self._commit()
        self._restore(file, may_exit=(3,))

    def _restore_interrupted(self, _):
        for _ in range(3):
            command = self.lab.spawn("cluster", "restore", at="watch")
            until(lambda: command.poll() is not None, self.rng.uniform(1.5, 8), 0.05)
            if command.poll() is None:
                os.killpg(command.pid, signal.SIGKILL)
            self.log("note", what=f"a restore that may have been killed: {self.lab.finish(command, 10)}")
        self._restore()

    def _restore_lost(self, node):
        """Two of four disks are lost at once. Every confirmed commit is on one of the others."""
        lost = [node, *self._others(node, 1)]
        self.lab.kill(*lost)
        for name in lost:
            self.lab.wipe(name)
            self.lab.start(name)
        time.sleep(10)
        self._restore()

    def _restore_old(self, node):
        """Of the three members that are up, one has lagged and one has gone back. Only the third has the last run."""
        self._leave_one_that_knows(node)
        time.sleep(10)
        self._restore()

    def _leave_one_that_knows(self, node):
        lagging, knowing = self._others(node, 2)
        self.lab.back_up(node)
        self.lab.kill(lagging)
        self._commit()
        self.lab.kill(node, knowing)
        self.undo.callback(self.lab.start, knowing)
        self.lab.restore(node)
        self.lab.start(node)
        self.lab.start(lagging)

    def do_relapse(self, node, how):
        """A member returns with an old disk while another is down. The catalog may wait, and must then go on with no operator."""
        lab = self.lab
        self.about["single"] = False
        if how == "swap":
            self._leave_one_that_knows(node)
            return self._outage(25)
        lab.back_up(node) if how == "down" else self._restore()  # For "old_epoch", `strike` took the copy, before this restore.
        down, = self._others(node, 1)
        self._commit()
        lab.kill(down)
        self.undo.callback(lab.start, down)
        self._commit()
        self.do_old(node, "")
        self._outage(25)
