"""The records that the catalog keeps about runs. Older versions wrote some, so fields keep their names.

Times are seconds since the epoch. Those of receipts and history entries are on the run's own timeline, which
begins at its snapshot and is advanced by each leader's monotonic clock. So a machine whose wall clock is
wrong cannot distort them.
"""

import resource
import time
from pathlib import PurePosixPath
from typing import Final, Literal, NamedTuple, Self, TypeAlias, TypedDict, Unpack

from pydantic import Field, ValidationError

from graphquilt.dataflow.tasks import Result, RunSpec, Stage
from graphquilt.errors import RefusedError, brief
from graphquilt.pipeline.facts import Census, Foreseen, RunFacts
from graphquilt.runs.dates import Date, date_of_id, moment, parse_date
from graphquilt.settings import CheckSettings, Frozen
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.formats import OVERLAY, SIGNATURES, STEP_INPUT
from graphquilt.upgrade import doubts

State: TypeAlias = Literal["running", "published", "held", "refused", "failed", "cancelled"]

CENSUS_STEP: Final = "census"
"""The step that counts the graph. It has one task, whose facts are a `Census`."""
PUBLISHING_STEPS: Final = ("publish", "write_queries", "write_directory")
"""They write nearly all the bytes that a run publishes."""
SPACE_PREFIX: Final = "run-"
_CHECKSUM_DIGITS: Final = 16


class TaskId(NamedTuple):
    step: str
    number: int
    segment: int = 0
    """This is 0, except in the records of version 0.2, which trained a long partition in several parts."""

    def __str__(self) -> str:
        return f"{self.step}/{self.number}"


class Cost(Frozen):
    """What a piece of work cost, as measured by the process that did it."""

    started: float
    seconds: float
    cpu_seconds: float
    peak_rss: int = 0

    @property
    def ended(self) -> float:
        return self.started + self.seconds


class Stopwatch:
    """Measures what this process does from now on."""

    def __init__(self) -> None:
        self.started = time.time()
        self._began = time.monotonic()
        self._cpu = time.process_time()

    def cost(self) -> Cost:
        return Cost(
            started=self.started,
            seconds=round(time.monotonic() - self._began, 6),
            cpu_seconds=round(time.process_time() - self._cpu, 4),
            peak_rss=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
        )


class Receipt(Frozen):
    """Records that a task is done and its blobs are stored. It never changes once written."""

    task: TaskId
    result: Result
    worker: str
    cost: Cost
    keeps: tuple[str, ...] = ()
    """Which of the result's blobs stay for as long as the run does."""

    def kept(self) -> list[BlobRef]:
        return [self.result.blobs[name] for name in self.keeps]


class HistoryEntry(NamedTuple):
    """One event in a run's history. The history is for people and tests, and no run resumes from it."""

    time: float
    kind: Literal["started", "raced", "failed", "worker lost", "coordinator"]
    """These words are stored, so they stay: a "coordinator" entry means that a driver took over."""
    machine: str
    task: TaskId | None = None


class RunOptions(Frozen):
    """The options that a run was submitted with, beyond its `RunSpec`, which alone decides the vectors."""

    fresh: bool = False
    """Whether the run neither continues the current one nor is compared with it."""
    forget: bool = False
    """Whether it was asked to forget, due or not."""
    reread: bool = False
    """Whether it does without the last run's cache."""
    promote: bool = True
    date: str | None = None
    """As `--date` gave it."""
    window: int | None = None
    """In seconds."""
    backfill: bool = False
    until: int | None = None
    """The end that those two put to its edges."""
    ends_with_edges: bool = False
    """Whether that was taken from the newest edge, since nothing stated it."""
    deadline: float | None = None
    """The seconds that it may take, from when it was submitted or resumed."""
    timed_from: float | None = None
    """If its ID was repeated: when those began, by that client's wall clock."""
    checks: CheckSettings = Field(default_factory=CheckSettings.model_construct)
    flags: tuple[str, ...] | None = None
    """The settings that were given as flags, and not in graphquilt.toml. Version 0.3 did not record them."""


def normalised(source: str) -> str:
    """A path or URL in the form in which two are compared, so that `./graph/` is the same as `graph`."""
    return str(PurePosixPath(brief(source)))


