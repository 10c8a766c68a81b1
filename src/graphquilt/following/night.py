"""What a step needs of the night that it builds on."""

import math
import time
from functools import cached_property

import numpy as np

from graphquilt.following.pages import PUBLISHED, Pages
from graphquilt.inputs.arrivals import INSTANT, Times
from graphquilt.inputs.roster import ANY_TIME
from graphquilt.inputs.spans import Span
from graphquilt.kernels.columns import F32, F64, I32, I64
from graphquilt.kernels.keys import Keys, hash_ranges
from graphquilt.method import spring
from graphquilt.method.recency import DAY, UNDATED
from graphquilt.method.spring import Nodes, Records, Rows
from graphquilt.method.weights import Moments, Tempering
from graphquilt.pipeline.index.labels import TimesRead
from graphquilt.pipeline.index.stray_times import Milestones, end_of_log
from graphquilt.published.directory import read_buckets
from graphquilt.published.format import Manifest, gather_codes
from graphquilt.published.lookup import hits_in_buckets
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs

OLDEST_NIGHT = 2 * DAY
"""New nodes keep their head start until the next night, and after some days they would flood the lists."""
_CLOCKS_DIFFER = 3600
_SAMPLED_BUCKETS = 64
_DEGREES = 17
"""Nodes with so many edges or more have much the same base bias."""


