"""The planted bugs: which promise each breaks, and a short trial in which it must."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from tests.faults import checker, history, mishaps, recorder
from tests.faults.modes import Mode
from tests.faults.nemesis import Fault


@dataclass(frozen=True)
class Bug:
    breaks: str
    episode: str = "single"
    under_load: tuple[Fault, ...] = ()
    when_idle: tuple[Fault, ...] = ()
    settings: str = ""
    mode: Mode = "cluster"
    zones: int = 0


BUGS = {
    "one-copy": Bug("two_copies", when_idle=(Fault("store", "empty"),)),
    "no-zones": Bug("zones_share_no_blob", when_idle=(Fault("zone", "kill"),), zones=3),
    "no-fencing": Bug("outcomes_are_final", under_load=(Fault("leader", "outsleep", "frame", 15),)),
    "two-steps": Bug("atomic_publication", "two_nights"),
    "unseeded": Bug("same_bits"),
    "no-gate": Bug("the_gate", "refuse"),
    "forgetful": Bug("saved_partitions_stay_saved", under_load=(Fault("leader", "kill", "stitch"),) * 3),
    "no-cancel": Bug("cancelled_for_good", "cancel"),
    "no-hold": Bug("held_until_promoted", "shrink"),
    "rollback-undone": Bug("switches_stick", "roll_back"),
    "rollback-by-age": Bug("rollbacks_avoid_rejected_runs", "roll_back"),
    "eager-retention": Bug("retention", "crowd"),
    "no-owner": Bug("strange_catalogs_delete_nothing", when_idle=(Fault("neighbour", "foreign"),)),
    "founds-unasked": Bug("strange_catalogs_delete_nothing", when_idle=(Fault("everything", "blank"),)),
    "blames-the-run": Bug("runs_finish_unaided", under_load=(Fault("worker", "sick"),)),
    "waits-for-ever": Bug("sick_machines_stop_no_run", under_load=(Fault("worker", "hang"),)),
    "one-version": Bug("runs_finish_unaided", under_load=(Fault("leader", "upgrade"),)),
    "wall-clock": Bug("times_are_sane", under_load=(Fault("worker", "clock-behind"),)),
    "exports-held": Bug("exported_only_once_published", "deliver_nothing"),
    "short-export": Bug("exports_equal_their_runs", "deliver_nothing", settings=recorder.IN_PIECES),
    "export-unawaited": Bug("exports_are_delivered", "deliver_nothing"),
    "export-replaces": Bug("exports_replace_nothing", "deliver_rivals"),
    "no-relay": Bug("sick_machines_stop_no_run", under_load=(Fault("all workers", "dead-links"),)),
    "no-checksums": Bug("runs_finish_unaided", under_load=(Fault("worker", "rot", "index", 20),)),
    "no-permits": Bug(
        "saved_partitions_stay_saved", under_load=(Fault("worker", "oversleep"),) * 3, mode="dask"
    ),
    "no-bucket-fencing": Bug(
        "outcomes_are_final", under_load=(Fault("leader", "pause", "frame"),) * 2, mode="dask"
    ),
}


def trial(folder: Path, names: Sequence[str], seed: int, *, planted: bool = True) -> list[history.Event]:
    bugs = [BUGS[name] for name in names]
    environment = mishaps.environment(folder) | {"PLANTED_BUGS": " ".join(names) if planted else ""}
    episodes = tuple(sorted({bug.episode for bug in bugs}))
    settings = max(bug.settings for bug in bugs)
    load = recorder.Load(
        seed, 5e5, partitions=8, episodes=episodes, repair_seconds=15, settings=settings, zones=bugs[0].zones
    )
    havoc = recorder.Havoc(
        [fault for bug in bugs for fault in bug.under_load],
        [fault for bug in bugs for fault in bug.when_idle],
    )
    return history.load(recorder.record_local(folder, load, havoc, environment, bugs[0].mode))


def missed(events: list[history.Event], names: Sequence[str]) -> list[str]:
    broken = {violation.promise for violation in checker.check(events)}
    return [name for name in names if BUGS[name].breaks not in broken]