class PastRun(Frozen):
    """What is remembered of a run before and after it has a record, so that old input is recognised."""

    input_order: int
    fingerprint: str
    """This is empty if no snapshot was recorded."""
    id_is_free: bool
    """Whether its ID may be used again, as it may if it was stopped by bad input or was never queued."""
    data_order: int | None = None
    content: str = ""
    rows: str = ""
    source: str = ""
    published: bool = False
    cancelled: bool = False
    """Whether it was cancelled before it could be queued."""
    spaces: tuple[str, ...] = ()
    """Those in which its snapshot was begun, until it is queued."""

    @classmethod
    def begun(cls, order: int, source: str) -> Self:
        return cls(input_order=order, fingerprint="", id_is_free=True, source=normalised(source))

    @classmethod
    def of(cls, run: "RunRecord", *, id_is_free: bool = False) -> Self:
        return cls(
            input_order=run.input_order,
            fingerprint=run.spec.snapshot.fingerprint,
            id_is_free=id_is_free,
            data_order=run.data_order,
            content=run.spec.snapshot.content,
            rows=run.rows,
            source=run.place,
            published=run.state == "published",
        )

    def input_hashes(self) -> set[str]:
        """Version 0.4 added a hash of the files' footers to that of the rows."""
        return {self.fingerprint, self.content, self.rows[:_CHECKSUM_DIGITS]} - {""}


class RunOutline(Frozen):
    """As much of a record that this version cannot read as retention needs in order to do it no harm."""

    space: str = ""
    continues: str | None = None

    @classmethod
    def of(cls, record: bytes) -> Self:
        try:
            return cls.model_validate_json(record, extra="ignore")
        except ValidationError:
            return cls()


class Silence(Frozen):
    """Of the first run to have a relation's newest edge: the time that it `stated`, and its `newest_edge`."""

    stated: int | None
    newest_edge: int | None


class Step(Frozen):
    """One of the steps that are laid on a night: see `runs.steps`."""

    id: str
    night: str
    number: int
    """The night's first step is 1."""
    turns: tuple[tuple[int, int], ...]
    """The `Line.turns` under which it and those before it were made, each with the first number under it."""
    digest: str
    contents: BlobRef
    nodes: int
    edges: int
    set_aside: int
    """These two count the rows since the night."""
    reason: str | None
    """Why this step set some aside."""
    latest: int
    """The time of the newest of those rows that is believed."""
    stray: int | None = Field(default=None, exclude_if=lambda time: time is None)
    """That of the latest, if one's date was too late to be believed."""
    skipped: int = Field(default=0, exclude_if=lambda rows: not rows)
    """How many bad rows the steps have skipped."""
    followed: bool
    """Whether `follow` made it. Otherwise `run --incremental` did."""
    made: float
    erased: str = Field(default="", exclude_if=lambda digest: not digest)
    """The digest of the list of erased nodes when it was made."""

    def leads_to(self, other: "Step | None") -> bool:
        if other is None or other.number < self.number:
            return False
        return self.turns == tuple(turn for turn in other.turns if turn[1] <= self.number)


class Line(Frozen):
    """The steps of one night."""

    last: Step | None = None
    dropped: tuple[Step, ...] = ()
    """Those that were the last until a rollback."""
    turns: int = 0
    """How often it has gone back."""

    @property
    def ends(self) -> list[Step]:
        return [step for step in (self.last, *self.dropped[::-1]) if step]

    @property
    def turns_of_next(self) -> tuple[tuple[int, int], ...]:
        turns, number = (self.last.turns, self.last.number) if self.last else ((), 0)
        return turns if turns and turns[-1][0] == self.turns else (*turns, (self.turns, number + 1))

    def back_to(self, step: Step | None) -> "Line":
        if step == self.last:
            return self
        dropped = tuple(end for end in self.ends[::-1] if not end.leads_to(step))
        return Line(last=step, dropped=dropped, turns=self.turns + 1)


class Dates(TypedDict):
    """What an output says of the times that its run knew."""

    date: str | None
    window: str | None
    newest_edge: str | None


