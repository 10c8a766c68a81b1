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
from graphquilt.pipeline.tasks import Result, RunFacts, Task

_DRIFT_SAMPLE = 256
_PREVIEWED_PARTITIONS = 128


def publish(task: Task, source: str) -> Result:
    """For one shard. Its keys are distinct, and no other shard can have them."""
    keys, names = read_keys(exchange.load(task, task.own_of("number.keys"))), list(read_types(task))
    owners, seats = exchange.read_rows(task.blobs, task.own_of("seat.addresses")).view(np.int32).T.copy()
    transform = exchange.read_rows(task.blobs, *task.all_of("whiten.transform")).view(np.float32)
    vectors = smoothing.whiten(
        unit(codes.decode(exchange.gather(task.blobs, task.all_of(source), owners, seats))), transform
    )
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


def write_manifest(task: Task) -> Result:
    types, saved = read_types(task), task.all_of("train.vectors")
    census = (
        exchange.load(task, *task.all_of("publish.census")).next(np.int64).reshape(-1, len(types)).sum(axis=0)
    )
    shards = [
        Shard(keys=result.blobs["keys"], vectors=result.blobs["vectors"]) for result in task.every["publish"]
    ]
    counts = {
        "numbered": sum(result.facts["nodes"] for result in task.every["number"]),
        "trained": sum(table.count for table in saved),
        "published": sum(shard.vectors.count for shard in shards),
    }
    if set(counts.values()) != {census.sum()}:
        raise BrokenPromiseError(f"there are {census.sum()} keys, but the counts of nodes are {counts}")
    previews = exchange.load(task, *task.all_of("train.preview")[:: len(saved) // _PREVIEWED_PARTITIONS + 1])
    shown = np.arange(len(saved), dtype=np.int32)[:: len(saved) // _PREVIEWED_PARTITIONS + 1]
    preview = (
        shown.repeat(previews.counts() // codes.WIDTH_8),
        previews.next(np.uint8),
        previews.next(np.uint8),
    )
    manifest = Manifest(
        types=tuple(
            NodeType(name=name, textual=types[name], nodes=count)
            for name, count in zip(types, census.tolist(), strict=True)
        ),
        shards=tuple(shards),
        partitions=tuple(saved),
        preview=task.blobs.put_sections(task.space, preview),
    )
    content = [*types.items(), *((shard.keys.digest, shard.vectors.digest) for shard in shards)]
    compared, cosines = (
        sum(result.facts[name] for result in task.every["publish"]) for name in ("compared", "cosines")
    )
    facts = RunFacts(
        nodes=counts["published"],
        edges=task.spec.snapshot.edge_rows,
        partitions=len(saved),
        digest=hashlib.sha256(ascii(content).encode()).hexdigest(),
        drift=round(1 - cosines / compared, 4) if compared else None,
    )
    blob = task.blobs.put_sections(task.space, [manifest.model_dump_json().encode()])
    return Result(blobs={"manifest": blob, "preview": manifest.preview}, facts=facts.model_dump())
