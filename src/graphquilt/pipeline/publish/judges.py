"""Making the volunteers into *judges*, who ask for their lists just as users will: see `unsold`."""

from dataclasses import fields, replace
from typing import Self

import numpy as np

from graphquilt.dataflow import Lookup, Task, step
from graphquilt.kernels.columns import I32, I64, U8, Columns, Mask, Ragged
from graphquilt.kernels.grouping import ranges
from graphquilt.kernels.quantization import WIDTH_8, Codes8
from graphquilt.method import handles
from graphquilt.pipeline.common import Addresses, Embedding, by_number
from graphquilt.pipeline.held import Flag, HeldNodes, RawArcs
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.volunteers import Catalogues, Panel, Trial, Volunteers, size_of_a_panel, trials
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.train.leanings import LatestEdges, Leanings

_NOBODY = -1
"""The number of the judge who stands for the nodes without edges."""


class Past(Columns):
    """The distinct arcs of the volunteers, from their numbers to handles. `kinds` are as in `RawArcs`."""

    tails: I64
    kinds: I32
    heads: I64

    @classmethod
    def of_holder(cls, nodes: HeldNodes, raw: RawArcs) -> Self:
        arcs, tails = raw.leaving(nodes.tails.has(Flag.VOLUNTEER))
        rows = np.stack([tails, raw.kinds[arcs], raw.heads[arcs]])
        tails, kinds, heads = rows.compress(np.diff(rows, prepend=-1).any(axis=0), axis=1)
        return cls(handles.numbers(nodes.own[tails]), kinds, nodes.handles[heads])

    def matter_to(self, trial: Trial) -> Mask:
        is_of_type = handles.types(self.heads) == trial.type % handles.TYPES
        return np.asarray(is_of_type & (trial.relation is None or self.kinds >> 1 == trial.relation))


class Judges(Columns):
    """In order of trial."""

    trials: I64
    panels: I64
    """The sum of those that each sits on."""
    askers: I32
    """The row of each one's query."""
    lengths: I64
    had: Ragged[I64]
    """The sorted numbers of the nodes that its list leaves out."""
    queries: Codes8
    """One for each node, which may sit in several trials."""


@step("publish", per="run")
def choose_judges(
    _: Task,
    volunteers: Volunteers,
    catalogues: Catalogues,
    past: Past,
    latest: LatestEdges,
    addresses: Lookup[Addresses],
    finished: Lookup[Embedding],
    labels: Labels,
) -> Judges:
    """A type without unsold nodes has none."""

    def fetch(numbers: I64) -> U8:
        return by_number(finished, addresses, numbers).codes

    def queries_of(numbers: I64) -> U8:
        codes = np.zeros((len(numbers), WIDTH_8), np.uint8)
        codes[numbers != _NOBODY] = fetch(numbers[numbers != _NOBODY])
        leanings = Leanings.of(latest.where(np.isin(latest.sources, numbers)), numbers)
        return leanings.queries(codes, fetch(leanings.numbers))

    found, seated = [Judges.empty()], [np.empty(0, np.int64)]
    every_trial = trials(labels)
    for at in np.unique(volunteers.trials):
        trial = every_trial[at]
        catalogue = catalogues.of_type(trial.type, labels)
        if not catalogue.unsold.any():
            continue
        arcs = past.where(past.matter_to(trial))
        arcs = arcs.take(np.lexsort((arcs.heads, arcs.tails)))
        count = size_of_a_panel(int(catalogue.sold.sum() + catalogue.unsold.sum()))
        numbers, panels = _seat(volunteers.where(volunteers.trials == at), arcs, count)
        if catalogues.idle.any():
            numbers, panels = np.append(_NOBODY, numbers), np.append(Panel.IDLE, panels)
        firsts = arcs.tails.searchsorted(numbers)
        lengths = arcs.tails.searchsorted(numbers, side="right") - firsts
        had = handles.numbers(arcs.heads[ranges(firsts, lengths)])
        found.append(
            replace(Judges.empty(), trials=np.full_like(numbers, at), panels=panels, lengths=lengths, had=had)
        )
        seated.append(numbers)
    nodes, askers = np.unique(np.concatenate(seated), return_inverse=True)
    return replace(Judges.concatenated(found), askers=askers.astype(np.int32), queries=queries_of(nodes))


@step("publish", per="slice")
def slice_judges(task: Task, judges: Judges) -> Judges:
    """Pass on a run of each column."""
    slices = layout(task.spec).slices
    return Judges(*(np.array_split(getattr(judges, it.name), slices)[task.index] for it in fields(Judges)))


def _seat(volunteers: Volunteers, arcs: Past, count: int) -> tuple[I64, I64]:
    """The sorted numbers of a trial's judges, and their panels. A relation's other targets do not judge."""
    are_sources = np.isin(volunteers.numbers, arcs.tails[arcs.kinds & 1 == 0])
    volunteers = volunteers.where(np.isin(volunteers.types, volunteers.types[are_sources]))
    volunteers = volunteers.take(np.argsort(volunteers.turns, kind="stable"))
    seated = {panel: volunteers.numbers[volunteers.panels == panel][:count] for panel in Panel}
    numbers = np.unique(np.concatenate([*seated.values()]))
    return numbers, np.sum([np.isin(numbers, some) * int(panel) for panel, some in seated.items()], axis=0)