class RunRecord(Frozen):
    """Everything about one run, apart from its receipts, its history and its progress."""

    id: str
    order: int
    """A number from a counter, taken just before the snapshot. It tells which of two snapshots is newer."""
    first_submitted: int | None = None
    """The `order` of an earlier run that had the same input, ID or source, if there was one."""
    data_first_submitted: int | None = None
    """The same, for the input alone. An ID or a path may be used for new data, so they give only a guess."""
    space: str
    """The space of its first snapshot, which prefixes its other spaces. Unlike an ID, it is never reused."""
    spec: RunSpec
    code_version: str
    """The version of the pipeline that produced all its receipts."""
    restarts: int = 0
    """How often it was started again from its snapshot, by a replan or under another code version.

    Each start has receipts and spaces of its own, so a late write from an earlier start can do no harm.
    """
    restarted: str | None = None
    """Says why it was started again, each time that it was."""
    partitions: int
    continues: str | None = None
    """The ID of the run that it was submitted to continue. It stays if a replan starts from nothing."""
    continued_lineage: str | None = None
    """That run's `lineage`."""
    borrows_from: str | None = None
    """The ID of the run whose copies of unchanged files its snapshot may use."""
    snapshot_cost: Cost
    terms: RunOptions = RunOptions()

    state: State = "running"
    reason: str | None = None
    compared_with: str | None = None
    """The ID of the run that was current when it completed."""
    last_date: str | None = None
    """The date of that run, or of the last before it that had one."""
    silent_since: int | None = None
    """If it brought no newer edge than that run, the time `stated` by the first to have the newest one."""
    silences: dict[str, Silence] = Field(default_factory=dict)
    """Likewise for each dated relation that brought no newer edge, by its `short_name`."""
    lags: dict[str, dict[str, int]] = Field(default_factory=dict)
    """By relation and `Log.feed`: the days by which a table ends before the others while it gains rows."""
    last_foreseen: dict[str, Foreseen] = Field(default_factory=dict)
    undecided: dict[str, Foreseen] = Field(default_factory=dict)
    """Both are the `recall.Leads` of the runs before it."""
    concerns: tuple[str, ...] = ()
    """Why it was not made current when it completed. They stay if it is promoted."""
    exit_code: int = 0
    bad_input: bool = False
    """Whether it failed because of its input. Other mistakes, such as wrong keys, have the same exit code."""
    file_changed: bool = Field(default=False, exclude_if=lambda has: not has)
    """Whether that was only a file which had gone or changed since the snapshot."""
    ended: float | None = None
    manifest: BlobRef | None = None
    axes_from: BlobRef | None = Field(default=None, exclude_if=lambda manifest: not manifest)
    """The manifest of another run, whose axes an upgrade has given it. That run stays while this one does."""
    facts: RunFacts | None = None
    cache: BlobRef | None = None
    """The index of what it has left for the next run, until retention gives that up."""
    made_room: bool = False
    """It has failed, and has given up its scratch and its snapshot for another run."""
    drafts_given_up: int = Field(default=0, exclude_if=lambda count: not count)
    """How often it then gave up the blobs of its `PUBLISHING_STEPS` too. Each time they get new spaces, so a
    late sweep cannot take what it publishes after all."""
    rolled_back: bool = False
    """It was published, and a rollback has left it behind."""
    retired: bool = False
    """Retention has chosen it for deletion. It admits no new readers, and goes once the old ones leave."""
    step: Step | None = Field(default=None, exclude_if=lambda step: not step)
    """No stored record has one: see `at`."""

    def at(self, step: Step | None, line: Line) -> Self:
        """A night's record as it is for those who read it at this step."""
        if step is None:
            return self
        assert self.facts, "only a complete run has steps"
        counts = {"digest": step.digest, "nodes": step.nodes, "edges": self.facts.edges + step.edges}
        is_left = self.rolled_back or not step.leads_to(line.last)
        changes = {"id": step.id, "facts": self.facts.model_copy(update=counts), "rolled_back": is_left}
        exit_code = RefusedError.exit_code if is_left else 0
        return self.model_copy(update=changes | {"step": step, "exit_code": exit_code})

    @property
    def night(self) -> str:
        return self.step.night if self.step else self.id

    @property
    def contents(self) -> BlobRef:
        """The blob that names all that a reader needs."""
        assert self.manifest, "only a complete run has vectors"
        return self.step.contents if self.step else self.manifest

    @property
    def erased(self) -> tuple[str, str]:
        """Digests of the list: of the nodes that it lacks, and of those that no reader of it was given.

        Once its line has turned, a step may have had readers under the same ID before it was made again.
        """
        is_the_first = self.step and not any(turn for turn, _ in self.step.turns)
        own = self.step.erased if self.step and is_the_first else ""
        return self.spec.snapshot.erased, own or self.spec.snapshot.erased

    @property
    def overlay_space(self) -> str:
        return self.space + OVERLAY

    @property
    def step_input_space(self) -> str:
        """Readers may not see it, and it is emptied once the night is no longer current."""
        return self.space + STEP_INPUT

    @property
    def has_vectors(self) -> bool:
        return self.state in ("published", "held")

    @property
    def is_accepted(self) -> bool:
        """Whether it is current, or was until a later run took its place."""
        return self.state == "published" and not self.rolled_back

    @property
    def is_deliverable(self) -> bool:
        """Whether its own export is due: it is accepted, or it is a backfill that raised no concern."""
        return self.is_accepted or (self.state == "held" and self.terms.backfill and not self.concerns)

    @property
    def awaits_decision(self) -> bool:
        return self.state == "held" and not self.is_deliverable

    @property
    def date(self) -> Date | None:
        """The date that was stated, by `--date` or by its ID, as the version that made the run read it."""
        if self.terms.date:
            return parse_date(self.terms.date)
        return date_of_id(self.night) or date_of_id(doubts.as_read_then(self.night, self.code_version))

    @property
    def axes(self) -> BlobRef:
        """The manifest that decides its reduced vectors."""
        assert self.manifest, "only a complete run has axes"
        return self.axes_from or self.manifest

    @property
    def census(self) -> Census | None:
        return self.facts.census if self.facts else None

    @property
    def newest_edge(self) -> int | None:
        """The time of its latest edge that is believed, once it is complete."""
        return self.census.end if self.census else None

    @property
    def reach(self) -> int | None:
        """The same, with any steps."""
        if self.step and self.newest_edge is not None:
            return max(self.newest_edge, self.step.latest)
        return self.newest_edge

    @property
    def dates(self) -> Dates:
        """A step goes beyond its night's date and window."""
        since, until = self.spec.snapshot.since, None if self.step else self.spec.snapshot.until
        window = "/".join(".." if end is None else str(moment(end)) for end in (since, until))
        return Dates(
            date=str(self.date) if self.date and not self.step else None,
            window=None if since is None and until is None else window,
            newest_edge=None if self.reach is None else str(moment(self.reach)),
        )

    @property
    def moment(self) -> int | None:
        """The time that it stands for."""
        return self.date.end if self.date else self.newest_edge

    @property
    def stated(self) -> int | None:
        """The time that it was asked to reach: by its date, or else by `until` or `as_of`."""
        if self.date:
            return self.date.end
        as_of = self.spec.settings.as_of
        return self.spec.snapshot.until or (int(as_of.timestamp()) if as_of else None)

    @property
    def turned(self) -> str | None:
        """Completes "it ...", if the run that it set out from was too late to be continued."""
        if not (self.spec.previous_is_later and self.spec.previous):
            return None
        return f"started fresh, so as to know nothing after its end, and was turned onto run {self.continues}"

    @property
    def forgot(self) -> bool:
        """Whether it was trained from nothing, so as to leave no trace of erased rows."""
        return self.spec.forgets and self.facts is not None

    @property
    def has_jumped_in_place(self) -> bool:
        """Whether it forgot, on what is surely the graph of the run before. Its drift then says nothing."""
        return self.forgot and not (self.census and self.census.may_be_another_graph)

    @property
    def is_resumable(self) -> bool:
        return self.state in ("running", "failed")

    @property
    def has_snapshot(self) -> bool:
        return self.is_resumable and not self.made_room

    @property
    def input_order(self) -> int:
        return self.first_submitted or self.order

    @property
    def data_order(self) -> int:
        return self.data_first_submitted or self.order

    @property
    def place(self) -> str:
        return normalised(self.spec.snapshot.place or self.spec.snapshot.source)

    @property
    def rows(self) -> str:
        """A hash of its input that no format or order changes. It is empty until the run is complete."""
        return self.census.checksum if self.census else ""

    def input_hashes(self) -> set[str]:
        """Hashes of its input. Two runs with one in common have the same data. Older ones have only one."""
        return {self.spec.snapshot.fingerprint, self.spec.snapshot.content, self.rows} - {""}

    @property
    def builds_on(self) -> str | None:
        """The ID of the run whose vectors this one really starts from, or whose space it is to keep."""
        if self.spec.previous_is_later:
            return None
        return self.continues if self.spec.previous and self.spec.continuation != "none" else None

    @property
    def lineage(self) -> str:
        """A name that runs share if their vectors are comparable, because each followed on from another."""
        drift = self.facts.drift if self.facts and self.builds_on else None
        followed_on = drift is not None and (self.has_jumped_in_place or drift <= self.terms.checks.max_drift)
        return self.continued_lineage if followed_on and self.continued_lineage else self.space

    def shares_lineage_with(self, other: "RunRecord") -> bool:
        """Whether it continues `other`, or a run whose vectors are comparable with those of `other`."""
        return self.continues == other.id or self.continued_lineage == other.lineage

    @property
    def work_space(self) -> str:
        """The prefix of the receipts and the spaces of the latest start."""
        return f"{self.space}-{self.restarts}" if self.restarts else self.space

    def space_of(self, step: str) -> str:
        """Each step has its own space, so freeing its scratch cannot delete an equal blob of another step."""
        if step == "write_queries":  # It has no scratch, and stores of 0.6 open no other space to readers.
            step = "publish"
        draft = self.drafts_given_up if step in PUBLISHING_STEPS else 0
        return f"{self.work_space}-{step}" + (f"-{draft}" if draft else "")

    def spaces_given_up(self) -> set[str]:
        """Those of the drafts. Its receipts may name them until it is driven again."""
        drafts = range(self.drafts_given_up * self.is_resumable)
        spaces = {self.changed(drafts_given_up=n).space_of(step) for n in drafts for step in PUBLISHING_STEPS}
        return spaces | {space + SIGNATURES for space in spaces}

    @property
    def snapshot_space(self) -> str:
        return self.spec.snapshot.listing.space

    @property
    def next_snapshot_space(self) -> str:
        """Where its snapshot goes if it is resumed after it has made room."""
        return f"{self.space}.{self._snapshots_given_up + 1}"

    def snapshot_spaces(self) -> set[str]:
        """The spaces that its snapshot has had, including the present one."""
        later = range(1, self._snapshots_given_up + 1)
        return {self.space, *(f"{self.space}.{generation}" for generation in later)}

    @property
    def _snapshots_given_up(self) -> int:
        return int(self.snapshot_space.partition(".")[2] or 0)

    def owns(self, space: str) -> bool:
        return space.startswith(self.space)

    def changed(self, **changes: Unpack["RecordChanges"]) -> Self:
        return self.model_copy(update=changes)


