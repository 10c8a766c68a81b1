"""How receipts are stored in the catalog: compressed, with many under one key.

A run at production's size has 200,000 receipts. With a key for each, etcd would spend as much time on them as
the driver does, and a new leader would have to read 250 MB before it could start a task.
"""

import zlib
from collections import ChainMap, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Final

from pydantic import TypeAdapter
from xxhash import xxh3_128_hexdigest

from graphquilt.dataflow.tasks import PARTITION_STEP
from graphquilt.runs.records import Receipt, RunRecord, TaskId
from graphquilt.storage.catalog import Catalog

BYTES_PER_COMMIT: Final = 1 << 20
"""A commit ends once its receipts have this many bytes before compression."""
_KEYS_PER_COMMIT: Final = 100
_RECEIPTS: Final = TypeAdapter(list[Receipt])


def lasting_prefix(run: RunRecord) -> str:
    """The prefix of the receipts that stay with the run: of kept blobs, of partitions, and of a refusal."""
    return f"receipts/{run.work_space}/"


def scratch_prefix(run: RunRecord) -> str:
    """The prefix of all other receipts. They are needed only to resume the run, so most readers skip them."""
    return f"scratch-receipts/{run.work_space}/"


def commits(run: RunRecord, receipts: Iterable[Receipt]) -> Iterator[dict[str, bytes]]:
    """The keys and values of each commit, with the receipts in order from one commit to the next."""
    lasting = lasting_prefix(run)
    scratch = scratch_prefix(run)
    batches: defaultdict[str, list[bytes]] = defaultdict(list)
    size = 0
    for receipt in receipts:
        step = receipt.task.step
        encoded = receipt.model_dump_json(exclude_defaults=True).encode()
        prefix = lasting if receipt.keeps or receipt.result.refusal or step == PARTITION_STEP else scratch
        batches[prefix + step].append(encoded)
        size += len(encoded)
        if size >= BYTES_PER_COMMIT:
            yield _packed(batches)
            batches = defaultdict(list)
            size = 0
    if batches:
        yield _packed(batches)


def read(catalog: Catalog, *prefixes: str) -> list[Receipt]:
    """The receipts under these prefixes, each once and in order of task."""
    entries = (entry for prefix in prefixes for entry in catalog.scan(prefix).values())
    by_task = {receipt.task: receipt for entry in entries for receipt in _unpack(entry.value)}
    return [by_task[task] for task in sorted(by_task)]


def retractions(
    catalog: Catalog, run: RunRecord, tasks: Sequence[TaskId]
) -> Iterator[tuple[dict[str, bytes], list[str]]]:
    """What each commit puts and deletes, to remove the receipts of these tasks, from the last step back."""
    retracted = set(tasks)
    for step in dict.fromkeys(task.step for task in reversed(tasks)):
        emptied = []
        for prefix in (lasting_prefix(run), scratch_prefix(run)):
            for key, entry in catalog.scan(f"{prefix}{step}/").items():
                receipts = _unpack(entry.value)
                others = [each for each in receipts if each.task not in retracted]
                if not others:
                    emptied.append(key)
                elif len(others) < len(receipts):
                    yield dict(ChainMap(*commits(run, others))), [key]
        for start in range(0, len(emptied), _KEYS_PER_COMMIT):
            yield {}, emptied[start : start + _KEYS_PER_COMMIT]


def delete(catalog: Catalog, run: RunRecord, fence: Mapping[str, int]) -> None:
    catalog.delete_prefix(scratch_prefix(run), fence)
    catalog.delete_prefix(lasting_prefix(run), fence)


def _unpack(value: bytes) -> list[Receipt]:
    return _RECEIPTS.validate_json(zlib.decompress(value))


def _packed(batches: dict[str, list[bytes]]) -> dict[str, bytes]:
    """A batch is named by its content, so a commit that arrives late can never overwrite another."""
    put = {}
    for prefix, receipts in batches.items():
        value = zlib.compress(b"[%b]" % b",".join(receipts), level=1)
        put[f"{prefix}/{xxh3_128_hexdigest(value)}"] = value
    return put
