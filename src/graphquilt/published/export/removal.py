"""Deleting one output's files, and no others that may lie beside them."""

import re
from contextlib import suppress
from pathlib import Path

from graphquilt.crashpoints import crash_point
from graphquilt.published.export import places
from graphquilt.published.export.places import CLAIM, SUCCESS, Claim
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.object_stores import is_object_url


def is_complete(place: str) -> bool:
    return places.open_place(place).has(SUCCESS)


def is_in_sight(place: str, run_id: str) -> bool:
    """A folder that is missing has been deleted only if the one that all runs share is there."""
    shared = (folder for folder in Path(place).parents if run_id not in str(folder))
    return is_object_url(place) or next(shared, Path(place)).is_dir()


def has_files_of(place: str, run_id: str, digest: str) -> bool:
    """The claim comes first, and goes last."""
    claim = places.read_claim(places.open_place(place))
    return claim is not None and (claim.run_id, claim.digest) == (run_id, digest)


def has_unclaimed_files(name: str) -> bool:
    """As when someone has begun to delete it. Nothing then tells which of them are ours."""
    place = places.open_place(name)
    return not place.has(CLAIM) and bool(place.sizes())


def remove(name: str, run_id: str, digest: str, *, keeps_folder: bool = False) -> None:
    """`_SUCCESS` goes first and the claim last, so that this can be repeated after any crash."""
    place = places.open_place(name)
    claim = places.read_claim(place)
    if claim and (claim.run_id, claim.digest) != (run_id, digest):
        return
    ours = []
    if claim:
        pattern = re.compile("|".join([rf"[^/]+-{claim.tag}\.parquet", *_untagged(claim)]))
        ours = [*filter(pattern.fullmatch, place.sizes()), *place.partials()]
        place.remove(SUCCESS)
        crash_point("while-deleting-output")
        in_parallel(place.remove, ours)
        place.remove(CLAIM)
    folders = [*{Path(name, file).parent for file in ours if "/" in file}, *[Path(name)] * (not keeps_folder)]
    for folder in [] if is_object_url(name) else folders:
        with suppress(OSError):  # It has somebody's files.
            folder.rmdir()


def _untagged(claim: Claim) -> list[str]:
    """Patterns for the names of its files that lack its tag. If it names no types, it has them all."""
    from graphquilt.published.export import formats, table  # Numba must not delay `outputs`.

    if claim.format == "npy" and not claim.types:
        return [f"[^/]+/{re.escape(Path(name).name)}" for name in formats.array_names("any")]
    if claim.format == "npy":
        return [re.escape(name) for type in claim.types for name in formats.array_names(type)]
    if claim.format == "word2vec":
        return [r"vectors\.txt", r"biases\.tsv"]
    return [re.escape(table.REPORT)] if claim.table else [r"groups\.parquet"] if claim.groups else []
