"""The methods that a `Run` has for these analyses. Each imports its work when it is called."""

import os
import tempfile
from abc import abstractmethod
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import date
from typing import TYPE_CHECKING, Self, Unpack

import xxhash

from graphquilt.analysis.edges import Edges, Reader
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.inputs.tables import Graph, Source
from graphquilt.pin import Pin
from graphquilt.published.export.options import ExportOptions, Screen, place_named
from graphquilt.published.format import Manifest
from graphquilt.published.ids import Id, Ids, check_counts, plain_ids
from graphquilt.published.search import exactness
from graphquilt.settings import InputSettings, validated

if TYPE_CHECKING:
    from graphquilt.analysis.compare import Comparison
    from graphquilt.analysis.explain import Explanation
    from graphquilt.analysis.groups import Groups
    from graphquilt.analysis.leaks import Trained
    from graphquilt.tabulating import How


class Analyses(Reader):
    digest: str
    manifest: Manifest

    @abstractmethod
    def __init__(self, home: str, run_id: str) -> None: ...

    @abstractmethod
    def _open_pin(self) -> Pin: ...

    def groups(
        self,
        type: str,
        seeds: Source | Ids | None = None,
        *,
        out: str | os.PathLike[str] | None = None,
        min_score: float | None = None,
        min_degree: int = 4,
        work: str | os.PathLike[str] | None = None,
        **how: Unpack["How"],
    ) -> "Groups":
        """The tight, isolated groups of three or more nodes of a type, such as fraud rings.

        >>> run.groups("shopper").to_pandas()
        >>> run.groups("shopper", seeds=[17])[0].ids

        Args:
            type: The type of the nodes.
            seeds: Find only the groups of these nodes, which is much faster and allows 1,000 members in
                place of about 120. Give a list of ids, a file with one on each line, or a table of nodes.
            out: A new folder or URL, to which the members are also written as Parquet.
            min_score: Leave out the groups that score less. By default 0.2, or 0.12 with seeds.
            min_degree: A node with fewer edges is in no group, unless it is a seed.
            work: A new place for a table of suspects, until that has been read. By default it is a temporary
                folder of this machine, so give one that the workers can reach if they are elsewhere.
            how: As `recommend_all` takes them.
        """
        from graphquilt.analysis import groups
        from graphquilt.published.export import places, removal
        from graphquilt.published.export.tasks import in_threads
        from graphquilt.runs.exporting.erasures import again_if_erased
        from graphquilt.runs.exporting.outputs import Outputs
        from graphquilt.runs.exporting.readers import ReadersWriter
        from graphquilt.tabulating import Wanted, tabulate

        if min_score is None:
            min_score = groups.USUAL_SCORE if seeds is None else groups.USUAL_SCORE_FROM_SEEDS
        screen = validated(Screen, {"min_score": min_score, "min_degree": min_degree})
        pin, kind = self._open_pin(), self.kind(type)
        pin.learn_of_erasures()
        exact = exactness(exact=how.get("exact"), approximate=how.get("approximate", False))
        say = _saying(progress=how.get("progress", True))
        search = groups.Search(self, kind, min_score, min_degree, say, exact)
        reading = how.get("reading") or pin.home.config.input
        given = None if seeds is None else search.read_seeds(seeds, reading)
        options = None
        if out is not None:
            asked = xxhash.xxh3_64_hexdigest(ascii([screen, given, exact is False]).encode())
            options = ExportOptions(place=place_named(out, self.id), types=(type,), groups=asked)
            places.prepare(options, self.id)

        def find() -> "Groups":
            erased = pin.erased
            if given is not None:
                found = search.around(given)
            else:
                with tempfile.TemporaryDirectory() as folder:
                    wanted = Wanted(kind, kind, groups.NEAREST, with_bias=False, screen=screen)
                    report = tabulate(pin, self, wanted, work or folder, **how)
                    suspects = groups.read_suspects(
                        places.open_place(place := place_named(work or folder, self.id))
                    )
                    removal.remove(place, self.id, self.digest)
                with suppress(GraphquiltError):  # A note of a place that is empty does no harm.
                    notes = Outputs(pin.ledger).noted(place)
                    Outputs(pin.ledger).drop(each for each in notes if not each.output.is_elsewhere)
                found = search.among(suspects)
                found.approximate, found.overlap = report.approximate, report.overlap
            if options:
                writer = ReadersWriter(
                    pin.home, pin.ledger, pin.blobs, pin.record, erased, options, in_threads(pin.blobs)
                )
                writer.write(given=found.as_file())
            return found

        return again_if_erased(pin.ledger.catalog, find, pin.learn_of_erasures) if options else find()

    def explain(
        self,
        type: str,
        a: Id,
        b: Id,
        edges: Graph,
        k: int = 10,
        *,
        progress: bool = True,
        reading: InputSettings | None = None,
    ) -> "Explanation":
        """The k rarest neighbours that two nodes share, and k other paths of up to four edges between them.

        A run keeps no edges, so give them as `embed` takes them. This process reads them four times.

        >>> run.explain("shopper", 17, 42, "graph").shared
        """
        from graphquilt.analysis.explain import Node, explain

        self.degrees(type, [a, b])  # This refuses an unknown id.
        first, second = (Node(type, id) for id in plain_ids(self.kind(type), [a, b]))
        say = _saying(progress=progress)
        given = Edges.of(edges, reading, self._open_pin().home, self, say)
        return explain(self, given, first, second, k, say)

    def compare(
        self,
        other: Self | str,
        on: Graph,
        since: str | date,
        *,
        until: str | date | None = None,
        k: int = 20,
        sources: int = 20_000,
        approximate: bool = False,
        exact: bool | None = None,
        progress: bool = True,
        reading: InputSettings | None = None,
    ) -> "Comparison":
        """Score this run and a second on the same later edges, by Recall@k, with a paired standard error.

        >>> run.compare("more-effort", on="lake", since="2027-01-05").overall

        Args:
            other: The second run, or its ID in this home.
            on: Edges with times, as `embed` takes them. This process reads them at least twice.
            since: The edges from this time on are to be foreseen, so neither run may have had any.
                A target that a source had before, in the same relation, is neither offered nor counted.
            until: Edges at this time or later are left out.
            k: How long each list is.
            sources: How many of each type's sources that have later edges are drawn.
            approximate: As for `recommend`.
            exact: Likewise.
            progress: Whether to say how it is going.
        """
        from graphquilt.analysis.compare import compare

        home = self._open_pin().home
        if isinstance(other, str):
            other = self.__class__(home.location, other)
        window = validated(InputSettings, {"since": str(since), "until": until})
        assert window.since
        check_counts(k=k, sources=sources)
        if window.until and window.until <= window.since:
            raise UsageError(f"until must be later than since, found {until} and {since}")
        say = _saying(progress=progress)
        ours = Edges.of(on, reading, home, self, say, until=window.until)
        edges = ours.also_for(Edges.of(ours.graph, reading, home, other, say))
        trained = [each for run in (self, other) for each in run._with_forebears()]
        exact = exactness(exact=exact, approximate=approximate)
        return compare((self, other), edges, window.since, k, sources, say, trained, exact=exact)

    def _with_forebears(self) -> "Iterator[Trained]":
        """Its vectors also hold what the runs that it continues had learnt."""
        from graphquilt.analysis.leaks import Trained

        pin = self._open_pin()
        run: Analyses | None = self
        while run:
            record, earlier = run._open_pin().record, None
            if record.builds_on:
                with suppress(UsageError):  # It is gone, or its ID now names a run without vectors.
                    found = self.__class__(pin.home.location, record.builds_on)
                    earlier = found if found._open_pin().record.order < record.order else None
            yield Trained(run, record, self.id, continues_unknown=bool(record.builds_on and not earlier))
            run = earlier


def _saying(*, progress: bool) -> Callable[[str], None]:
    from graphquilt.progress import say

    return say if progress else lambda _: None