class Night:
    def __init__(self, blobs: Blobs, record: RunRecord, pages: Pages) -> None:
        self._blobs, self._pages = blobs, pages
        self.name = f"{record.work_space} {record.contents.digest}"
        pages.turn_to(self.name)
        self.record = record
        self.manifest = Manifest.read(blobs, record.contents)
        self.edges = max(record.facts.edges if record.facts else 0, 1)
        self.end = record.newest_edge if self.manifest.has_queries else None
        last = record.census.last_time if record.census else None
        since = record.spec.snapshot.since
        end = math.inf if self.end is None else self.end
        recorded = self.manifest.statistics.get("times")
        read = TimesRead.model_validate(recorded) if recorded else TimesRead.of([])
        by_split = [Span(each[0], each[1] + 1 - INSTANT) if each else ANY_TIME for each in read.by_split]
        self.times = Times(
            -math.inf if since is None else since, end, end if last is None else max(end, last), by_split
        )
        self.marks = read.marks

    def believed_end(self, before: int, times: I64, marks: Milestones) -> int:
        """With these rows, in order of time, which the `marks` include. Later dates count as none.

        A day's first rows would look like strays. So until the next night is overdue, the clock decides.
        """
        trusted = max(before, min((self.end or UNDATED) + OLDEST_NIGHT, int(time.time()) + _CLOCKS_DIFFER))
        if len(times) and times[-1] > trusted:
            trusted = max(trusted, end_of_log([marks], trusted).time)
        return int(times[times <= trusted].max(initial=before))

    def counted(self, nodes: Nodes, rows: Rows) -> Nodes:
        now = self.manifest.popular_as_of
        return spring.counted(
            nodes, rows, UNDATED if now is None else now, self.manifest.ranking.half_life_days
        )

    def look_up(self, keys: Keys, hashes: I64, records: Records) -> Nodes:
        """Fill these blank records, and tie them to their springs. A new node has the row -1."""
        manifest = self.manifest
        records["row"], records["partition"] = -1, hash_ranges(hashes, manifest.partition_count)
        if self._pages.are_whole(manifest):
            slots = self._pages.table.find(keys, hashes)
            at = np.flatnonzero(slots >= 0)
            found = self._pages.table.read(slots[at])
        else:
            self._pages.note_lookups(len(keys), self._blobs, manifest)
            at, found = self._from_the_directory(keys)
        for field in "partition", "table", "row", "vector", "query", "base_bias":
            records[field][at] = found.records[field]
        lengths = np.zeros(len(keys), np.int64)
        lengths[at] = found.lengths
        nodes = Nodes(records, found.counts, lengths)
        spring.tie(nodes, hashes, UNDATED if self.end is None else self.end)
        return nodes

    def _from_the_directory(self, keys: Keys) -> tuple[I64, Nodes]:
        """Which of the keys it has, and their nodes."""
        blobs, manifest = self._blobs, self.manifest
        known = np.flatnonzero(keys.types < len(manifest.types))
        places, found = [known[:0]], [Nodes(np.empty(0, PUBLISHED), np.empty(0, spring.COUNT), known[:0])]
        for stored, entries, asked, hits in hits_in_buckets(
            blobs, manifest, keys.take(known), with_degrees=True
        ):
            base_bias, degrees, popularity = stored.counts()
            records, degrees = np.zeros(len(hits), PUBLISHED), degrees.take(hits)
            records["table"], records["row"] = entries.tables[hits], entries.rows[hits]
            records["partition"], records["base_bias"] = entries.partitions[hits], base_bias[hits]
            places.append(known[asked])
            found.append(
                Nodes(records, spring.counts_of(degrees, popularity.take(hits)), degrees.relation_counts)
            )
        order = np.argsort(at := np.concatenate(places))
        nodes = Nodes.joined(found).take(order)
        rows = nodes.records["table"].copy(), nodes.records["row"].copy()
        nodes.records["vector"] = nodes.records["query"] = gather_codes(blobs, manifest.vector_tables, *rows)
        if manifest.has_queries:
            nodes.records["query"] = gather_codes(blobs, manifest.query_tables, *rows)
        return at[order], nodes

    def usual_base_bias(self, types: I32, degrees: I64) -> F32:
        """For new nodes."""
        cells = types.clip(max=len(self.manifest.types)), degrees.clip(max=_DEGREES)
        return np.asarray(self._base_biases[cells])

    @cached_property
    def _base_biases(self) -> F32:
        """The means of a sample, by type and degree. Where that is thin, they lean on the wider means."""
        shards = self.manifest.shards[:_SAMPLED_BUCKETS]
        wanted = [each for shard in shards for each in shard.buckets[: _SAMPLED_BUCKETS // len(shards)]]
        stored = read_buckets(self._blobs, wanted, with_degrees=True)
        base_bias, degrees, _ = stored.counts()
        sums, counts = np.zeros((2, len(self.manifest.types) + 1, _DEGREES + 1))
        cells = stored.entries(np.zeros(len(wanted), np.int64))[0].keys.types, degrees.of().clip(max=_DEGREES)
        np.add.at(sums, cells, base_bias)
        np.add.at(counts, cells, 1)
        sums, counts = sums * (np.arange(_DEGREES + 1) > 0), counts * (np.arange(_DEGREES + 1) > 0)
        of_types = (sums.sum(axis=1) + sums.sum() / max(counts.sum(), 1)) / (counts.sum(axis=1) + 1)
        return np.asarray((sums + of_types[:, None]) / (counts + 1), np.float32)

    def weights(self, names: list[str], relations: I32, logarithms: I32) -> tuple[F32, F32]:
        """Those of some edges, as the night would have made them, and the usual one of each relation.

        If it has no record of a relation's weights, all that one's edges weigh as much.
        """
        settings, recorded = self.record.spec.settings, self.manifest.statistics.get("weights")
        factors = np.array([settings.relation_weights.get(name, 1.0) for name in names])
        weights, usual = np.ones(len(relations)), np.ones(len(names))
        if recorded and isinstance(recorded, dict):
            sums = [Moments.model_validate(recorded[name]) for name in self.manifest.relations]
            tempering = Tempering.chosen(settings, sums)
            means = np.array([each.logs // each.count for each in sums], np.int32)
            usual[: len(sums)] = tempering.apply(np.arange(len(sums), dtype=np.int32), means)
            usual[len(sums) :] = usual[: len(sums)].max()
            weights, known = usual[relations], relations < len(sums)
            weights[known] = tempering.apply(relations[known], logarithms[known])
        return _in_range(weights * factors[relations]), _in_range(usual * factors)


def _in_range(weights: F64) -> F32:
    limits = np.finfo(np.float32)
    return weights.clip(limits.tiny, limits.max).astype(np.float32)