class RecordChanges(TypedDict, total=False):
    """The fields of a `RunRecord` that may change. A record stores any field, so only types catch a slip."""

    first_submitted: int | None
    data_first_submitted: int | None
    spec: RunSpec
    code_version: str
    restarts: int
    restarted: str
    partitions: int
    continues: str
    continued_lineage: str
    terms: RunOptions
    state: State
    reason: str | None
    compared_with: str | None
    last_date: str | None
    silent_since: int | None
    silences: dict[str, Silence]
    lags: dict[str, dict[str, int]]
    last_foreseen: dict[str, Foreseen]
    undecided: dict[str, Foreseen]
    concerns: tuple[str, ...]
    exit_code: int
    bad_input: bool
    file_changed: bool
    ended: float | None
    manifest: BlobRef
    facts: RunFacts
    cache: BlobRef | None
    borrows_from: None
    made_room: bool
    drafts_given_up: int
    rolled_back: bool
    retired: bool


class StepProgress(Frozen):
    """The receipts of one step, summed up."""

    name: str
    stage: Stage
    tasks: int
    done: int = 0
    started: float | None = None
    ended: float | None = None
    """When the latest of its tasks ended."""
    seconds: float = 0
    cpu_seconds: float = 0
    median_task_seconds: float = 0
    max_task_seconds: float = 0
    peak_rss: int = 0
    bytes_written: int = 0
    redone: int = 0
    """How often a finished task ran again, because its blobs were lost. The sums above leave that out."""
    redone_cpu_seconds: float = 0


class Progress(Frozen):
    """A summary of a run's receipts. It stays small however large the run is, so it can be polled."""

    steps: tuple[StepProgress, ...] = ()
    waiting_for: str | None = None
    disputed: tuple[TaskId, ...] = ()
    """The tasks that have given several results. Whoever resumes the run needs two machines for each."""
    disproved: str | None = None
    """Why the run can never be published: its saved partitions were made from a wrong result."""
    may_start_again: bool = False
    """It has failed for want of lost blobs. If it is repeated without them, its saved partitions may go."""
