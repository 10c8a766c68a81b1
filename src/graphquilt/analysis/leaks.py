"""Making sure that a run has had none of the edges that it is to foresee.

A run records its latest time, and the relations that have edges without one. For those, we go by the checksum
that it keeps of each node's edges. If a source's earlier edges add up to that, it had no later one.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from graphquilt.analysis.edges import EdgeKind, Edges, Reader, degrees_or_zero
from graphquilt.errors import BadInputError, UsageError
from graphquilt.kernels.columns import I64
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.keys import Keys
from graphquilt.method import signatures
from graphquilt.pipeline.facts import short_name
from graphquilt.published.directory import read_shard
from graphquilt.published.ids import Id, id_array
from graphquilt.runs.records import RunRecord
from graphquilt.upgrade.checksums import seed_of_checksums

_ARC = np.dtype([("node", np.int64), ("time", np.float64), ("relation", np.int64), ("hash", np.int64)])


class Trained(NamedTuple):
    """A run that is scored, or one whose vectors that has continued."""

    run: Reader
    record: RunRecord
    scored: str
    """The ID of the former."""
    continues_unknown: bool
    """Whether it continued a run that is no longer kept."""

    def require_end_before(self, since: datetime) -> None:
        census, until = self.record.census, self.record.spec.snapshot.until
        ends = [self.run.manifest.latest, self.record.newest_edge, census.last_time if census else None]
        ends += [self.record.step.latest, self.record.step.stray] if self.record.step else []
        if (latest := max(end for end in ends if end is not None)) >= since.timestamp():
            when = f"up to {datetime.fromtimestamp(latest, UTC).isoformat()}"
        elif (
            census
            and census.stray_times
            and census.last_time is None
            and (until or np.inf) > since.timestamp()
        ):
            when = "that are dated long after its others"
        else:
            return
        raise UsageError(
            f"{self._name} has had edges {when}, which would flatter it. "
            "Give a later time, or make the runs with --until and --fresh"
        )

    def require_only_earlier(
        self, edges: Edges, since: datetime, sources: Mapping[EdgeKind, Collection[Id]]
    ) -> None:
        """Among the edges that it had without times. These sources have later ones."""
        doubtful = self._doubtful(edges, sources)
        if doubtful and self.continues_unknown:
            raise BadInputError(
                f"{self._name} has edges without times, and continues a run that is no longer kept, which "
                "may have seen the later ones. Make the run with --fresh, or with times"
            )
        for type, arcs in self._earlier_arcs(edges, since, doubtful).items():
            ids = doubtful[type]
            degrees = np.column_stack([self.run.degrees(type, ids, name) for name in self.run.relations])
            of_each = np.split(arcs, np.searchsorted(arcs["node"], np.arange(1, len(ids))))
            for id, own, counts, checksum in zip(
                ids, of_each, degrees, self._checksums(type, ids), strict=True
            ):
                if not _account_for(own, counts, checksum):
                    raise BadInputError(
                        f"{self._name} has edges without times, and its edges of {type} {id.as_py()!r} are "
                        "not the earlier ones that were given, so it may have seen the later ones. "
                        "Give all its edges, in every relation, or make the run with times and --until"
                    )

    @property
    def _name(self) -> str:
        continued = "" if self.scored == self.run.id else f", which {self.scored} continues,"
        return f"run {self.run.id}{continued}"

    @property
    def _undated_relations(self) -> list[str]:
        """Those that may have edges without a time."""
        census = self.record.census
        if census and census.undated is not None:
            return [name for name in self.run.relations if short_name(name) in census.undated]
        tables = [each for each in census.tables if each.had_edges] if census else []
        return [] if self.run.manifest.has_queries and len(tables) == 1 else list(self.run.relations)

    def _doubtful(self, edges: Edges, sources: Mapping[EdgeKind, Collection[Id]]) -> dict[str, pa.Array]:
        """By type, the sources that may have had a later edge, if only under another relation's name."""
        undated = self._undated_relations
        by_type = defaultdict[str, set[Id]](set)
        for (type, relation, _), ids in sources.items():
            if type in self.run.types and (relation in undated or relation not in self.run.relations):
                by_type[type].update(ids)
        doubtful = {}
        for type, ids in by_type.items():
            listed = id_array(edges.types[type], sorted(ids))
            has_some = np.any([degrees_or_zero(self.run, type, listed, name) for name in undated], axis=0)
            if has_some.any():
                doubtful[type] = listed.filter(has_some)
        return doubtful

    def _earlier_arcs(
        self, edges: Edges, since: datetime, nodes: dict[str, pa.Array]
    ) -> dict[str, NDArray[np.void]]:
        """Those of these nodes, in both directions, by node and then by time."""
        found = {type: [np.empty(0, _ARC)] for type in nodes}
        for kind, table in edges._replace(erased_by=self.record.spec.snapshot.erased).read() if nodes else ():
            ends = ("src", kind.src_type), ("dst", kind.dst_type)
            seed = seed_of_checksums(kind.relation, self.record.spec.settings, self.record.code_version)
            for is_backward, ((own, type), (other, other_type)) in enumerate([ends, ends[::-1]]):
                if type in nodes and kind.relation in self.run.relations:
                    some = table.filter(pc.is_in(table[own], nodes[type]))
                    tails, heads = _hashes(type, some[own]), _hashes(other_type, some[other])
                    arcs = np.empty(len(some), _ARC)
                    arcs["node"] = pc.index_in(some[own], nodes[type])
                    arcs["time"] = some["time"] if "time" in some.column_names else -np.inf
                    arcs["relation"] = self.run.relations.index(kind.relation)
                    arcs["hash"] = _checksums_of_arcs(seed, tails, heads, is_backward)
                    found[type].append(arcs[(arcs["time"] < since.timestamp()) & (tails != heads)])
        return {type: np.sort(np.concatenate(arcs)) for type, arcs in found.items()}

    def _checksums(self, type: str, ids: pa.Array) -> I64:
        blobs, manifest = self.run.blobs, self.run.manifest
        keys = Keys.of(np.full(len(ids), manifest.type_names.index(type), np.int32), ids)
        numbers, _ = manifest.locate(keys)
        checksums = np.zeros(len(ids), np.int64)
        for number in np.unique(numbers).tolist():
            shard, asked = manifest.shards[number], np.flatnonzero(numbers == number)
            if shard.signatures.count > 1:  # Early versions kept none, and nothing then accounts for a node.
                [stored] = blobs.read_sections([(shard.signatures, 1)])
                rows = read_shard(blobs, shard, number).keys.find(keys.take(asked))
                checksums[asked] = np.frombuffer(stored, np.int64)[rows]
        return checksums


