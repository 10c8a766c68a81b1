"""What the pipeline tells the driver about a run. The catalog keeps these, so old ones must parse."""

import hashlib
import math
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple, Self, TypeVar

from pydantic import AliasChoices, Field
from pydantic_core import to_json

from graphquilt.checks.findings import ErasedNodes, Log, Overlap
from graphquilt.dataflow.tasks import Facts
from graphquilt.inputs.rows import Tally
from graphquilt.settings import Frozen

T = TypeVar("T")

SAME_END = 3600
"""Logs that end within so many seconds are in no order: a night that is corrected may lose its last edges."""

# Facts must fit in one value of the catalog, and the names of types and relations alone can fill that.
_LARGEST_CENSUS_BYTES = 256 << 10
_ROOM_OF_A_CENSUS = 512 << 10
_LARGEST_LISTING_BYTES = 64 << 10
_SHORT_NAME_BYTES = 32
_HASH_DIGITS = 12
_CUT = "…"


def short_name(name: str) -> str:
    """The name itself if it is short, and otherwise its beginning and a hash of all of it."""
    if len(to_json(name)) <= _SHORT_NAME_BYTES:
        return name
    end = _CUT + hashlib.sha256(name.encode()).hexdigest()[:_HASH_DIGITS]
    beginning = name[:_SHORT_NAME_BYTES]
    while len(to_json(beginning + end)) > _SHORT_NAME_BYTES:
        beginning = beginning[:-1]
    return beginning + end


def with_short_names(by_name: Mapping[str, T]) -> dict[str, T]:
    return {short_name(name): value for name, value in by_name.items()}


def fitting_names(by_name: dict[str, T]) -> dict[str, T]:
    """All of a listing, with short names if it would be too large with the whole ones."""
    return by_name if len(to_json(by_name)) <= _LARGEST_LISTING_BYTES else with_short_names(by_name)


def largest_that_fit(by_name: Mapping[str, T], sizes: Mapping[str, int]) -> dict[str, T]:
    """As much of a listing as there is room for. The entries with the least `sizes` are left out."""
    kept = set()
    room = _LARGEST_LISTING_BYTES
    for name in sorted(by_name, key=lambda name: -sizes[name]):
        room -= len(to_json({name: by_name[name]}))
        if room < 0:
            break
        kept.add(name)
    return {name: value for name, value in by_name.items() if name in kept}


class PartitionFacts(Facts):
    """The facts of the step "train"."""

    nodes: int
    edges: int
    anchors: int
    held_out_anchors: int
    work: int
    """The arcs that it trains, times the epochs of an attempt at the usual effort."""
    errors: tuple[float | None, ...]
    """The alignment error of each attempt: trained, retrained, re-cut. It is None if none can be measured."""
    steady_in: int | None = None
    """The `fingerprint` of the saved rows, if each settled node has the row there that it began with."""


class StitchFacts(Facts):
    """The facts of a round of the stitch, or of the inspection, that refuses the run."""

    stitch_errors: tuple[float, ...]
    """The error of each attempt."""
    partition: int | None = None
    """Which one failed, if the task is not its own."""


class DistinctEdges(Frozen):
    """The graph's edges without their repeats, as estimated from a sample of them."""

    by_relation: dict[str, int]
    sampled_share: float
    sketch: str
    """A MinHash, in hexadecimal. Two nights' bytes agree as often as an edge of either is an edge of both."""
    long_sketch: str = ""
    """Another, which shows smaller changes. Version 0.3 had only the first."""

    fewest_sampled: int = 0
    """A small relation has a larger share, which gives it so many rows."""

    def error(self, relation: str, rows: int) -> float:
        """The standard error of a relation's count. An empty sample is no surer than a sample of one."""
        share = share_of_relation(self.sampled_share, self.fewest_sampled, rows)
        return math.sqrt(max(self.by_relation[relation] * share, 1) * (1 - share)) / share


