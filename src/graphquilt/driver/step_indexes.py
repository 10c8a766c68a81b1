"""A *step index* holds the results of a large step, for the tasks that read them all.

Every task process fetches it at the same moment, while the next step waits. So it is split into pages, which
spreads it over many stores, and each page has one compressed section for each output. A reader fetches and
parses only the outputs that its step reads.
"""

import zlib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Final

from pydantic_core import from_json, to_json

from graphquilt.dataflow.tasks import Result
from graphquilt.errors import BlobLostError
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

RESULTS_PER_PAGE: Final = 512
_PAGES_AT_ONCE: Final = 16


class _Contents(Frozen):
    """The last section of the first page."""

    outputs: Sequence[str | None]
    """The output in each section of a page. None stands for the facts."""
    other_pages: list[BlobRef]


def write_step_index(
    blobs: Blobs, space: str, results: Sequence[Result], outputs: Sequence[str | None]
) -> BlobRef:
    """Store these outputs of a step's results, and return the blob of the first page."""

    def sections(page: int) -> list[bytes]:
        some = results[page * RESULTS_PER_PAGE : (page + 1) * RESULTS_PER_PAGE]
        columns = ([r.facts if name is None else r.blobs.get(name) for r in some] for name in outputs)
        return [zlib.compress(to_json(column), 1) for column in columns]

    pages = range(1, -(-len(results) // RESULTS_PER_PAGE))
    with ThreadPoolExecutor(_PAGES_AT_ONCE) as pool:
        others = list(pool.map(lambda page: blobs.put_sections(space, sections(page), page), pages))
    contents = _Contents(outputs=outputs, other_pages=others)
    return blobs.put_sections(space, [*sections(0), contents.model_dump_json().encode()])


def read_step_index(blobs: Blobs, step_index: BlobRef, outputs: Sequence[str | None]) -> list[Result]:
    """The step's results, with nothing in them but these outputs."""
    [last_section] = blobs.read_sections([(step_index, step_index.count - 1)])
    contents = _Contents.model_validate_json(bytes(last_section))
    pages = [step_index, *contents.other_pages]
    wanted = [(page, contents.outputs.index(name)) for name in outputs for page in pages]
    try:
        sections = blobs.read_sections(wanted)
    except BlobLostError as error:  # The coordinator knows only the first page, and writes them all again.
        raise BlobLostError([step_index.digest]) from error
    columns = [
        [value for section in sections[at : at + len(pages)] for value in from_json(zlib.decompress(section))]
        for at in range(0, len(sections), len(pages))
    ]
    return [_result(dict(zip(outputs, row, strict=True))) for row in zip(*columns, strict=True)]


def _result(values: dict[str | None, Any]) -> Result:
    blobs = {name: ref for name, ref in values.items() if name and ref}
    return Result(blobs=blobs, facts=values.get(None, {}))
