"""Where did every core-second that a run held go, step by step?

On each machine, start the sampler before the run, in the node's data folder:

    python -m benchmarks trace sample /var/lib/graphquilt

Afterwards copy `samples.jsonl` and `task-costs.jsonl` from each, gzipped or not, into FOLDER/MACHINE/. Then:

    python -m benchmarks trace report FOLDER RUN --perfetto trace.json

The first table says what the workers' slots did, and the second what the cores did. Each adds up to the cores
times the wall time. The machines' clocks must agree to about a tenth of a second.
"""

import gzip
import json
import lzma
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from benchmarks import common, sampling

TICK_SECONDS = 0.02
ROLES = {"tasks": "tasks", "store": "stores"} | dict.fromkeys(
    ("worker", "coordinator", "supervisor", "etcd", "sampler"), "control"
)

Line: TypeAlias = dict[str, Any]
Account: TypeAlias = dict[str, Counter[str]]
"""Core-seconds, by step and then by what they were spent on."""


class Machine(NamedTuple):
    name: str
    attempts: list[Line]
    samples: list[Line]


class Timeline:
    """Cuts the run into ticks, and shares each tick among the steps by how many slots they were using."""

    def __init__(self, attempts: list[Line]) -> None:
        attempts = sorted(attempts, key=lambda attempt: attempt["time"])
        self.began = attempts[0]["time"]
        self.ticks = self.tick(max(map(end, attempts))) + 1
        self.steps = list(dict.fromkeys(attempt["step"] for attempt in attempts))
        busy = np.array([self.busy([a for a in attempts if a["step"] == step]) for step in self.steps])
        for tick in reversed(np.flatnonzero(busy.sum(0)[:-1] == 0)):
            busy[:, tick] = busy[:, tick + 1]  # A pause belongs to the step that follows it.
        self.shares = busy / np.maximum(busy.sum(0), 1)
        self.has_queue = np.zeros(self.ticks, bool)
        """Whether some step had begun, and still had tasks that had not."""
        for step in self.steps:
            firsts = {a["number"]: a["time"] for a in reversed(attempts) if a["step"] == step}.values()
            self.has_queue[self.tick(min(firsts)) : self.tick(max(firsts))] = True

    def tick(self, time: float) -> int:
        return max(0, round((time - self.began) / TICK_SECONDS))

    def busy(self, attempts: list[Line]) -> NDArray[np.float64]:
        """How many slots these attempts fill in each tick."""
        slots = np.zeros(self.ticks)
        for attempt in attempts:
            slots[self.tick(attempt["time"]) : self.tick(end(attempt))] += attempt["threads"]
        return slots

    def charge(self, account: Account, use: str, cores: NDArray[np.float64]) -> None:
        for step, seconds in zip(self.steps, self.shares @ cores * TICK_SECONDS, strict=True):
            account[step][use] += seconds


def end(attempt: Line) -> float:
    return float(attempt["time"] + attempt["whole"][0])


def uses(attempt: Line) -> dict[str, float]:
    """Split the slot-seconds of an attempt by what they were spent on."""
    wall, _, queued = attempt["whole"]
    reading, putting = attempt["reading"], attempt["putting"]
    storage_cpu = reading[1] + putting[1]
    known = {
        "computing": attempt["user"] + attempt["system"] - storage_cpu,
        "storage calls' CPU": storage_cpu,
        "queued for a core": queued,
        "awaiting reads": reading[0] - reading[1] - reading[2],
        "awaiting puts": putting[0] - putting[1] - putting[2],
    }
    return known | {"other waits": wall * attempt["threads"] - sum(known.values())}


def slots_account(machines: list[Machine], timeline: Timeline, slots: int | None) -> Account:
    account: Account = defaultdict(Counter)
    done = set()
    for attempt in sorted((a for machine in machines for a in machine.attempts), key=end):
        task = attempt["step"], attempt["number"], attempt["segment"]
        repeated = {"repeats": attempt["whole"][0] * attempt["threads"]}
        account[attempt["step"]].update(repeated if task in done else uses(attempt))
        done.add(task)
    for machine in machines:
        idle = (slots or machine.samples[0]["cores"]) - timeline.busy(machine.attempts)
        timeline.charge(account, "idle, tasks queued", idle * timeline.has_queue)
        timeline.charge(account, "idle at barrier", idle * ~timeline.has_queue)
    return account


def core_uses(sample: Line) -> Counter[str]:
    """Split the core-seconds of a sample. Time that no process was charged for is the kernel's."""
    spent: Counter[str] = Counter()
    for name, seconds in sample["processes"].items():
        spent[ROLES.get(name, "kernel" if name == "kernel threads" else "other programs")] += seconds
    spent.update({state: sample["states"].get(state, 0) for state in ("steal", "iowait", "idle")})
    spent["kernel"] += sample["cores"] * sample["seconds"] - spent.total()
    return spent