def share_of_relation(of_graph: float, fewest: int, rows: int) -> float:
    return max(of_graph, min(fewest / max(rows, 1), 1))


class Foreseen(Frozen):
    """How well the continued run's vectors foresaw who has which of a relation's new rows."""

    edges: int
    lead: float
    """By how much a source's cosine with its own new targets exceeds that with the others'."""
    standard_error: float
    sources: int = 0
    """Version 0.5 did not count them."""
    cosine: float = 0
    """That with its own new targets."""
    reserved: "Foreseen | None" = Field(default=None, exclude_if=lambda reserved: not reserved)
    """The same of the latest rows that the continued run had and was not trained on."""
    days: "dict[int, Foreseen]" = Field(default_factory=dict, exclude_if=lambda days: not days)
    """The same of the weakest few days among the new rows, if those are of several."""


class Misplaced(Frozen):
    """Of the sampled ids that are new at one end of a relation, those that the other end's type had."""

    new: int
    misplaced: int
    usual: float
    """Their share among the ids that this end had."""


class Survivors(Frozen):
    """Of a type's nodes that had edges of a relation in the continued run, those that still have some."""

    nodes_before: int
    weight_before: int
    weight: int
    """A node weighs as much as it had edges, up to a limit. So neither passers-by nor hubs decide."""

    @property
    def share(self) -> float:
        return self.weight / self.weight_before


class Hub(NamedTuple):
    """One node's edges of one relation, tonight and in the continued run."""

    edges: int
    before: int


class Renamed(Frozen):
    """A sample of the sets of neighbours that one type's nodes have in one relation. See `imprints`."""

    sampled: int
    shared: int
    """Those that several nodes have tonight."""
    newly_shared: int = 0
    """Those of them that no node had last night."""
    kept: int
    """Those that one node has, and had last night."""
    passed: int
    """Those that one node has, and that another had last night."""

    @property
    def share(self) -> float:
        return self.passed / max(self.passed + self.kept, 1)


class Moved(Frozen):
    """A sample of one type's nodes that had several edges last night, and still have some."""

    sampled: int
    far: int
    """Those whose vector has little to do with last night's."""


