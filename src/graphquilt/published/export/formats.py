"""Which files an export has, and the bytes of each.

Parquet has a file for each partition, so that a fleet can write it. A file of the other formats covers every
partition, so they suit only small runs.
"""

import hashlib
import io
import re
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache, partial
from typing import Any, Final, Literal
from urllib.parse import quote

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt.errors import UsageError
from graphquilt.inputs.erased import Erased
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import U8
from graphquilt.published import scan
from graphquilt.published.changes import Earlier, Removals
from graphquilt.published.export.options import Precision
from graphquilt.published.export.places import Claim
from graphquilt.published.format import Axes, BiasFormula, Manifest, NodeType, published_vectors
from graphquilt.published.overlay import segments_in_common
from graphquilt.settings import DIMENSION, Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

Content = Literal[
    "table",
    "vector",
    "query",
    "vector_scale",
    "query_scale",
    "id",
    "bias",
    "degree",
    "words",
    "biases of words",
]
_ARRAYS: Final[dict[Content, str]] = {
    "vector": "vectors",
    "query": "queries",
    "vector_scale": "vector_scales",
    "query_scale": "query_scales",
    "id": "ids",
    "bias": "biases",
    "degree": "degrees",
}
_MOST_BYTES_OF_A_NODE: Final = 2560
"""The longest form is a vector as text. That leaves room for an id of 500 characters, in any format."""
_LONG_ID = 1024
_MOST_PADDING = 16
"""An array of ids is refused if one is over that long, and so many times as long as their mean."""
_read_axes: Callable[..., Axes] = lru_cache(1)(Axes.read)


class Encoding(Frozen):
    """How an export writes each vector: in how many dimensions, and with what precision."""

    precision: Precision
    dimensions: int
    manifest: BlobRef
    """It has the axes."""

    @property
    def type(self) -> pa.DataType:
        return pa.list_(pa.type_for_alias(self.precision), self.dimensions)

    def encode(self, blobs: Blobs, codes: U8) -> pa.Array:
        """In all 128 dimensions, int8 gives just the numbers that the run has stored."""
        if self.dimensions < DIMENSION:
            vectors = _read_axes(blobs, self.manifest).reduce(quantization.decode(codes), self.dimensions)
            wide = quantization.encode(vectors).view(np.int8) if self.precision == "int8" else vectors
        else:
            wide = codes.view(np.int8) if self.precision == "int8" else published_vectors(codes)
        numbers = pa.array(wide[:, : self.dimensions].reshape(-1))
        return pa.FixedSizeListArray.from_arrays(numbers.cast(self.precision), self.dimensions)


def scales_of(vectors: pa.Array) -> pa.Array:
    """What gives each vector of int8 the length 1."""
    integers = vectors.flatten().to_numpy().reshape(-1, vectors.type.list_size)
    squares = np.einsum("ij,ij->i", integers, integers, dtype=np.int32)
    return pa.array((1 / np.sqrt(squares.clip(min=1))).astype(np.float32))


