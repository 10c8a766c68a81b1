"""Waiting, without helping, until every run that can be read or resumed has all its copies again."""

import time

from tests.faults.commands import CommandError, Commands
from tests.faults.history import Recording


def await_repair(commands: Commands, recording: Recording, seconds: float) -> bool:
    with recording.call("repair") as got:
        deadline = time.time() + seconds
        while (complaint := _complaint(commands)) and time.time() < deadline:
            time.sleep(1)
        got.update(sound=not complaint, said=complaint)
    return got.get("sound", False)


def _complaint(commands: Commands) -> str | None:
    try:
        runs = commands.ask("runs")["runs"]
        for run in reversed(runs):
            if run["state"] in ("published", "held", "running"):
                commands.do("verify", "--run", run["run_id"])
        if runs:
            commands.do("verify")  # This covers the snapshots and the failed runs too.
    except CommandError as error:
        return str(error)
    return None