def _account_for(arcs: NDArray[np.void], degrees: I64, checksum: I64) -> bool:
    """Whether a node had some span of these arcs, which are in order of time, with or without the repeats."""
    _, firsts = np.unique(arcs["hash"], return_index=True)
    _, lasts = np.unique(arcs["hash"][::-1], return_index=True)
    readings = arcs, arcs[np.sort(firsts)], arcs[::-1][np.sort(lasts)][::-1]
    return not all(signatures.have_other_edges(_sums(some, degrees), checksum).all() for some in readings)


def _sums(arcs: NDArray[np.void], degrees: I64) -> I64:
    """For each time at which a run may have ended, the checksum of so many last arcs of each relation."""
    ends = np.unique(arcs["time"])
    sums = np.zeros(len(ends), np.int64)
    for relation in np.flatnonzero(degrees):
        own = arcs[arcs["relation"] == relation]
        running = np.append(0, own["hash"].cumsum())
        stops = np.searchsorted(own["time"], ends, "right")
        ends, sums, stops = (each[stops >= degrees[relation]] for each in (ends, sums, stops))
        sums += running[stops] - running[stops - degrees[relation]]
    return sums


def _hashes(type: str, ids: pa.ChunkedArray) -> I64:
    return Keys.of(np.zeros(len(ids), np.int32), ids.combine_chunks()).hashes([type])


@kernel("i8[::1](i8, i8[::1], i8[::1], i8)")
def _checksums_of_arcs(seed: int, tails: I64, heads: I64, is_backward: int) -> I64:
    """The weights are left out, since they do not change the bits that are compared."""
    seeds, signed, checksums = np.full_like(tails, seed), np.empty_like(tails), np.empty_like(tails)
    kinds = np.full(len(tails), is_backward, np.int32)
    signatures.of_arcs(seeds, tails, heads, kinds, np.zeros_like(kinds), signed, checksums)
    return checksums
