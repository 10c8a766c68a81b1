"""How the partitions agree on one temperature and one trust, so that their cosines are comparable."""

from typing import Self

import numpy as np

from graphquilt.dataflow import Facts
from graphquilt.kernels.columns import F32
from graphquilt.method import temperature, trust, tuning
from graphquilt.method.model import Model, Objective
from graphquilt.pipeline.history import Night

_MILLION = 1_000_000


class Proposals(Facts):
    """The temperature that a partition proposes for the next round, counted once for each of its arcs."""

    arcs: int
    millionths: int
    trained_at: int
    thin_arcs: int
    """Whole numbers, so that a total does not depend on the order of its terms."""
    probes: list[int]
    cosines: list[int]
    """These two are those of `trust.by_band`, the second in millionths."""

    @classmethod
    def of(cls, model: Model, objective: Objective) -> Self:
        probes = temperature.Probes.of(model, objective)
        proposal = temperature.proposed(probes, objective.temperature)
        counts, sums = trust.by_band(probes.tails, probes.heads, probes.cosines)
        return cls(
            arcs=proposal.arcs,
            millionths=proposal.arcs * round(proposal.temperature * _MILLION),
            trained_at=proposal.arcs * round(objective.temperature * _MILLION),
            thin_arcs=round(proposal.arcs * proposal.thin_share),
            probes=counts.tolist(),
            cosines=[round(each * _MILLION) for each in sums.tolist()],
        )


def agreed_temperature(night: Night, proposals: Proposals | None = None) -> float:
    """The mean of all the proposals. A continued night keeps what it has, unless they are far from that."""
    if not proposals or not proposals.arcs:
        return night.first_temperature
    mean, last = (each / proposals.arcs / _MILLION for each in (proposals.millionths, proposals.trained_at))
    found = temperature.within_limits(mean, thin_share=proposals.thin_arcs / proposals.arcs)
    if not night.number:
        return found
    colder, warmer = tuning.BEARABLE_TEMPERATURES
    if last != night.first_temperature or colder <= found / last <= warmer:  # It changes once a night.
        return last
    return round(max(found, (found + last) / 2), 4)


def agreed_trust(proposals: Proposals | None) -> F32:
    if not proposals:
        return trust.USUAL
    return trust.by_grade(np.array(proposals.probes), np.array(proposals.cosines) / _MILLION)
