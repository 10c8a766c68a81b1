"""A real cluster on loopback, and the faults that a test can inflict on it."""

import os
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from graphquilt.cluster import local, processes, reports
from graphquilt.cluster.health import cluster_status
from graphquilt.home import Home, Role


def eventually(condition: Callable[[], object], seconds: float = 120) -> None:
    """The limit only ends a hang. It is far above what any condition needs."""
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.1)


class LocalCluster:
    """Nodes are named catalog-0, coordinator-0, store-0, worker-0 and so on. None is started at first."""

    def __init__(self, path: Path, workers: int = 2, stores: int = 3) -> None:
        self.home = Home(path)
        local.create(self.home, workers, stores)
        self.description = self.home.require_cluster()
        self._started: set[int] = set()

    def names(self, role: Role) -> list[str]:
        return [node.name for node in self.description.having(role)]

    def up(self) -> None:
        local.up(self.home)
        supervisors = {processes.supervisor_pid(self.home, node.name) for node in self.description.nodes}
        self._started |= {child.pid for child in psutil.Process().children() if child.pid in supervisors}

    def down(self) -> None:
        # A supervisor that has not taken its lock yet is known only to us.
        local.kill_groups(self._started)
        local.down(self.home)
        while self._started:  # They are our children, and would stay as zombies until we end.
            os.waitpid(self._started.pop(), 0)

    def start(self, *names: str) -> None:
        """These nodes alone, without waiting for them."""
        self._started |= {local.start(self.home, name) for name in names}

    def restart(self, *names: str) -> None:
        """With the environment as it is now."""
        self.kill(*names)
        self.start(*names)
        self.wait_until_ready(*names)

    def report(self, name: str) -> reports.NodeReport | None:
        return reports.ask(self.home, [self.description.node(name)]).get(name)

    def wait_until_ready(self, *names: str) -> None:
        eventually(lambda: all((report := self.report(name)) and not report.waiting for name in names))

    def leader(self) -> str | None:
        return next((node.name for node in cluster_status(self.home).nodes if node.leader), None)

    def pgid(self, name: str) -> int:
        pgid = processes.supervisor_pid(self.home, name)
        assert pgid, f"{name} is down"
        return pgid

    def kill(self, *names: str) -> None:
        local.kill_groups({self.pgid(name) for name in names})

    def pause(self, name: str) -> None:
        os.killpg(self.pgid(name), signal.SIGSTOP)
        eventually(lambda: processes.is_paused(self.home, name))

    def resume(self, name: str) -> None:
        os.killpg(self.pgid(name), signal.SIGCONT)

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.home.data_dir(name))

    def back_up(self, name: str) -> None:
        self.pause(name)
        shutil.copytree(self.home.data_dir(name), self._backup(name))
        self.resume(name)

    def restore(self, name: str) -> None:
        self.wipe(name)
        self._backup(name).rename(self.home.data_dir(name))

    def corrupt(self, name: str, pattern: str = "*") -> None:
        """Garble the first 64 KiB of each matching file, in place."""
        folders = [Path(folder) for folder, _, _ in os.walk(self.home.data_dir(name))]  # Some may be swept.
        for path in [path for folder in folders for path in folder.glob(pattern) if path.is_file()]:
            with path.open("r+b") as file:
                garbled = bytes(byte ^ 0x5A for byte in file.read(1 << 16))
                file.seek(0)
                file.write(garbled)

    def _backup(self, name: str) -> Path:
        return self.home.path / f"backup-of-{name}"
