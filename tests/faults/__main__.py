"""The long form: `python -m tests.faults --help`, from the top of the repository."""

import itertools
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from tests.faults import (
    bugs,
    checker,
    clients,
    deliveries,
    driver_nemesis,
    history,
    mishaps,
    nemesis,
    operators,
    recorder,
)
from tests.faults.history import Event
from tests.faults.knowledge import History
from tests.faults.modes import Mode

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command()
def record(
    folder: Annotated[Path, typer.Argument(help="A new folder, for the history and the cluster's logs.")],
    seed: int = 0,
    minutes: float = 10,
    mode: Annotated[
        Mode, typer.Option(help="The way to run. All but the cluster and the folder use a bucket.")
    ] = "cluster",
    edges: float = recorder.Load.edges,
    partitions: int = recorder.Load.partitions,
    with_mishaps: Annotated[
        bool, typer.Option("--mishaps", help="Add operators' commands, and make every other fault a mishap.")
    ] = False,
    nightly: Annotated[
        bool, typer.Option("--nightly", help="Instead, chains of exported nights, with a frame in pieces.")
    ] = False,
    zones: Annotated[
        int, typer.Option(help="Give the cluster zones, and fail one as every other fault.")
    ] = 0,
    spot: Annotated[bool, typer.Option("--spot", help="Only take workers back, with notice or not.")] = False,
    with_nemesis: Annotated[bool, typer.Option("--nemesis/--no-nemesis")] = True,
    home: Annotated[Path | None, typer.Option(help="With --no-nemesis: a cluster that is running.")] = None,
) -> None:
    """Record a cluster under load. With the nemesis it is a new local one, and the history is checked too."""
    if with_nemesis == (home is not None):
        raise typer.BadParameter("--home and --no-nemesis go together")
    episodes = clients.EPISODES + (operators.EPISODES if with_mishaps else ())
    load = recorder.Load(seed, edges, partitions, episodes, zones=zones)
    if nightly:
        load = replace(load, episodes=deliveries.EPISODES, settings="" if home else recorder.IN_PIECES)
    if mode != "cluster":
        load = replace(load, episodes=tuple(name for name in load.episodes if name != "deliver_unattended"))
    if home:
        print(f"wrote {recorder.record_remote(folder.resolve(), load, home, minutes * 60)}")
        return
    deadline = time.time() + minutes * 60
    crashes = nemesis.draw_nightly(seed) if nightly else nemesis.draw(seed)
    decks = [nemesis.draw_mishaps(seed), crashes] if with_mishaps else [crashes]
    if zones:
        decks.insert(0, nemesis.draw_zones(seed))
    when_idle = [nemesis.Fault("store", kind) for kind in ("corrupt", "empty")]
    if mode != "cluster":
        decks = [driver_nemesis.draw(seed, mode, nemesis.NIGHTLY_STAGES if nightly else nemesis.STAGES)]
        when_idle = []
    if spot:
        decks = [nemesis.draw_spot(seed)]
    drawn = itertools.chain.from_iterable(zip(*decks, strict=True))
    faults = itertools.takewhile(lambda _: time.time() < deadline, drawn)
    havoc = recorder.Havoc(faults, when_idle)
    environment = mishaps.environment(folder.resolve()) if with_mishaps or nightly else {}
    path = recorder.record_local(folder.resolve(), load, havoc, environment, mode)
    raise typer.Exit(_judge(history.load(path)))


@app.command()
def plant(
    folder: Annotated[Path, typer.Argument(help="A new folder.")],
    bug: Annotated[str, typer.Argument(help=f"One of {', '.join(bugs.BUGS)}.")],
    seed: int = 0,
    control: Annotated[bool, typer.Option("--control", help="The same trial without the bug.")] = False,
) -> None:
    """Plant a bug in a local cluster. Exits 0 if the checker catches it."""
    events = bugs.trial(folder.resolve(), [bug], seed, planted=not control)
    broken = _judge(events)
    raise typer.Exit(broken if control else len(bugs.missed(events, [bug])))


@app.command()
def check(
    path: Annotated[Path, typer.Argument(help="A history.")],
    starts: Annotated[Path | None, typer.Option(help="A folder with the workers' task-starts.jsonl.")] = None,
    skew: Annotated[float, typer.Option(help="Seconds by which a worker's clock may be ahead.")] = 0,
    fault: Annotated[list[str] | None, typer.Option(help="FROM:TO, Unix times: a store was unwell.")] = None,
    outage: Annotated[list[str] | None, typer.Option(help="FROM:TO: more was down than is promised.")] = None,
) -> None:
    """Judge a history, adding what only those who injected the faults can know."""
    events = history.load(path) + (history.task_starts(starts, skew) if starts else [])
    for op, spans in ("fault", fault), ("outage", outage):
        for span in spans or []:
            start, end = map(float, span.split(":"))
            events.append(Event(op, start, end, {"role": "store", "kind": "from outside"}))
    raise typer.Exit(_judge(events))


def _judge(events: list[Event]) -> int:
    violations = checker.check(events)
    spells = [seconds for seconds, _ in checker.leaderless_spells(History(events))]
    print("recorded:", dict(Counter(event.op for event in events)))
    print("runs:", len({event.sent["run"] for event in events if event.op == "run"}))
    print("calls that failed:", dict(Counter(event.op for event in events if not event.ok)))
    print(f"longest without a leader: {max(spells, default=0):.1f} s")
    for promise in checker.PROMISES:
        broken = [violation for violation in violations if violation.promise == promise.__name__]
        print(f"{'BROKEN' if broken else 'kept':7}{promise.__name__}")
        for violation in broken[:5]:
            print(f"       at {violation.time:.2f}: {violation.what}")
    return 1 if violations else 0


if __name__ == "__main__":
    app()
