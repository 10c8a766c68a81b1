"""The planted bugs: which promise each breaks, and a short trial in which it must."""

import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from tests.faults import checker, history, recorder
from tests.faults.nemesis import Fault


@dataclass(frozen=True)
class Bug:
    breaks: str
    episode: str = "single"
    under_load: tuple[Fault, ...] = ()
    when_idle: tuple[Fault, ...] = ()


BUGS = {
    "one-copy": Bug("two_copies", when_idle=(Fault("store", "empty"),)),
    "no-fencing": Bug("outcomes_are_final", under_load=(Fault("leader", "pause", "frame", 15),) * 2),
    "two-steps": Bug("atomic_publication", "two_nights"),
    "unseeded": Bug("same_bits"),
    "no-gate": Bug("the_gate", "refuse"),
    "forgetful": Bug("saved_partitions_stay_saved", under_load=(Fault("leader", "kill", "stitch"),) * 3),
}


def trial(folder: Path, names: Sequence[str], seed: int, *, planted: bool = True) -> list[history.Event]:
    bugs = [BUGS[name] for name in names]
    path = [str(Path(__file__).with_name("planted")), *filter(None, [os.environ.get("PYTHONPATH")])]
    environment = {"PYTHONPATH": os.pathsep.join(path), "PLANTED_BUGS": " ".join(names) if planted else ""}
    episodes = tuple(sorted({bug.episode for bug in bugs}))
    load = recorder.Load(seed, edges=5e5, partitions=8, episodes=episodes, repair_seconds=15)
    havoc = recorder.Havoc(
        [fault for bug in bugs for fault in bug.under_load],
        [fault for bug in bugs for fault in bug.when_idle],
    )
    return history.load(recorder.record_local(folder, load, havoc, environment))


def missed(events: list[history.Event], names: Sequence[str]) -> list[str]:
    broken = {violation.promise for violation in checker.check(events)}
    return [name for name in names if BUGS[name].breaks not in broken]
