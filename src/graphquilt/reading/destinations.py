"""Where an export goes, and how it is complete or visibly not.

_EXPORT        written first: which run this is, and every file that the export may come to hold
_PART-I-OF-N   written by each machine of a fleet when its share is there
_SUCCESS       written last

Only files that an `_EXPORT` names are ever deleted, and a place that holds any other file is refused.
"""

import os
import shutil
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import Final, Protocol

from pydantic import ValidationError

from graphquilt.errors import UsageError
from graphquilt.settings import Frozen

CLAIM: Final = "_EXPORT"
SUCCESS: Final = "_SUCCESS"
_DRAFT: Final = ".graphquilt-draft-"


class Claim(Frozen):
    run_id: str
    digest: str
    parts: int
    files: tuple[str, ...]

    @property
    def part_markers(self) -> list[str]:
        return [f"_PART-{part}-OF-{self.parts}" for part in range(self.parts) if self.parts > 1]


class Destination(Protocol):
    def names(self) -> set[str]: ...

    def read(self, name: str) -> bytes: ...

    def writing(self, name: str) -> AbstractContextManager[Path]:
        """A local file to fill. It appears under its name, whole, if the block ends well."""

    def delete(self, names: set[str]) -> None: ...


class Folder:
    def __init__(self, path: Path) -> None:
        self.path = path

    def __str__(self) -> str:
        return str(self.path)

    def names(self) -> set[str]:
        found = (path for path in self.path.rglob("*") if path.is_symlink() or not path.is_dir())
        return {str(path.relative_to(self.path)) for path in found if not path.name.startswith(_DRAFT)}

    def read(self, name: str) -> bytes:
        return (self.path / name).read_bytes()

    @contextmanager
    def writing(self, name: str) -> Iterator[Path]:
        final = self.path / name
        final.parent.mkdir(parents=True, exist_ok=True)
        draft = final.with_name(_DRAFT + uuid.uuid4().hex)
        try:
            yield draft
            draft.replace(final)
        finally:
            draft.unlink(missing_ok=True)

    def delete(self, names: set[str]) -> None:
        for name in names:
            (self.path / name).unlink(missing_ok=True)
        for folder in {(self.path / name).parent for name in names} - {self.path}:
            with suppress(OSError):
                folder.rmdir()


class Bucket:
    def __init__(self, url: str) -> None:
        from graphquilt.inputs import s3

        self._s3, self._url = s3, url.rstrip("/")

    def __str__(self) -> str:
        return self._url

    def names(self) -> set[str]:
        return {found.url.removeprefix(f"{self._url}/") for found in self._s3.list_under(self._url)}

    def read(self, name: str) -> bytes:
        url, size, etag = self._s3.describe(f"{self._url}/{name}")
        return bytes(self._s3.read(url, etag, 0, size)) if size else b""

    @contextmanager
    def writing(self, name: str) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="graphquilt-") as folder:
            yield Path(folder, "draft")
            self._s3.upload(f"{self._url}/{name}", Path(folder, "draft"))

    def delete(self, names: set[str]) -> None:
        for name in names:
            self._s3.delete(f"{self._url}/{name}")


@contextmanager
def exporting(out: str, claim: Claim, part: int) -> Iterator[Destination]:
    """Yields where to write the claim's files, or this part's share of them."""
    if out.startswith("s3://"):
        with _marked(Bucket(out), claim, part) as bucket:
            yield bucket
        return
    if "://" in out:
        raise UsageError(f"{out}: an export goes to a folder or an s3:// URL")
    path = Path(out).expanduser().resolve()
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        if path.exists() and not path.is_dir():
            raise UsageError(f"{path} is a file, and an export is a folder")
        movable = os.access(path.parent, os.W_OK) and not path.is_mount() and path != Path.cwd()
        if movable and claim.parts == 1:
            with _renamed_into_place(path) as draft, _marked(draft, claim, part):
                yield draft
        else:
            with _marked(Folder(path), claim, part) as folder:
                yield folder
    except OSError as error:
        raise UsageError(f"cannot export to {path}: {error}") from error


@contextmanager
def _renamed_into_place(path: Path) -> Iterator[Folder]:
    """The older export stays readable until the new one is whole."""
    _earlier_claim(Folder(path))
    workshop = Path(tempfile.mkdtemp(prefix=_DRAFT, dir=path.parent))
    try:
        yield Folder(workshop / "new")
        _earlier_claim(Folder(path))  # Someone may have put a file there in the meantime.
        if path.exists():
            path.rename(workshop / "old")
        (workshop / "new").rename(path)
    finally:
        shutil.rmtree(workshop)


@contextmanager
def _marked(place: Destination, claim: Claim, part: int) -> Iterator[Destination]:
    earlier = _earlier_claim(place)
    if earlier and earlier != claim:
        if claim.parts > 1:  # A part cannot know whether its fellows have begun, so it deletes nothing.
            raise UsageError(f"{place} holds another export, of run {earlier.run_id}; parts need a new place")
        place.delete({SUCCESS})
        place.delete(place.names() & {*earlier.files, *earlier.part_markers})
    if earlier != claim:
        _write(place, CLAIM, claim.model_dump_json(indent=1))
    yield place
    if claim.parts > 1:
        _write(place, claim.part_markers[part], "")
    if _earlier_claim(place) != claim:
        raise UsageError(f"another export was started in {place} while this one was being written")
    if place.names().issuperset(claim.part_markers):
        _write(place, SUCCESS, "")


def _earlier_claim(place: Destination) -> Claim | None:
    """Of the export that is there, whole or not. Raises if anything else is."""
    names, claim = place.names(), None
    if CLAIM in names:
        with suppress(ValidationError):
            claim = Claim.model_validate_json(place.read(CLAIM))
            names -= {CLAIM, SUCCESS, *claim.files, *claim.part_markers}
    if names:
        raise UsageError(f"{place} holds {min(names)}, which no export wrote; choose an empty place")
    return claim


def _write(place: Destination, name: str, text: str) -> None:
    with place.writing(name) as path:
        path.write_text(text, encoding="utf-8")