class Census(Facts):
    """The facts of the step "census": how large the graph is, known long before any training."""

    nodes: dict[str, int]
    """By type."""
    edges: dict[str, int]
    """By relation. Self-loops and edges of weight zero do not count, since they teach nothing."""
    connected: dict[str, dict[str, int]] = Field(default_factory=dict)
    """For each of the largest relations, and by type, the nodes that have an edge of that relation."""
    at_hubs: dict[str, int] = Field(default_factory=dict)
    """For the same relations, the sum of the edges that each node has beyond 1% of all of that relation's."""
    hubs: dict[str, list[Hub]] = Field(default_factory=dict)
    """Those nodes one by one, by the relation's `short_name`, if the continued run's degrees were read."""
    states: list[str] = Field(default_factory=list)
    """Those of their relations whose tables are all declared to be states."""
    distinct: DistinctEdges | None = None
    tables: list[Tally] = Field(default_factory=list)
    """How many rows each table of the input gave, and how many of them were skipped as bad."""
    stray_times: int = 0
    """About how many edges are dated so long after the others that they count as undated."""
    end: int | None = None
    """The time of the latest edge whose date is believed, in seconds since the epoch, if any has a time."""
    lenient_end: int | None = None
    """A later one, if the log has dwindled so far that an earlier night may have believed more of it."""
    first_stray: int = 0
    """No edge between the two is dated earlier."""
    last_time: int | None = None
    """That of the latest edge, whether or not it is believed."""
    previous_latest: int | None = None
    """The latest time in the previous run's manifest, if its record lacks an `end`, as those of 0.3 do."""
    undated: list[str] | None = None
    """The `short_name`s of the relations that may have edges without a time. Old or huge runs lack it."""
    # Readers of 0.4 open no run whose `logs` lack the fields that they had then.
    dated: dict[str, Log] = Field(default_factory=dict, validation_alias=AliasChoices("dated", "logs"))
    overlaps: dict[str, Overlap] = Field(default_factory=dict)
    """Both are for the relations that have times, by their `short_name`."""
    foreseen: dict[str, Foreseen] = Field(default_factory=dict)
    """For those of them that have enough new rows."""
    misplaced: dict[str, Misplaced] = Field(default_factory=dict, exclude_if=lambda each: not each)
    """For those of them in which such ids are most of the new ones, on any new day."""
    expired_rows: dict[str, int] = Field(default_factory=dict, exclude_if=lambda each: not each)
    """For the relations that have shrunk, and whose `overlaps` there is no room for."""
    expired_nodes: dict[str, int] = Field(default_factory=dict, exclude_if=lambda each: not each)
    """By the `short_name` of their type, the most that can have had only expired rows."""
    erased_end: int | None = Field(default=None, exclude_if=lambda end: not end)
    """The latest time, up to the continued run's `end`, of any row that has been erased since."""
    checksum: str = ""
    """A hash of the rows that were read. It does not depend on their order, or on the files that had them."""
    survivors: dict[str, dict[str, Survivors]] = Field(default_factory=dict)
    renamed: dict[str, dict[str, Renamed]] = Field(default_factory=dict)
    """Both are for each of the largest relations, and by type."""
    erased: dict[str, dict[str, ErasedNodes]] = Field(default_factory=dict, exclude_if=lambda each: not each)
    """Likewise, by their `short_name`s."""
    has_churned: bool = False
    """Whether too much was new to keep the cut. The next night then cuts anew at once, with no replan."""
    has_lost_rows: bool = False
    """Whether a row has gone other than by expiry, or the previous run cannot tell."""
    may_be_another_graph: bool = False
    """Whether it forgets, and its edges do not show that it has the previous run's graph."""
    other_kind_of_id: list[str] = Field(default_factory=list)
    """The types whose ids were integers in the run that is continued and are now strings, or the reverse."""

    @property
    def skipped(self) -> list[str]:
        """A line for each table that had bad rows, and one for the dates that were not believed."""
        lines = [f"skipped {tally.describe()}" for tally in self.tables if tally.skipped]
        if self.stray_times:
            lines.append(
                f"skipped the dates of about {self.stray_times:,} edge(s), long after all the others"
            )
        return lines

    def fitting(self) -> Self:
        """This census if it is small enough for the catalog, and otherwise a shorter one."""
        if len(to_json(self)) <= _LARGEST_CENSUS_BYTES:
            return self
        short = self.shortened()
        connected = largest_that_fit(short.connected, short.edges)
        survivors = largest_that_fit(short.survivors, short.edges)
        renamed = largest_that_fit(short.renamed, short.edges)
        foreseen = {name: each.model_copy(update={"reserved": None}) for name, each in self.foreseen.items()}
        shorter = {"connected": connected, "survivors": survivors, "renamed": renamed, "foreseen": foreseen}
        short = short.model_copy(update=shorter | {"undated": None})
        if short.distinct and len(to_json(short)) > _ROOM_OF_A_CENSUS:
            largest = largest_that_fit(short.distinct.by_relation, short.edges)
            distinct = short.distinct.model_copy(update={"by_relation": largest})
            return short.model_copy(update={"distinct": distinct})
        return short

    def _tables_with_sums(self) -> list[Tally]:
        """The first has the erased rows of all, by `short_name`. Nothing needs them by table."""
        sums = Counter[str]()
        for table in self.tables:
            sums.update(with_short_names(table.erased))
        return [
            each.model_copy(update={"erased": {} if at else dict(sums)})
            for at, each in enumerate(self.tables)
        ]

    @property
    def has_short_names(self) -> bool:
        """If so, another night must be `shortened` too before it is compared with this one."""
        return any(_CUT in name for name in (*self.nodes, *self.edges))

    def shortened(self) -> Self:
        survivors = {relation: with_short_names(by_type) for relation, by_type in self.survivors.items()}
        connected = {relation: with_short_names(by_type) for relation, by_type in self.connected.items()}
        renamed = {relation: with_short_names(by_type) for relation, by_type in self.renamed.items()}
        changes: dict[str, object] = {
            "nodes": with_short_names(self.nodes),
            "edges": with_short_names(self.edges),
            "connected": with_short_names(connected),
            "survivors": with_short_names(survivors),
            "renamed": with_short_names(renamed),
            "other_kind_of_id": [short_name(name) for name in self.other_kind_of_id],
            "at_hubs": with_short_names(self.at_hubs),
            "tables": self._tables_with_sums(),
        }
        if self.distinct:
            by_relation = with_short_names(self.distinct.by_relation)
            changes["distinct"] = self.distinct.model_copy(update={"by_relation": by_relation})
        return self.model_copy(update=changes)