class File(Frozen):
    """All that it takes to write one file of an export."""

    name: str
    content: Content
    """A Parquet table, one column as a NumPy array, or one of word2vec's two texts."""
    sources: tuple[scan.Source, ...]
    types: dict[int, NodeType]
    """The types that it holds, by their number in the run."""
    formula: BiasFormula
    encoding: Encoding
    run_id: str | None
    has_queries: bool
    hidden: Erased
    earlier: Earlier | None = None
    removals: Removals | None = None
    """In an export of changes, a file has one of these two."""

    @property
    def nodes(self) -> int:
        return sum(kind.nodes for kind in self.types.values())

    @property
    def most_bytes(self) -> int:
        return self.nodes * _MOST_BYTES_OF_A_NODE

    @property
    def scaled(self) -> list[str]:
        """The columns that are written with a scale."""
        vectors = ["vector", "query"] if self.has_queries else ["vector"]
        return vectors if self.encoding.precision == "int8" else []

    @property
    def columns(self) -> pa.Schema:
        textual = any(kind.textual for kind in self.types.values())
        plain = scan.schema(textual=textual, has_queries=self.has_queries, vector=self.encoding.type)
        more = {f"{name}_scale": pa.float32() for name in self.scaled}
        if self.earlier or self.removals:
            more["removed"] = pa.bool_()
        if self.run_id:
            more["run_id"] = pa.string()
        return pa.schema([*plain, *(pa.field(name, kind, nullable=False) for name, kind in more.items())])

    def batches(self, blobs: Blobs) -> Iterator[tuple[NodeType, pa.RecordBatch]]:
        choose = self.earlier.changed if self.earlier else None
        encode = partial(self.encoding.encode, blobs)
        for source in self.sources:
            for kind, batch in scan.batches(
                blobs, source, self.types, self.formula, self.hidden, choose, encode
            ):
                for name in self.scaled:
                    batch = batch.append_column(f"{name}_scale", scales_of(batch[name]))
                yield kind, batch

    def count(self, blobs: Blobs) -> int:
        """Its vectors, where the manifest cannot tell."""
        if self.earlier:
            return sum(len(batch) for _, batch in self.batches(blobs))
        if not (self.hidden and self.content in ("table", "vector", "query", "words")):
            return 0
        count = 0
        for source in self.sources:
            keys = scan.list_nodes(blobs, source, self.formula).keys
            is_ours = np.isin(keys.types, list(self.types))
            count += int(np.sum(is_ours & ~scan.are_erased(blobs, self.hidden, self.types, keys)))
        return count

    def chunks(self, blobs: Blobs) -> Iterator[bytes]:
        """The file's bytes, a batch of nodes at a time."""
        writers = {
            "table": _table,
            "vector": _vector_array,
            "query": _vector_array,
            "words": _word_vectors,
            "biases of words": _word_biases,
        }
        return writers.get(self.content, _column_array)(blobs, self)


def chosen_types(contents: Manifest, claim: Claim) -> dict[int, NodeType]:
    numbered = enumerate(contents.types)
    return {number: kind for number, kind in numbered if not claim.types or kind.name in claim.types}


def list_files(
    contents: Manifest,
    manifest: BlobRef,
    claim: Claim,
    hidden: Erased,
    unseen: Erased,
    baseline: Manifest | None,
) -> list[File]:
    """Of the erased nodes, the run has the `hidden`. The `baseline` has the `unseen`, but gave none."""
    whole = File(
        name="",
        content="table",
        sources=tuple(scan.all_sources(contents)),
        types=chosen_types(contents, claim),
        formula=BiasFormula.of(contents, claim.relation),
        encoding=Encoding(precision=claim.precision, dimensions=claim.dimensions, manifest=manifest),
        run_id=claim.run_id,
        has_queries=contents.has_queries,
        hidden=hidden,
    )
    match claim.format:
        case "parquet":
            return list(_parquet_files(contents, whole, claim, unseen, baseline))
        case "npy":
            return list(_numpy_files(whole))
        case "word2vec" if claim.precision == "float32":
            words = whole.model_copy(update={"name": "vectors.txt", "content": "words"})
            # The format has no room for anything but vectors, so biases go in a table of their own.
            biases = whole.model_copy(update={"name": "biases.tsv", "content": "biases of words"})
            return [words, biases]
    raise UsageError(f"an export cannot have the format {claim.format} and the precision {claim.precision}")


