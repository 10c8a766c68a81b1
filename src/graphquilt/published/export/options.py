"""What a user asks of an export."""

import os
from typing import Annotated, Literal, TypeAlias, TypeVar

from pydantic import Field

from graphquilt.dataflow.tasks import Facts
from graphquilt.errors import UsageError
from graphquilt.inputs.splits import Snapshot
from graphquilt.paths import local_path, refuse_secrets
from graphquilt.settings import DIMENSION, Frozen
from graphquilt.storage.formats import BlobRef
from graphquilt.storage.object_stores import is_object_url, tidy_url

Format: TypeAlias = Literal["parquet", "npy", "word2vec"]
Precision: TypeAlias = Literal["float32", "float16", "int8"]
Kind: TypeAlias = Literal["vectors", "recommend", "similar", "groups"]
Dimensions: TypeAlias = Annotated[int, Field(ge=1, le=DIMENSION, exclude_if=lambda count: count == DIMENSION)]


class Baseline(Frozen):
    """The run that an export of changes is compared with."""

    run_id: str
    space: str = Field(repr=False)
    manifest: BlobRef = Field(repr=False)
    """Its `RunRecord.contents`."""
    leads_to_ours: bool = Field(default=False, repr=False, exclude_if=lambda leads: not leads)
    """Whether the run that is exported is this one with further steps."""
    erased: tuple[str, str] = Field(default=("", ""), repr=False, exclude_if=lambda digests: not any(digests))
    """Its `RunRecord.erased`."""


ChangedSince: TypeAlias = Annotated[Baseline | None, Field(exclude_if=lambda baseline: baseline is None)]
"""It is left out of a whole export's JSON, from whose hash the names of its files are made."""


class Screen(Frozen):
    """Keeps only the two nearest of those nodes that may be in a group: see `analysis.groups`."""

    min_score: float = Field(gt=0, le=1)
    min_degree: int = Field(ge=1)


class TableOptions(Frozen):
    """Asks for the k best targets of every node of a type, in place of the vectors."""

    type: str
    among: str
    k: int
    with_bias: bool
    """Whether these are recommendations. Otherwise they are the most similar nodes."""
    excluded_edges: str = ""
    only: str = ""
    """These two are the `Snapshot.content` of what was given."""
    excluded_relations: tuple[str, ...] = Field(default=(), exclude_if=lambda names: not names)
    screen: Screen | None = None
    exact: bool = Field(default=False, exclude_if=lambda exact: not exact)
    code_version: str


class TableInputs(Frozen):
    """What a table is made from: a run, and its exclusions and its stock list, pinned as one snapshot."""

    space: str
    """It has the snapshot, and its name begins those of the table's other spaces."""
    manifest: BlobRef
    snapshot: Snapshot
    edge_splits: int
    """So many splits have the exclusions, and the rest have the stock list."""


class TableReport(Facts):
    """What a table of everyone's best targets holds, as its file `_REPORT` says too.

    Attributes:
        sources: How many nodes have a list.
        rows: How many rows those lists have.
        targets: How many nodes could be offered.
        excluded: How many pairs of a source and a target were left out.
        skipped: How many rows of the exclusions and the stock list were bad, as `max_bad_rows` allowed.
        approximate: Whether some of the best targets may have been missed.
        overlap: The share of their exact best targets that some random sources' lists have.
        sample: How many sources that was measured on.
    """

    sources: int
    rows: int
    targets: int
    excluded: int
    skipped: int
    approximate: bool = True
    overlap: float
    sample: int


T = TypeVar("T")
OfATable: TypeAlias = Annotated[T | None, Field(exclude_if=lambda value: value is None)]
"""A field that the JSON of an export of vectors does not have."""


class ExportOptions(Frozen):
    place: str
    """An absolute path or a URL, as `place_named` returns it."""
    format: Format = "parquet"
    precision: Precision = "float32"
    dimensions: Dimensions = DIMENSION
    types: tuple[str, ...] = ()
    """The types to export. If there are none, all are exported."""
    relation: str | None = None
    """The relation that biases and degrees are for. By default they are for all relations together."""
    changed_since: ChangedSince = None
    table: OfATable[TableOptions] = None
    groups: OfATable[str] = None
    """A hash of what was asked, if the place is for groups."""

    @property
    def kind(self) -> Kind:
        if self.table:
            return "recommend" if self.table.with_bias else "similar"
        return "groups" if self.groups else "vectors"

    @property
    def is_for_suspects(self) -> bool:
        """Such a table is only a step on the way to groups. Nobody loads it, so it is no output."""
        return self.table is not None and self.table.screen is not None


def place_named(given: str | os.PathLike[str], run_id: str) -> str:
    """The one spelling of a destination, which means the same on every machine that can see it."""
    text = os.fspath(given).replace("{run}", run_id)
    refuse_secrets(text)
    if not text or not text.isprintable():
        raise UsageError(f"{text!r} is not a usable name for an export")
    if not is_object_url(text):
        try:
            return str(local_path(text, "an export goes to a folder or a bucket").expanduser().resolve())
        except RuntimeError as error:  # The path names an unknown user, or its links make a loop.
            raise UsageError(f"cannot export to {text}: {error}") from error
    bucket = text.split("/")[2]
    if not bucket:
        raise UsageError(f"{text} names no bucket")
    return tidy_url(text)
