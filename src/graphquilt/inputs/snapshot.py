"""Fixing a run's input: find the files, check their columns, copy them, and divide their rows into splits."""

import hashlib
import json
from collections.abc import Sequence
from functools import partial

from graphquilt.errors import BadInputError, UsageError
from graphquilt.inputs import columns, parquet, sources, splitting, stored, text
from graphquilt.inputs.files import InputFile, Survey, is_text
from graphquilt.inputs.sources import Found
from graphquilt.inputs.splits import Piece, Snapshot, Split, TextFormat
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import Catalog


def take_snapshot(
    source: str, blobs: Blobs, space: str, settings: InputSettings, catalog: Catalog | None = None
) -> Snapshot:
    """`source` is a folder, a single file of edges, an s3:// URL of either, or store://NAME.

    Whatever footers and headers can show to be wrong raises `BadInputError` before anything is copied.
    The values themselves are checked by `read_split`.
    """
    found, surveys, files = _surveyed(source, settings, blobs, catalog)
    bindings = _bind(source, found, surveys, settings)
    files = files or sources.fix_files(found, partial(blobs.put_sections, space))
    splits = _splits(files, surveys, bindings, settings)
    copies = list(dict.fromkeys(extent.blob for file in files for extent in file.extents))
    sections = [split.model_dump_json().encode() for split in splits] + [json.dumps(copies).encode()]
    edge_rows, node_rows = _rows(found, surveys)
    return Snapshot(
        source=source,
        fingerprint=_fingerprint(files, settings),
        edge_rows=edge_rows,
        node_rows=node_rows,
        splits=len(splits),
        listing=blobs.put_sections(space, sections),
    )


def fingerprint(
    source: str, settings: InputSettings, blobs: Blobs | None = None, catalog: Catalog | None = None
) -> str:
    """The fingerprint that a snapshot taken now would have. Only a stored graph needs the storage."""
    if stored.is_stored(source):
        return _fingerprint([file for file, _ in _stored_files(source, blobs, catalog)], settings)
    return _fingerprint(sources.fix_files(sources.find_files(source), put=None), settings)


def count_rows(
    source: str, settings: InputSettings, blobs: Blobs | None = None, catalog: Catalog | None = None
) -> tuple[int, int]:
    """Of edges and of listed nodes, with nothing copied."""
    found, surveys, _ = _surveyed(source, settings, blobs, catalog)
    return _rows(found, surveys)


def snapshot_blobs(blobs: Blobs, snapshot: Snapshot) -> list[BlobRef]:
    """Every blob that `read_split` may need. Those of a stored graph are in that graph's own space."""
    [section] = blobs.read_sections([(snapshot.listing, snapshot.splits)])
    return [snapshot.listing, *(BlobRef(*fields) for fields in json.loads(bytes(section)))]


def _surveyed(
    source: str, settings: InputSettings, blobs: Blobs | None, catalog: Catalog | None
) -> tuple[list[Found], list[Survey], list[InputFile]]:
    """The last is empty unless the graph is stored, and its files therefore fixed already."""
    if not stored.is_stored(source):
        found = sources.find_files(source)
        return found, sources.in_threads(partial(_survey, settings=settings), found), []
    kept = _stored_files(source, blobs, catalog)
    assert blobs is not None
    found = [Found(file.name, file.holds, file.size, file.reader(blobs)) for file, _ in kept]
    surveys = sources.in_threads(lambda at: kept[at][1] or _survey(found[at], settings), range(len(kept)))
    return found, surveys, [file for file, _ in kept]


def _rows(files: Sequence[Found], surveys: Sequence[Survey]) -> tuple[int, int]:
    rows = {"edges": 0, "nodes": 0}
    for file, survey in zip(files, surveys, strict=True):
        rows[file.holds] += survey.rows
    return rows["edges"], rows["nodes"]


def _stored_files(source: str, blobs: Blobs | None, catalog: Catalog | None) -> list[stored.StoredFile]:
    if blobs is None or catalog is None:
        raise UsageError(f"{source} can be read only with the home that stores it")
    return stored.StoredGraphs(catalog, blobs).files(source)


def _fingerprint(files: Sequence[InputFile], settings: InputSettings) -> str:
    facts = [settings.model_dump(), [(file.name, file.size, file.checksum) for file in files]]
    return hashlib.sha256(json.dumps(facts, sort_keys=True).encode()).hexdigest()


def _survey(file: Found, settings: InputSettings) -> Survey:
    if is_text(file.name):
        return text.survey(file.name, file.holds, file.size, file.read, settings)
    return parquet.survey(file.name, file.size, file.read)


def _bind(
    source: str, files: Sequence[Found], surveys: Sequence[Survey], settings: InputSettings
) -> dict[int, columns.Binding]:
    """For each file that has rows. Writers give the columns of an empty table any type, or none."""
    filled = [index for index, survey in enumerate(surveys) if survey.rows]
    if not filled:
        raise BadInputError(f"{source}: no rows in any of its {len(files)} file(s), such as {files[0].name}")
    implied = columns.implied_labels([(files[at].holds, surveys[at]) for at in filled], settings)
    return {
        at: columns.bind(files[at].name, files[at].holds, surveys[at], settings, implied) for at in filled
    }


def _splits(
    files: Sequence[InputFile],
    surveys: Sequence[Survey],
    bindings: dict[int, columns.Binding],
    settings: InputSettings,
) -> list[Split]:
    all_integers = all(
        surveys[at].columns[binding.columns[ids]] == "integer"
        for at, binding in bindings.items()
        for ids in columns.IDS[files[at].holds]
    )
    integer_ids = all_integers if settings.csv_ids == "auto" else settings.csv_ids == "int"

    def piece(part: splitting.RowRange) -> Piece:
        file, survey = files[part.file], surveys[part.file]
        blocks = [block for block in survey.blocks[part.first : part.last] if block.rows]
        span = min(block.start for block in blocks), max(block.stop for block in blocks)
        form = None
        if survey.delimiter:
            form = TextFormat(delimiter=survey.delimiter, header=(*survey.columns,), integer_ids=integer_ids)
        return Piece(
            file=file.within([span, (file.size - survey.tail_bytes, file.size)]),
            binding=bindings[part.file],
            blocks=(part.first, part.last),
            span=span,
            skip=part.skip,
            rows=part.rows,
            tail_bytes=survey.tail_bytes,
            text=form,
        )

    target = splitting.split_rows(sum(survey.rows for survey in surveys))
    groups = splitting.divide([survey.blocks for survey in surveys], target)
    return [Split(pieces=tuple(map(piece, ranges))) for ranges in groups]
