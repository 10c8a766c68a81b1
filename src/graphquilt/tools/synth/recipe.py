"""The options of a synthetic graph."""

from typing import Literal, TypeAlias

from pydantic import Field

from graphquilt.settings import Frozen

NodeType: TypeAlias = Literal["shopper", "product", "term", "seller"]


class Recipe(Frozen):
    """The same recipe gives the same graph, however many threads or machines make it."""

    edges: int = Field(ge=1000, description="About how many edges. There is one node for every 19.")
    seed: int = Field(default=0, ge=0, lt=2**63)
    night: int = Field(default=0, ge=0, description="Each night changes about 2% of the last one's edges.")
    communities: int | None = Field(default=None, ge=1, description="By default, one for 2,000 nodes.")
    rings: int | None = Field(default=None, ge=0, description="Fraud rings; by default, one for 5,000 nodes.")
    weights: bool = True
    # Gives a graph on which recency can be tried; a gain was not measured. Off, because times cost a run 25
    # CPU seconds on top of about 55, at 20 M edges. Turn it on to try windows or `as_of`. See
    # journal/time-as-an-input.md.
    times: bool = False
    hub_share: float = Field(
        default=0.1, ge=0, le=0.9, description="The share of all edges that one node has."
    )
    hub_type: NodeType = "product"
    hub_end: Literal["src", "dst"] = "dst"
    # Gives a hub as many neighbours as edges: 30 M at 300 M edges; the gain to testing was not measured. Off,
    # because that graph then has 34.8 M nodes, not one for 19 edges. Turn it on to try hub skew. See
    # journal/synthetic-graph.md.
    hub_distinct: bool = Field(
        default=False, description="Never repeat a neighbour of the hub, adding nodes if there are too few."
    )
