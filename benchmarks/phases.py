"""Cuts a traced run at its barriers, and says of each phase who was last, and why.

Nothing here knows the plan. A *barrier* is the end of a step at which few slots have other work.
"""

import itertools
from collections import Counter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from benchmarks import trace
from benchmarks.trace import Line, Machine

BUSY_AT_A_BARRIER = 0.25
"""The largest share of the slots that still work when a phase ends."""
WAITS = {"awaiting reads": "reads", "awaiting puts": "puts", "other waits": "else"}
CORE_USES = {
    "tasks": "sending",  # Their computing is then taken out, which leaves their calls to storage.
    "stores": "sending",
    "kernel": "kernel, other programs",
    "other programs": "kernel, other programs",
    "control": "control",
    "iowait": "disk",
    "steal": "host",
    "idle": "idle",
}
CAUSES = {
    "queued for a core": "its core was taken",
    "awaiting reads": "awaited reads",
    "awaiting puts": "awaited puts",
    "other waits": "other waits",
    "repeats": "a fault or a lost race",
    "no task": "got its work late",
}


class Phase(NamedTuple):
    began: float
    ended: float
    attempts: dict[str, list[Line]]
    """By machine, the first attempts to finish their tasks, if they did so in this phase."""

    @property
    def finishes(self) -> dict[str, float]:
        return {name: max(map(trace.end, own), default=self.began) for name, own in self.attempts.items()}

    def moment(self, per_cent: int) -> float:
        """When so many of the machines had finished."""
        return float(np.percentile(list(self.finishes.values()), per_cent, method="inverted_cdf"))

    @property
    def step_seconds(self) -> Counter[str]:
        seconds: Counter[str] = Counter()
        for attempt in itertools.chain(*self.attempts.values()):
            seconds[attempt["step"]] += attempt["whole"][0]
        return seconds

    @property
    def name(self) -> str:
        steps = self.step_seconds.most_common(3)
        return ", ".join(step for step, spent in steps if spent >= steps[0][1] / 4)


def mark_repeats(machines: list[Machine]) -> None:
    """Of the attempts at one task, all but the first to end are repeats."""
    done = set()
    for attempt in sorted((each for machine in machines for each in machine.attempts), key=trace.end):
        task = attempt["step"], attempt["number"], attempt["segment"]
        attempt["is_repeat"] = task in done
        done.add(task)


def cut(machines: list[Machine], slots: int) -> list[Phase]:
    """A stretch in which under half of the machines work joins the last, if it is its tail or like it."""
    mark_repeats(machines)
    firsts = {each.name: [a for a in each.attempts if not a["is_repeat"]] for each in machines}
    attempts = sorted(itertools.chain(*firsts.values()), key=trace.end)
    starts, ends = np.array([(each["time"], trace.end(each)) for each in attempts]).T
    step_ends = sorted({each["step"]: trace.end(each) for each in attempts}.values())
    barriers = [at for at in step_ends if np.sum((starts < at) & (ends > at)) <= BUSY_AT_A_BARRIER * slots]

    def between(began: float, ended: float) -> Phase:
        own = {name: [a for a in its if began < trace.end(a) <= ended] for name, its in firsts.items()}
        return Phase(began, ended, own)

    def is_narrow(phase: Phase) -> bool:
        return phase.moment(50) == phase.began

    def is_tail(phase: Phase, last: Phase) -> bool:
        return phase.step_seconds.most_common(1)[0][0] in last.step_seconds

    phases: list[Phase] = []
    for began, ended in itertools.pairwise([starts.min(), *barriers]):
        phase = between(began, ended)
        if phases and is_narrow(phase) and (is_narrow(phases[-1]) or is_tail(phase, phases[-1])):
            phase = between(phases.pop().began, ended)
        phases.append(phase)
    return phases


def _share_within(start: float, stop: float, began: float, ended: float) -> float:
    return max(0, min(stop, ended) - max(start, began)) / max(stop - start, 1e-9)


def slot_seconds(machine: Machine, slots: int, began: float, ended: float) -> Counter[str]:
    """What a machine's slots did. An attempt's uses are taken to be spread evenly over it."""
    spent: Counter[str] = Counter()
    for attempt in machine.attempts:
        if share := _share_within(attempt["time"], trace.end(attempt), began, ended):
            uses = trace.uses(attempt)
            if attempt["is_repeat"]:
                uses = {"repeats": sum(uses.values())}
            spent.update({use: share * seconds for use, seconds in uses.items()})
    spent["no task"] = max(0, slots * (ended - began) - spent.total())
    return spent


def core_seconds(machine: Machine, slots: int, began: float, ended: float) -> Counter[str]:
    """What a machine's cores did. Idle time is shared among the things that its slots waited for."""
    spent = Counter(dict.fromkeys(["computing", *CORE_USES.values()], 0.0))
    for sample in machine.samples:
        if share := _share_within(sample["time"], sample["time"] + sample["seconds"], began, ended):
            for use, seconds in trace.core_uses(sample).items():
                spent[CORE_USES[use]] += share * seconds
    of_slots = slot_seconds(machine, slots, began, ended)
    spent["computing"] = min(of_slots["computing"], spent["sending"])
    spent["sending"] -= spent["computing"]
    waits = {f"idle: {name}": max(0, of_slots[use]) for use, name in WAITS.items()}
    waits["idle: no task"] = of_slots["no task"] + 1e-9
    idle = spent.pop("idle")
    spent.update({name: idle * seconds / sum(waits.values()) for name, seconds in waits.items()})
    return spent