class Recall(Frozen):
    """Recall@20 over the whole catalogue, on some of the edges that training did not see."""

    edges: int
    """Repeats count once. The figures below are None if there are no edges."""
    recall: float | None = None
    popular_recall: float | None = None
    """The same, when every source is given the targets with the most edges of that relation."""
    standard_error: float | None = None
    """Of `recall`, from the choice of the sample."""


class Forecast(Recall):
    """Recall on the newest edges, from what was known before them. "Popular" means recent best sellers."""

    days: float | None
    """How far back the newest edges reach, if any were scored."""
    half_life_days: float
    by_relation: dict[str, Recall]


class DayHits(NamedTuple):
    """The scored edges of one relation whose first row has this day, or one before the next in their list."""

    day: int | None
    """Since the epoch. It is None for the edges that have no time."""
    edges: int
    hits: int
    returning_edges: int
    """Those with an end that had edges in the run before. That is all of them if there was no such run."""
    returning_hits: int


class Holdout(Recall, Facts):
    """The facts of the step "score": how well the run recommends."""

    held_out: int
    """The rows of the input that were kept out of training."""
    seen_before: int
    """Held-out edges that are not scored, because an earlier night may have trained on them."""
    note: str | None = None
    """Why there is no score."""
    temperatures: dict[str, float] = Field(default_factory=dict)
    """The scale of the bias that was fitted for each relation, on other held-out edges than these."""
    newest: Forecast | None = None
    """This is None if the edges have no times."""
    by_relation: dict[str, Recall] = Field(default_factory=dict)
    by_source_degree: dict[str, Recall] = Field(default_factory=dict)
    by_target_degree: dict[str, Recall] = Field(default_factory=dict)
    by_seam: dict[str, Recall] = Field(default_factory=dict)
    """Edges "within" one partition, and "across" two."""
    by_day: dict[str, list[DayHits]] = Field(default_factory=dict)
    """By relation, for `runs.recall` to compare two runs by. Versions up to 0.4 did not count these."""
    rows: int = 0
    """Of the whole input, likewise."""
    inherited: bool = False
    """Whether all this is the last scored run's, as in a small refresh of version 0.4."""

    @property
    def breakdowns(self) -> dict[str, dict[str, Recall]]:
        return {
            "relation": self.by_relation,
            "source_degree": self.by_source_degree,
            "target_degree": self.by_target_degree,
            "seam": self.by_seam,
        }


class RunFacts(Facts):
    """The facts of the last step, `write_manifest`, whose blob "manifest" is what gets published."""

    nodes: int
    edges: int
    partitions: int
    digest: str
    drift: float | None
    """1 - the mean cosine with last night's vectors, over the nodes with edges, if the run continues one."""
    drift_by_type: dict[str, float] = Field(default_factory=dict)
    """The same, for each type that had enough nodes on both nights to tell."""
    moved: dict[str, Moved] = Field(default_factory=dict)
    """By type."""
    census: Census | None = None
    holdout: Holdout | None = None
    """This and the census are None for runs that were published before there was one."""
    follows: str | None = None
    """Only the ledger's `nights` have this: the run that it continued, if it raised no concern."""