def _parquet_files(
    contents: Manifest, whole: File, claim: Claim, unseen: Erased, baseline: Manifest | None
) -> Iterator[File]:
    """A column has one data type, so integer ids and string ids go to separate files."""
    tag = claim.tag
    pieces = {}

    def add(stem: str, ours: Sequence[scan.Source], theirs: Sequence[scan.Source]) -> None:
        earlier = Earlier.of(theirs, contents, baseline, claim.relation) if baseline else None
        pieces[stem] = whole.model_copy(update={"sources": tuple(ours), "earlier": earlier})

    has_only_steps = claim.changed_since and claim.changed_since.leads_to_ours
    others = scan.sources_of(baseline) if baseline else []
    for number, sources in enumerate([] if has_only_steps else scan.sources_of(contents)):
        add(f"{number:05}", sources, others[number] if number < len(others) else ())
    skipped = segments_in_common(contents, baseline) if has_only_steps else 0
    before = scan.stretches_of(baseline, skipped=skipped) if baseline else []
    stretches = scan.stretches_of(contents, len(before), skipped)
    before = scan.stretches_of(baseline, len(stretches), skipped) if baseline else []
    for number, stretch in enumerate(stretches):
        add(f"steps-{number:05}", [stretch], before[number : number + 1])
    if baseline and not (has_only_steps and whole.hidden.digest == unseen.digest):
        gone = whole.model_copy(update={"sources": (), "types": chosen_types(baseline, claim)})
        for number in range(len(baseline.shards)):
            removals = Removals.of(number, contents, baseline, unseen)
            pieces[f"removed-{number:05}"] = gone.model_copy(update={"removals": removals})
    last = {}
    for stem, piece in pieces.items():
        for prefix, textual in ("int", False), ("string", True):
            if types := {number: kind for number, kind in piece.types.items() if kind.textual == textual}:
                last[prefix] = piece.model_copy(
                    update={"name": f"{prefix}-{stem}-{tag}.parquet", "types": types}
                )
                yield last[prefix]
    if len(last) > 1:
        # Readers of a whole folder take the schema of its first file. This one, which has no rows, tells them
        # to read every id as a string.
        empty = {"name": f"0-schema-{tag}.parquet", "sources": (), "types": last["string"].types}
        yield next(iter(pieces.values())).model_copy(update=empty)


class _Pieces(io.RawIOBase):
    """Keeps what is written as it comes. `BytesIO` would copy it twice, while no other thread could run."""

    def __init__(self) -> None:
        self._written: list[bytes] = []

    def writable(self) -> bool:
        return True

    def write(self, piece: Any) -> int:
        self._written.append(bytes(piece))
        return len(piece)

    def take(self) -> list[bytes]:
        taken, self._written = self._written, []
        return taken


def _table(blobs: Blobs, file: File) -> Iterator[bytes]:
    """A row group holds one type, so that a reader can skip the others."""
    schema = file.columns
    # Parquet would store an int8 in four bytes, but its position in a dictionary takes one.
    bytes_of_vectors = [f"{name}.list.element" for name in file.scaled]
    sink = _Pieces()
    with pq.ParquetWriter(
        sink,
        schema,
        compression="none",  # Vectors neither repeat nor compress, and trying would take most of the time.
        use_dictionary=["type", "run_id", *bytes_of_vectors],
        write_statistics=["type", "id", "partition", "bias", "degree", "run_id"],
        write_batch_size=1 << 13,
    ) as writer:
        for batch in _rows(blobs, file):
            batch = batch.append_column("run_id", pa.repeat(file.run_id, len(batch)))
            writer.write_batch(batch.select(schema.names).cast(schema))
            yield from sink.take()
    yield from sink.take()


def _rows(blobs: Blobs, file: File) -> Iterator[pa.RecordBatch]:
    for _, batch in file.batches(blobs):
        yield batch.append_column("removed", pa.repeat(False, len(batch)))
    zeros = [0] * file.encoding.dimensions
    blank = {"vector": zeros, "query": zeros, "partition": -1, "removed": True}
    blank |= dict.fromkeys(("bias", "degree", "vector_scale", "query_scale"), 0)
    for kind, ids in file.removals.batches(blobs, file.types, file.hidden) if file.removals else ():
        row = {"type": kind.name, **blank}
        yield pa.record_batch({"id": ids} | {name: pa.repeat(value, len(ids)) for name, value in row.items()})


