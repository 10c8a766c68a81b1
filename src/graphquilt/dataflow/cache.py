"""The blobs that a run leaves for the next one, to spare it work. No published bit depends on them.

They are the outputs that are marked `Cached`, and the copies of the input's files. One blob, the *index*,
names them all. It has a section for each, so a task reads only its own. It also names a *list* of each
output's blobs, since its two stores could not give thousands of sections to each of thousands of tasks.
"""

import json
import zlib
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import accumulate, chain, pairwise
from typing import Any

from graphquilt.dataflow.tasks import Result, Step, Task
from graphquilt.errors import BlobMissedError
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.formats import SPARE

_LIST = ".list"


def write_index(
    blobs: Blobs,
    space: str,
    results: Iterable[tuple[Step, Sequence[Result]]],
    copies: Sequence[BlobRef] = (),
) -> BlobRef | None:
    """Returns None if the run has cached nothing."""
    named = {
        f"{step.name}.{output}": [result.blobs[output] for result in of_step]
        for step, of_step in results
        for output in step.caches
        if output in of_step[0].blobs
    }
    if not named:
        return None

    def put_list(name: str) -> tuple[str, list[BlobRef]]:
        return name + _LIST, [blobs.put_sections(space, [zlib.compress(json.dumps(named[name]).encode())])]

    listed = [name for name, refs in named.items() if len(refs) > 1 and not refs[0].space.endswith(SPARE)]
    named.update(in_parallel(put_list, listed))
    bounds = dict(zip(named, pairwise(accumulate(map(len, named.values()), initial=1)), strict=True))
    return blobs.put_sections(
        space, [json.dumps(each).encode() for each in chain([bounds], *named.values(), copies)]
    )


def contents(blobs: Blobs, index: BlobRef) -> Mapping[str, range]:
    """The sections of each output, by a name such as "collect.arcs"."""
    [section] = blobs.read_sections([(index, 0)])
    return {name: range(*bounds) for name, bounds in json.loads(bytes(section)).items()}


def find(blobs: Blobs, index: BlobRef, output: str, part: int = 0) -> BlobRef:
    return _read(blobs, index, [contents(blobs, index)[output][part]])[0]


def left_for(task: Task, output: str) -> Any:
    """The blob that the task with this index has cached.

    A step may return it as an output of the same type, and later steps then read it like any other.
    """
    assert task.spec.cache is not None
    return find(task.blobs, task.spec.cache.index, output, task.index)


def spares_for(task: Task, *outputs: str) -> list[BlobRef]:
    """Like `left_for`, but there are none unless the last run had them all. Their one copy may be gone."""
    assert task.spec.cache is not None
    with suppress(BlobMissedError):
        sections = contents(task.blobs, task.spec.cache.index)
        if all(task.index < len(sections.get(output, ())) for output in outputs):
            return _read(task.blobs, task.spec.cache.index, [sections[each][task.index] for each in outputs])
    return []


def left_by_all(task: Task, output: str) -> list[BlobRef]:
    """The blobs of every task, as for a shuffle."""
    assert task.spec.cache is not None
    index = task.spec.cache.index
    sections = contents(task.blobs, index)
    if output + _LIST not in sections:
        return _read(task.blobs, index, sections[output])
    [its_list] = _read(task.blobs, index, sections[output + _LIST])
    [packed] = task.blobs.read_sections([(its_list, 0)])
    return [BlobRef(*each) for each in json.loads(zlib.decompress(packed))]


def outputs(blobs: Blobs, index: BlobRef) -> list[BlobRef]:
    """Those without which the cache is of no use."""
    refs = _read(blobs, index, chain.from_iterable(contents(blobs, index).values()))
    return [ref for ref in refs if not ref.space.endswith(SPARE)]


def all_blobs(blobs: Blobs, index: BlobRef) -> list[BlobRef]:
    return [index, *_read(blobs, index, range(1, index.count))]


def _read(blobs: Blobs, index: BlobRef, sections: Iterable[int]) -> list[BlobRef]:
    found = blobs.read_sections([(index, section) for section in sections])
    return [BlobRef(*json.loads(bytes(section))) for section in found]
