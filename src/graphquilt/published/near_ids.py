"""Finding the id that was probably meant by a text which the run lacks. `erase` must not pass over those."""

from collections.abc import Callable, Iterator
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.kernels.columns import Mask
from graphquilt.kernels.keys import Keys
from graphquilt.published.directory import read_shard
from graphquilt.published.format import BiasFormula, NodeType
from graphquilt.published.lookup import Published
from graphquilt.published.scan import list_nodes, stretches_of

_BETWEEN_FIELDS: Final = r"[,;|#:=<>()\s\x01\p{Z}]+", r"\s*[,;|#\t\x01]\s*"
"""An id may itself have spaces or colons."""
_AROUND: Final = r"""^[\s\p{Z}\p{Cf}"'`‘’“”{\[=]+|^(?i:urn:uuid:)|(\.0+)?[\s\p{Z}\p{Cf}"'`‘’“”}\].]*$"""  # noqa: RUF001
_OF_A_UUID: Final = "^" + "-?".join(f"([0-9a-fA-F]{{{digits}}})" for digits in (8, 4, 4, 4, 12)) + "$"
_MOST_DIGITS: Final = 20
_MOST_NODES_COMPARED: Final = 20_000_000
"""Reading so many ids takes some seconds. Those of a larger run are only looked up."""


class Near(NamedTuple):
    text: str
    id: str


def near_id(
    run: Published, kind: NodeType, texts: pa.Array, are_served: Callable[[pa.Array], Mask]
) -> Near | None:
    """A node that is served, and whose id is one of these texts, or a field of one, in any spelling."""
    fields, rows = [texts], [np.arange(len(texts))]
    for pattern in _BETWEEN_FIELDS:
        of_several = np.flatnonzero(pc.match_substring_regex(texts, pattern))
        split = pc.split_pattern_regex(texts.take(of_several), pattern)
        fields.append(pc.list_flatten(split))
        rows.append(of_several[pc.list_parent_indices(split).to_numpy()])
    found, rows_found = pa.concat_arrays(fields), np.concatenate(rows)
    for places, ids in _guesses(run, kind, found):
        if len(served := np.flatnonzero(are_served(ids))):
            return Near(texts[rows_found[places[served[0]]]].as_py(), ids[served[0]].as_py())
    return None


def _guesses(run: Published, kind: NodeType, texts: pa.Array) -> Iterator[tuple[np.ndarray, pa.Array]]:
    """Ids, each with the place of the text that it comes from."""
    yield np.arange(len(texts)), texts
    for spelled in _spellings(bare := _bare(texts)):
        differing = np.flatnonzero(pc.not_equal(spelled, texts))
        yield differing, spelled.take(differing)
    if sum(each.nodes for each in run.manifest.types) <= _MOST_NODES_COMPARED:
        gists = _gist(bare)
        for keys in _all_keys(run):
            ids = keys.take(np.flatnonzero(keys.types == run.manifest.types.index(kind))).ids(textual=True)
            places = pc.index_in(_gist(_bare(ids := ids.cast(texts.type))), gists)
            yield places.drop_null().to_numpy(), ids.filter(places.is_valid())


def _all_keys(run: Published) -> Iterator[Keys]:
    for number, shard in enumerate(run.manifest.shards):
        yield read_shard(run.blobs, shard, number).keys
    for stretch in stretches_of(run.manifest):
        yield list_nodes(run.blobs, stretch, BiasFormula.of(run.manifest, None)).keys


def _bare(texts: pa.Array) -> pa.Array:
    return pc.replace_substring_regex(texts, _AROUND, "")


def _spellings(bare: pa.Array) -> Iterator[pa.Array]:
    """As databases, spreadsheets and keyboards may have had them before they changed them."""
    uuids = (
        pc.replace_substring_regex(bare, _OF_A_UUID, form) for form in (r"\1-\2-\3-\4-\5", r"\1\2\3\4\5")
    )
    for form in (*uuids, pc.utf8_normalize(bare, "NFKC"), pc.utf8_normalize(bare, "NFD")):
        yield from (form, pc.utf8_lower(form), pc.utf8_upper(form))
    if (is_number := pc.ascii_is_decimal(bare)).true_count:
        for digits in range(1, _MOST_DIGITS + 1):
            yield pc.if_else(is_number, pc.utf8_lpad(pc.utf8_ltrim(bare, "0"), digits, "0"), bare)


def _gist(bare: pa.Array) -> pa.Array:
    """What all those spellings of an id have in common."""
    small = pc.utf8_lower(pc.utf8_normalize(bare, "NFKC"))
    small = pc.replace_substring_regex(small, _OF_A_UUID, r"\1\2\3\4\5")
    return pc.replace_substring_regex(small, r"^0+(\d+)$", r"\1")
