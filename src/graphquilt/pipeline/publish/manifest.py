"""The last step: prove that each node has exactly one vector, and name all the blobs in a manifest."""

import hashlib
from collections.abc import Sequence

from graphquilt.dataflow import Kept, Outputs, Refused, Replan, Task, step
from graphquilt.errors import BrokenPromiseError
from graphquilt.method.bias import Ranking
from graphquilt.pipeline.common import Turn
from graphquilt.pipeline.facts import Census, Holdout, PartitionFacts, RunFacts, fitting_names
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.index.labels import Labels, TimesRead
from graphquilt.pipeline.index.volunteers import Catalogues
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.drift import Likeness
from graphquilt.pipeline.publish.inspection import Damage, ProbeCounts
from graphquilt.pipeline.publish.judges import Judges
from graphquilt.pipeline.publish.unsold import Needs, fit_lifts
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature
from graphquilt.published.format import Axes, Manifest, NodeType, Part, Shard
from graphquilt.published.parts import LISTS_OF_A_TYPE
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef

_FEWEST_NODES_FOR_DRIFT = 10
"""In a smaller type, a few nodes that have really changed would pass for a wreck."""


class Concluded(Outputs):
    manifest: Kept[BlobRef]
    facts: RunFacts


@step("publish", per="run")
def write_manifest(
    task: Task,
    keys: Sequence[BlobRef],
    nodes: Sequence[BlobRef],
    vectors: Sequence[BlobRef],
    degrees: Sequence[BlobRef],
    signatures: Sequence[BlobRef],
    stamps: Sequence[BlobRef],
    queries: Sequence[BlobRef] | None,
    memories: Sequence[BlobRef],
    memory_rows: Sequence[BlobRef],
    turn: Turn | None,
    popularity: Sequence[BlobRef | None],
    ranking: Ranking,
    judges: Judges,
    needs: Needs,
    catalogues: Catalogues,
    likeness: Likeness,
    trained: PartitionFacts,
    census: Census,
    row_sample: BlobRef | None,
    holdout: Holdout,
    labels: Labels,
    times: TimesRead,
    statistics: Frozen,
    inspected: ProbeCounts,
    damage: Damage,
    proposals: Proposals,
    night: Night,
    last_axes: Axes | None,
) -> Concluded | Refused | Replan:
    """Write the one blob that names all the others. To publish the run is then to point at that blob."""
    total = sum(census.nodes.values())
    lists = LISTS_OF_A_TYPE * len(labels.types)
    parts = [
        Part(
            partition=at,
            nodes=nodes[at],
            cell_lists=lists,
            vectors=vectors[at],
            queries=queries[at] if queries else None,
            memory=memories[at],
            memory_rows=memory_rows[at],
        )
        for at in range(len(vectors))
    ]
    rows = sum(part.vectors.count for part in parts)
    counts = {"in partitions": trained.nodes, "published": rows}
    if set(counts.values()) != {total}:
        raise BrokenPromiseError(f"the graph has {total} nodes, but the counts of vectors are {counts}")
    if objection := inspected.objection(task, damage):
        return objection
    now = labels.period.now if task.spec.snapshot.has_times else None
    manifest = Manifest(
        types=tuple(
            NodeType(name=name, textual=textual, nodes=count)
            for (name, textual), count in zip(labels.types.items(), census.nodes.values(), strict=True)
        ),
        relations=tuple(labels.relations_with_edges),
        ranking=ranking,
        lifts=fit_lifts(needs, judges, catalogues, labels),
        shards=tuple(
            Shard(
                keys=keys[shard],
                degrees=degrees[shard],
                signatures=signatures[shard],
                stamps=stamps[shard],
                popularity=popularity[shard],
            )
            for shard in range(len(keys))
        ),
        partition_count=layout(task.spec).partitions,
        night=night.number,
        row_sample=row_sample,
        parts=tuple(parts),
        popular_as_of=now,
        training_temperature=agreed_temperature(night, proposals),
        unseen_below=labels.reserve.unseen,
        latest=labels.period.latest,
        reach=labels.reach,
        statistics={
            "cut": statistics.model_dump(mode="json"),
            "holdout": holdout.model_dump(mode="json"),
            "times": times.model_dump(mode="json"),
            "weights": {name: labels.relations[name].model_dump() for name in labels.relations_with_edges},
            "worst_published_error": max(inspected.errors().values(), default=None),
        },
    )
    content = [
        *labels.types.items(),
        manifest.relations,
        ranking.model_dump(),
        manifest.digests,
        *(lift.model_dump() for lift in manifest.lifts),
    ]
    facts = RunFacts(
        nodes=total,
        edges=sum(tally.edges for tally in census.tables),
        partitions=manifest.partition_count,
        digest=hashlib.sha256(ascii(content).encode()).hexdigest(),
        drift=likeness.drift(likeness.returning) if likeness.returning else None,
        drift_by_type=fitting_names(
            {
                name: likeness.drift([name])
                for name, count in likeness.returning.items()
                if count >= _FEWEST_NODES_FOR_DRIFT
            }
        ),
        moved=fitting_names(likeness.moved),
        census=census,
        holdout=holdout,
    )
    # A graph that has none of last night's nodes is in a space of its own.
    axes = last_axes if last_axes and likeness.returning else Axes.fit(task.blobs, manifest.vector_tables)
    return Concluded(
        manifest.write(task.blobs, task.space, axes.directions, turn.rotation if turn else None), facts
    )
