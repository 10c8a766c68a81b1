"""Publish: write every node's vector under its key, and prove that each has exactly one."""

import hashlib

import numpy as np

from graphquilt.errors import BrokenPromiseError
from graphquilt.numerics import codes, smoothing
from graphquilt.numerics.linalg import lengths, row_dots, unit
from graphquilt.pipeline import exchange, history
from graphquilt.pipeline.index import read_keys, read_types
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.published import Manifest, NodeType, Shard, bucket_count, buckets_of, write_shard
from graphquilt.pipeline.tasks import Census, Result, RunFacts, Task
from graphquilt.storage.blobs import BlobRef

_DRIFT_SAMPLE = 256
_PREVIEWED_PARTITIONS = 128


def publish(task: Task, source: str) -> Result:
    """For one shard. Its keys are distinct, and no other shard can have them."""
    keys, names = read_keys(exchange.load(task, task.own_of("number.keys"))), list(read_types(task))
    owners, seats = exchange.read_rows(task.blobs, task.own_of("seat.addresses")).view(np.int32).T.copy()
    transform = exchange.read_rows(task.blobs, *task.all_of("whiten.transform")).view(np.float32)
    stitched = exchange.gather(task.blobs, task.all_of(source), owners, seats)
    vectors = smoothing.whiten(unit(codes.decode(stitched)), transform)
    sound = int((np.abs(lengths(vectors) - 1) < 1e-3).sum())
    if sound != len(keys):
        raise BrokenPromiseError(f"shard {task.index} has {sound} sound vectors for {len(keys)} nodes")
    buckets = buckets_of(keys, names, layout(task.spec).shards, bucket_count(len(keys)))
    shard = write_shard(task.blobs, task.space, task.index, keys, buckets, owners, seats, vectors)
    returning, before = history.published_sample(task, _DRIFT_SAMPLE)
    return Result(
        blobs={
            "keys": shard.keys,
            "vectors": shard.vectors,
            "census": exchange.save(task, np.bincount(keys.types, minlength=len(names))),
        },
        facts={
            "compared": len(before),
            "cosines": float(row_dots(vectors[returning], before).sum(dtype=np.float64)),
        },
    )


def _census(task: Task, saved: list[BlobRef], shards: list[Shard]) -> list[NodeType]:
    """The nodes of each type, once it is sure that no stage has lost or gained a node."""
    types = read_types(task)
    by_shard = exchange.load(task, *task.all_of("publish.census")).next(np.int64)
    census = by_shard.reshape(-1, len(types)).sum(axis=0).tolist()
    counts = {
        "numbered": task.total("number", "nodes"),
        "trained": sum(table.count for table in saved),
        "published": sum(shard.vectors.count for shard in shards),
    }
    if set(counts.values()) != {sum(census)}:
        raise BrokenPromiseError(f"there are {sum(census)} keys, but the counts of nodes are {counts}")
    return [
        NodeType(name=name, textual=textual, nodes=nodes)
        for (name, textual), nodes in zip(types.items(), census, strict=True)
    ]


def _write_preview(task: Task) -> BlobRef:
    """What `published.read_preview` reads."""
    refs = task.all_of("train.preview")
    shown = np.arange(0, len(refs), len(refs) // _PREVIEWED_PARTITIONS + 1, dtype=np.int32)
    previews = exchange.load(task, *(refs[partition] for partition in shown))
    partitions = shown.repeat(previews.counts() // codes.WIDTH_8)
    before, after = previews.next(np.uint8), previews.next(np.uint8)
    return task.blobs.put_sections(task.space, [partitions, before, after])


def write_manifest(task: Task) -> Result:
    """The one blob that names all the others. Publishing a run is pointing at it."""
    saved = task.all_of("train.vectors")
    shards = [Shard(keys=done.blobs["keys"], vectors=done.blobs["vectors"]) for done in task.every["publish"]]
    types, preview = _census(task, saved, shards), _write_preview(task)
    manifest = Manifest(types=tuple(types), shards=tuple(shards), partitions=tuple(saved), preview=preview)
    content: list[object] = [(kind.name, kind.textual) for kind in types]
    content += [(shard.keys.digest, shard.vectors.digest) for shard in shards]
    compared, cosines = task.total("publish", "compared"), task.total("publish", "cosines")
    facts = RunFacts(
        nodes=sum(kind.nodes for kind in types),
        edges=task.spec.snapshot.edge_rows,
        partitions=len(saved),
        digest=hashlib.sha256(ascii(content).encode()).hexdigest(),
        drift=round(1 - cosines / compared, 4) if compared else None,
        census=Census.model_validate(task.every["census"][0].facts),
    )
    blob = task.blobs.put_sections(task.space, [manifest.model_dump_json().encode()])
    return Result(blobs={"manifest": blob, "preview": preview}, facts=facts.model_dump())
