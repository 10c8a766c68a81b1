"""The [[output]] tables of graphquilt.toml. Their keys are the options of the commands that write them."""

from typing import Annotated, Literal, TypeAlias

from pydantic import AfterValidator, BeforeValidator, Field

from graphquilt.published.export.options import Format, Precision
from graphquilt.settings import DIMENSION, Frozen, InputColumn, Label


def _anywhere(place: str) -> str:
    if not (place.startswith(("/", "~/")) or "://" in place):
        raise ValueError(f"expected an absolute path or a URL, found {place!r}")
    return place


def _for_each_run(place: str) -> str:
    if "{run}" not in place:
        raise ValueError(f"each night needs a place of its own, so put {{run}} in {place!r}")
    return place


_Place: TypeAlias = Annotated[str, AfterValidator(_anywhere)]
_Names: TypeAlias = Annotated[
    tuple[str, ...], BeforeValidator(lambda given: (given,) if isinstance(given, str) else given)
]


class _Output(Frozen):
    name: str = Field(pattern=r"^[\w.-]{1,60}$")
    to: Annotated[_Place, AfterValidator(_for_each_run)]
    keep: int | None = Field(None, ge=1, strict=True, description="By default, nothing is deleted.")


class VectorsOutput(_Output):
    kind: Literal["vectors"]
    type: _Names = ()
    relation: str | None = None
    format: Format = "parquet"
    precision: Precision = "float32"
    dimensions: int = Field(DIMENSION, ge=1, le=DIMENSION)


class _Searched(_Output):
    type: str
    approximate: bool = False
    exact: bool = False
    column: dict[InputColumn, str] = Field(default_factory=dict)
    max_bad_rows: float | None = Field(None, ge=0)


class RecommendOutput(_Searched):
    kind: Literal["recommend"]
    among: str
    k: int = Field(10, ge=1)
    only: _Place | None = None
    relation: str | None = None
    exclude_edges: _Place | None = None
    exclude_relation: _Names = ()
    default: dict[Label, str] = Field(default_factory=dict)
    where: str | None = None
    csv_header: bool | None = None
    csv_delimiter: str | None = None


class SimilarOutput(_Searched):
    kind: Literal["similar"]
    among: str | None = None
    k: int = Field(10, ge=1)
    only: _Place | None = None


class GroupsOutput(_Searched):
    kind: Literal["groups"]
    seeds: _Place | None = None
    min_score: float | None = Field(None, gt=0, le=1)
    min_degree: int = Field(4, ge=1)
    work: Annotated[_Place, AfterValidator(_for_each_run)] | None = None


NightlyOutput: TypeAlias = Annotated[
    VectorsOutput | RecommendOutput | SimilarOutput | GroupsOutput, Field(discriminator="kind")
]
