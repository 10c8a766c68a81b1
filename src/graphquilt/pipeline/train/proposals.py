"""How the partitions agree on one temperature. If they differed, their cosines would not be comparable."""

from typing import Self

from graphquilt.dataflow import Facts
from graphquilt.method import temperature
from graphquilt.pipeline.history import Night

_MILLION = 1_000_000


class Proposals(Facts):
    """The temperature that a partition proposes for the next round, counted once for each of its arcs."""

    arcs: int
    millionths: int
    thin_arcs: int
    """Whole numbers, so that a total does not depend on the order of its terms."""

    @classmethod
    def of(cls, proposal: temperature.Proposal) -> Self:
        return cls(
            arcs=proposal.arcs,
            millionths=proposal.arcs * round(proposal.temperature * _MILLION),
            thin_arcs=round(proposal.arcs * proposal.thin_share),
        )


def agreed_temperature(night: Night, proposals: Proposals | None = None) -> float:
    """The mean of all the proposals. Until there are any, a continued run keeps last night's temperature."""
    if proposals and proposals.arcs:
        mean = proposals.millionths / proposals.arcs / _MILLION
        return temperature.within_limits(mean, thin_share=proposals.thin_arcs / proposals.arcs)
    return night.first_temperature
