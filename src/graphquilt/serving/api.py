"""The JSON of requests and answers, and their limits. The docstrings appear on the OpenAPI page."""

from typing import Annotated, Final, Self

from pydantic import BaseModel, BeforeValidator, ConfigDict, Field, model_validator
from typing_extensions import TypedDict

from graphquilt.settings import DIMENSION

MOST_BODY_BYTES: Final = 1 << 20
MOST_IDS: Final = 1000
MOST_SEARCHES: Final = 100
MOST_COLUMNS: Final = 16
MOST_K: Final = 1000
MOST_RESULTS: Final = 10_000
"""Of all the searches in one request. An excluded id counts too, since a search may have to find it first."""


def _as_text(given: object) -> object:
    if type(given) is not int:
        return given
    if abs(given) >= 2**53:
        raise ValueError("send an id of 2^53 or more as a string, since JavaScript rounds such numbers")
    return str(given)


def _as_values(given: object) -> object:
    values = given if isinstance(given, list) else [given]
    return [str(each) if isinstance(each, bool | float) else _as_text(each) for each in values]


_Value = str | int | float | bool
Values = Annotated[
    list[str],
    Field(max_length=MOST_IDS),
    BeforeValidator(_as_values, json_schema_input_type=_Value | list[_Value]),
]
Id = Annotated[str, BeforeValidator(_as_text, json_schema_input_type=str | int)]
Vector = Annotated[list[float], Field(min_length=DIMENSION, max_length=DIMENSION)]


class Question(BaseModel):
    # With any limit on their length, strings are also checked to be Unicode, which JSON's need not be.
    model_config = ConfigDict(
        extra="forbid", str_max_length=MOST_BODY_BYTES, allow_inf_nan=False, use_attribute_docstrings=True
    )


class Lookup(Question):
    type: str
    ids: list[Id] = Field(max_length=MOST_IDS)
    relation: str | None = None
    """What biases and degrees are for. By default, all relations together."""


class _Search(Question):
    k: int = Field(default=10, ge=1, le=MOST_K, strict=True)
    """How many nodes to list for each."""
    in_stock: bool = True
    """Whether to keep to the server's stock list of the type that is searched, if it has one."""
    approximate: bool | None = None
    """Whether a few of the best may be missed, for speed. By default, only if the server was started so."""
    where: dict[str, Values] = Field(default_factory=dict, max_length=MOST_COLUMNS)
    """Offer only nodes that have, in each of these columns of the server's attributes, one of its values.

    Such a search is always exact.
    """

    @property
    def condition(self) -> tuple[tuple[str, tuple[str, ...]], ...]:
        return tuple(sorted((column, tuple(values)) for column, values in self.where.items()))

    def results(self) -> int:
        raise NotImplementedError

    @model_validator(mode="after")
    def _is_bounded(self) -> Self:
        if self.results() > MOST_RESULTS:
            raise ValueError(
                f"a request may have {MOST_RESULTS:,} results and excluded ids, found {self.results():,}"
            )
        return self


class Similar(_Search):
    type: str
    ids: list[Id] = Field(max_length=MOST_SEARCHES)
    among: str | None = None
    """The type to search. By default, their own."""

    def results(self) -> int:
        return self.k * len(self.ids)


class Recommend(_Search):
    type: str
    ids: list[Id] = Field(max_length=MOST_SEARCHES)
    among: str
    """The type to recommend."""
    relation: str | None = None
    """The kind of edge to predict. By default, any."""
    exclude: list[Annotated[list[Id], Field(max_length=MOST_RESULTS)]] = Field(
        default_factory=list, max_length=MOST_SEARCHES
    )
    """For each of `ids`, the targets to leave out, such as those already bought."""
    context: list[Annotated[list[Id], Field(max_length=MOST_IDS)]] = Field(
        default_factory=list, max_length=MOST_SEARCHES
    )
    """For each of `ids`, the targets just looked at or taken. They turn its query, and are left out.

    With this, an unknown id gets a list too: by those alone, or else the best sellers.
    """

    def results(self) -> int:
        return self.k * len(self.ids) + sum(map(len, self.exclude + self.context))

    @model_validator(mode="after")
    def _has_lists_for_each(self) -> Self:
        for name, lists in ("exclude", self.exclude), ("context", self.context):
            if len(lists) not in (0, len(self.ids)):
                raise ValueError(f"{name} needs a list for each of {len(self.ids)} ids, found {len(lists)}")
        return self


class Nearest(_Search):
    vectors: list[Vector] = Field(min_length=1, max_length=MOST_SEARCHES)
    among: str
    with_bias: bool = False
    """Rank as a recommendation does, by the cosine plus the bias. So does a `relation`."""
    relation: str | None = None

    def results(self) -> int:
        return self.k * len(self.vectors)


class Edge(Question):
    type: str
    id: Id
    weight: float = Field(default=1, ge=0)


class FoldIn(Question):
    edges: list[Edge] = Field(max_length=MOST_IDS)


class Node(TypedDict):
    """If the run does not have the node, `known` is false and the rest is null."""

    id: str
    known: bool
    vector: tuple[float, ...] | None
    bias: float | None
    degree: int | None


class Item(TypedDict):
    """`score` is the cosine, plus the bias if this is a recommendation."""

    id: str
    score: float
    cosine: float
    bias: float
    degree: int


class Ranking(TypedDict):
    """Best first. If the run does not have the node, `known` is false, and only `context` brings items."""

    id: str
    known: bool
    items: list[Item]


class Nodes(TypedDict):
    run: str
    results: list[Node]


class Accuracy(TypedDict, total=False):
    approximate: bool
    overlap: float


class Rankings(Accuracy):
    """Only approximate lists have `approximate`, and `overlap`.

    That is the share of the exact top 20 that such searches find, as measured on 100 of the run's nodes.
    """

    run: str
    results: list[Ranking]


class FoldedIn(TypedDict):
    run: str
    vector: list[float]


class Description(TypedDict):
    """`nodes` counts those of each type, and `stock` the ids in each stock list."""

    run: str
    digest: str
    forgot: bool
    nodes: dict[str, int]
    relations: list[str]
    stock: dict[str, int]


class Failure(TypedDict):
    run: str | None
    error: str