def slowness(machines: list[Machine]) -> dict[str, float]:
    """Each machine's CPU time for a task over the step's median: the median of that over the whole run."""

    def computing(attempt: Line) -> float:
        return trace.uses(attempt)["computing"]

    by_step: dict[str, list[float]] = {}
    for attempt in (each for machine in machines for each in machine.attempts):
        by_step.setdefault(attempt["step"], []).append(computing(attempt))
    usual = {step: np.median(each) for step, each in by_step.items() if len(each) >= len(machines)}
    long = {step for step, seconds in usual.items() if seconds >= np.median(list(usual.values())) > 0}
    return {
        machine.name: float(
            np.median([computing(a) / usual[a["step"]] for a in machine.attempts if a["step"] in long] or 1)
        )
        for machine in machines
    }


def lateness(
    phase: Phase, machines: list[Machine], slots: dict[str, int], slow: dict[str, float]
) -> Counter[str]:
    """By cause, the seconds that the last tenth of the machines took beyond the middle half."""

    def causes(machine: Machine) -> Counter[str]:
        spent = slot_seconds(machine, slots[machine.name], phase.began, finishes[machine.name])
        work = spent["computing"] + spent["storage calls' CPU"]
        usual = work / slow[machine.name]
        named = {"more work": usual, "a slower core": work - usual} | {
            CAUSES[use]: spent[use] for use in CAUSES
        }
        return Counter({cause: seconds / slots[machine.name] for cause, seconds in named.items()})

    def mean(group: list[Machine]) -> dict[str, float]:
        each = list(map(causes, group))
        return {cause: float(np.mean([one[cause] for one in each])) for cause in each[0]}

    finishes = phase.finishes
    order = sorted(machines, key=lambda machine: finishes[machine.name])
    late = [machine for machine in order if finishes[machine.name] > phase.moment(90)] or order[-1:]
    excess = Counter(mean(late))
    excess.subtract(mean(order[len(order) // 4 : -(len(order) // 4) or None]))
    return excess


def _per_cent(spent: Counter[str]) -> dict[str, object]:
    return {use: round(100 * seconds / (spent.total() or 1)) for use, seconds in spent.items()}


def _main_causes(excess: Counter[str]) -> str:
    total = (+excess).total()
    return ", ".join(
        f"{cause} {100 * s / total:.0f}%" for cause, s in (+excess).most_common(4) if s >= total / 10
    )


def _task_seconds(attempts: list[Line]) -> str:
    seconds: NDArray[np.float64] = np.percentile([each["whole"][0] for each in attempts], [50, 99])
    return "{:.1f}, {:.1f}".format(*seconds)


def table(machines: list[Machine], slots_each: int | None) -> list[dict[str, object]]:
    """A row for each phase that takes a hundredth of the run, and one for all of them."""
    slots = {machine.name: slots_each or machine.samples[0]["cores"] for machine in machines}
    phases, slow = cut(machines, sum(slots.values())), slowness(machines)
    rows: list[dict[str, object]] = []
    moments, cores, reasons = Counter[str](), Counter[str](), Counter[str]()
    for phase in phases:
        when = {
            name: phase.moment(at) - phase.began for name, at in (("half", 50), ("90%", 90), ("all", 100))
        }
        spent: Counter[str] = Counter()
        for machine in machines:
            spent.update(core_seconds(machine, slots[machine.name], phase.began, phase.moment(90)))
        excess = +lateness(phase, machines, slots, slow)
        if sum(map(bool, phase.attempts.values())) <= len(machines) / 10:
            excess = Counter({"too few tasks": 1})
        moments.update(when)
        cores.update(spent)
        reasons.update(
            {cause: (when["all"] - when["90%"]) * s / excess.total() for cause, s in excess.items()}
        )
        attempts = list(itertools.chain(*phase.attempts.values()))
        last = max(phase.finishes.items(), key=lambda pair: pair[1])[0]
        if when["all"] >= (phases[-1].ended - phases[0].began) / 100:
            rows.append(
                {"phase": phase.name, "tasks": len(attempts), "a task: median, 99%": _task_seconds(attempts)}
                | {name: round(seconds, 1) for name, seconds in when.items()}
                | _per_cent(spent)
                | {"why the last tenth were last": _main_causes(excess), "last": f"{last} ({slow[last]:.1f})"}
            )
    attempts = [each for phase in phases for own in phase.attempts.values() for each in own]
    return [
        *rows,
        {
            "phase": f"All {len(phases)}",
            "tasks": len(attempts),
            "a task: median, 99%": _task_seconds(attempts),
        }
        | {name: round(seconds, 1) for name, seconds in moments.items()}
        | _per_cent(cores)
        | {"why the last tenth were last": _main_causes(reasons)},
    ]