def cores_account(machines: list[Machine], timeline: Timeline) -> Account:
    cores: dict[str, NDArray[np.float64]] = defaultdict(lambda: np.zeros(timeline.ticks))
    for sample in (sample for machine in machines for sample in machine.samples):
        ticks = slice(timeline.tick(sample["time"]), timeline.tick(sample["time"] + sample["seconds"]))
        for use, seconds in core_uses(sample).items():
            cores[use][ticks] += seconds / sample["seconds"]
    account: Account = defaultdict(Counter)
    for use, used in cores.items():
        timeline.charge(account, use, used)
    return account


def show(account: Account, steps: list[str]) -> None:
    total: Counter[str] = Counter()
    for step in steps:
        total.update(account[step])

    def row(name: str, spent: Mapping[str, float], scale: float = 1) -> list[str]:
        values = [sum(spent.values()), *(spent[use] for use in total)]
        return [name, *(f"{value * scale:,.0f}" for value in values)]

    rows = [["Step", "Held", *total], ["---"] * (len(total) + 2)]
    rows += [row(step, account[step]) for step in steps if account[step].total() >= total.total() / 500]
    rows += [row("All steps", total), row("Per cent", total, 100 / total.total())]
    print(*(f"| {' | '.join(cells)} |" for cells in rows), "", sep="\n")


def perfetto_events(machines: list[Machine], timeline: Timeline) -> Iterator[Line]:
    """The run in Chrome's trace format: a process for each machine, and a thread for each slot."""
    for pid, machine in enumerate(machines, 1):
        yield {"ph": "M", "pid": pid, "name": "process_name", "args": {"name": machine.name}}
        free_at: dict[int, float] = {}
        for attempt in sorted(machine.attempts, key=lambda attempt: attempt["time"]):
            slot = next((slot for slot, at in free_at.items() if at <= attempt["time"]), len(free_at))
            free_at[slot] = end(attempt)
            span = {"ts": (attempt["time"] - timeline.began) * 1e6, "dur": attempt["whole"][0] * 1e6}
            args = {"number": attempt["number"], "page faults": attempt["faults"], **uses(attempt)}
            yield {"ph": "X", "pid": pid, "tid": slot, "name": attempt["step"], "args": args, **span}
        for sample in machine.samples:
            if 0 <= (since := sample["time"] - timeline.began) <= timeline.ticks * TICK_SECONDS:
                cores = {use: round(spent / sample["seconds"], 2) for use, spent in core_uses(sample).items()}
                yield {"ph": "C", "pid": pid, "name": "cores", "ts": since * 1e6, "args": cores}


def read_lines(machine: Path, name: str) -> Iterator[Line]:
    """A power cut may have torn a line."""
    for path in machine.glob(f"{name}.jsonl*"):
        with {".gz": gzip.open, ".xz": lzma.open}.get(path.suffix, open)(path, "rt") as file:
            for line in file:
                with suppress(ValueError):
                    yield json.loads(line)


def read_machines(folder: Path, run: str) -> list[Machine]:
    return [
        Machine(path.name, [line for line in read_lines(path, "task-costs") if line["run"] == run], samples)
        for path in sorted(folder.iterdir())
        if (samples := list(read_lines(path, "samples")))
    ]


def report(machines: list[Machine], slots: int | None) -> Account:
    """Print both tables, and return the slots' account."""
    timeline = Timeline([attempt for machine in machines for attempt in machine.attempts])
    seconds = timeline.ticks * TICK_SECONDS
    print(f"{seconds:.1f} s from the first task to the last, on {len(machines)} machines\n")
    show(account := slots_account(machines, timeline, slots), timeline.steps)
    show(cores_account(machines, timeline), timeline.steps)
    return account


def main() -> None:
    parser = common.make_parser(__doc__)
    parser.add_argument("action", choices=["sample", "report"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("run", nargs="?", help="the ID of the run to report on")
    parser.add_argument("--slots", type=int, help="of each worker, if that is not its number of cores")
    parser.add_argument("--perfetto", type=Path, help="write a file for ui.perfetto.dev")
    options = parser.parse_args()
    if options.action == "sample":
        sampling.sample_forever(options.folder / "samples.jsonl")
    machines = read_machines(options.folder, options.run)
    if not (attempts := [attempt for machine in machines for attempt in machine.attempts]):
        parser.error(f"no sampled machine in {options.folder} has attempts of run {options.run}")
    report(machines, options.slots)
    if options.perfetto:
        options.perfetto.write_text(json.dumps(list(perfetto_events(machines, Timeline(attempts)))))