def same_table(found: Iterator[bytes], wanted: Iterator[bytes]) -> bool:
    """Whether two Parquet files have the same rows. The first may be damaged."""
    content = b"".join(found)
    try:
        table = pq.ParquetFile(pa.BufferReader(content)).read()
    except (pa.ArrowException, OSError):
        return False
    return bool(table.equals(pq.ParquetFile(pa.BufferReader(b"".join(wanted))).read()))


def _numpy_files(whole: File) -> Iterator[File]:
    for number, kind in whole.types.items():
        for column, stem in _ARRAYS.items():
            if column not in whole.columns.names:
                continue
            name = _array_name(kind.name, stem)
            yield whole.model_copy(update={"name": name, "content": column, "types": {number: kind}})


def array_names(type_name: str) -> list[str]:
    return [_array_name(type_name, stem) for stem in _ARRAYS.values()]


def _array_name(type_name: str, stem: str) -> str:
    return f"{_folder_name(type_name)}/{stem}.npy"


def _folder_name(type_name: str) -> str:
    """A type's folder has the type's own name, unless that would be unsafe in a path or hidden."""
    if re.fullmatch(r"[A-Za-z][\w-]{0,63}", type_name, re.ASCII):
        return type_name
    readable = re.sub(r"\W+", "-", type_name, flags=re.ASCII)[:40].strip("-")
    return f"type-{readable}.{hashlib.sha256(type_name.encode()).hexdigest()[:12]}"


def _vector_array(blobs: Blobs, file: File) -> Iterator[bytes]:
    dtype = np.dtype(file.encoding.precision)
    header = io.BytesIO()
    layout = {
        "descr": dtype.str,
        "fortran_order": False,
        "shape": (file.count(blobs) if file.hidden else file.nodes, file.encoding.dimensions),
    }
    np.lib.format.write_array_header_1_0(header, layout)
    yield header.getvalue()
    for _, batch in file.batches(blobs):
        yield scan.vectors_of(batch, file.content).tobytes()


def _column_array(blobs: Blobs, file: File) -> Iterator[bytes]:
    parts = [batch[file.content].to_numpy(zero_copy_only=False) for _, batch in file.batches(blobs)]
    values = np.concatenate(
        parts or [pa.array([], file.columns.field(file.content).type).to_numpy(zero_copy_only=False)]
    )
    if values.dtype == object:
        if any(text.endswith("\0") for text in values):
            raise UsageError(f"some ids for {file.name} end in a NUL, which NumPy would drop; use Parquet")
        longest = max(values, key=len, default="")
        if len(longest) > max(_LONG_ID, _MOST_PADDING * sum(map(len, values)) / max(len(values), 1)):
            raise UsageError(
                f"NumPy would pad every id for {file.name} to the {len(longest):,} characters of the one "
                f"that begins {longest[:40]!r}; use Parquet"
            )
        values = values.astype(str)
    array = io.BytesIO()
    np.save(array, values)
    yield array.getvalue()


def _word_vectors(blobs: Blobs, file: File) -> Iterator[bytes]:
    yield f"{file.count(blobs) if file.hidden else file.nodes} {file.encoding.dimensions}\n".encode()
    line = "%s" + " %.6f" * file.encoding.dimensions + "\n"
    for kind, batch in file.batches(blobs):
        rows = zip(_words(kind, batch), scan.vectors_of(batch), strict=True)
        yield "".join(line % (word, *vector.tolist()) for word, vector in rows).encode()


def _word_biases(blobs: Blobs, file: File) -> Iterator[bytes]:
    yield b"word\tbias\tdegree\n"
    for kind, batch in file.batches(blobs):
        rows = zip(_words(kind, batch), batch["bias"].to_pylist(), batch["degree"].to_pylist(), strict=True)
        yield "".join(f"{word}\t{bias:.6f}\t{degree}\n" for word, bias, degree in rows).encode()


def _words(kind: NodeType, batch: pa.RecordBatch) -> list[str]:
    """Each word is type/id. Both are percent-encoded, since the format has no way to quote a space."""
    prefix = quote(kind.name, safe="")
    return [f"{prefix}/{quote(str(one), safe='')}" for one in batch["id"].to_pylist()]
