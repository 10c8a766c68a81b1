"""What every blob store must do."""

import tracemalloc
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

from graphquilt.errors import BlobLostError, UsageError
from graphquilt.home import Home
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.bucket import Bucket
from support.services import flip_byte


class InBucket(NamedTuple):
    """An object that a test can damage as it would a file."""

    bucket: Bucket
    name: str

    def read_bytes(self) -> bytes:
        return bytes(self.bucket.get(self.name))

    def write_bytes(self, data: bytes) -> None:
        self.bucket.put(self.name, bytes(data))


class Subject(NamedTuple):
    blobs: Blobs
    space: str
    place: list[Path] | Bucket

    def files(self, ref: BlobRef) -> list[Path] | list[InBucket]:
        if isinstance(self.place, Bucket):
            return [InBucket(self.place, f"blobs/{ref.space}/{ref.digest}")]
        return [path for folder in self.place if (path := folder / ref.space / ref.digest).exists()]


@pytest.fixture(params=["folder", "replicated", "bucket"])
def subject(request: pytest.FixtureRequest, tmp_path: Path) -> Subject:
    if request.param == "folder":
        return Subject(FolderBlobs(tmp_path / "blobs"), uuid.uuid4().hex, [tmp_path / "blobs"])
    if request.param == "bucket":
        url = request.getfixturevalue("s3_url")
        return Subject(Home(url).blobs(), uuid.uuid4().hex, Bucket(url))
    stores = request.getfixturevalue("shared_stores")
    return Subject(stores.client(), uuid.uuid4().hex, [node.folder for node in stores.nodes])


def table(count: int, width: int, seed: int = 0) -> np.ndarray:
    return np.random.default_rng(seed).integers(0, 256, (count, width), np.uint8)


def rows(*indices: int) -> np.ndarray:
    return np.array(indices, np.uint32)


def test_sections_of_any_kind_and_size_come_back_in_the_order_asked(subject: Subject) -> None:
    blobs, space, _ = subject
    grid = np.arange(12).reshape(3, 4).T
    sections = [b"", bytearray(b"ab"), memoryview(b"abcd")[::2], grid, np.zeros((0, 3)), table(5000, 1000)]
    ref = blobs.put_sections(space, sections)
    order = [5, 0, 3, 3, 1, 4, 2]
    found = blobs.read_sections([(ref, index) for index in order])
    assert [bytes(section) for section in found] == [memoryview(sections[i]).tobytes() for i in order]


def test_a_shuffle_reads_thousands_of_sections_from_many_blobs(subject: Subject) -> None:
    blobs, space, _ = subject
    refs = [blobs.put_sections(space, [b"%d-%d" % (b, s) for s in range(1000)]) for b in range(20)]
    found = blobs.read_sections([(ref, s) for s in range(1000) for ref in refs])
    assert found == [b"%d-%d" % (b, s) for s in range(1000) for b in range(20)]


@pytest.mark.parametrize("width", [4, 8, 12, 128, 256])
def test_rows_are_gathered_across_tables_in_the_order_asked(subject: Subject, width: int) -> None:
    blobs, space, _ = subject
    tables = [table(count, width, count) for count in (1, 0, 700, 20_000)]
    picks = [rows(0, 0), rows(), rows(), np.random.default_rng(1).integers(0, 20_000, 150_000, np.uint32)]
    found = blobs.gather_rows([(blobs.put_table(space, t), p) for t, p in zip(tables, picks, strict=True)])
    assert np.array_equal(found, np.concatenate([t[p] for t, p in zip(tables, picks, strict=True)]))


def test_asking_for_nothing_gives_nothing(subject: Subject) -> None:
    blobs, space, _ = subject
    assert blobs.put_sections(space, []).count == 0
    assert blobs.read_sections([]) == []
    assert blobs.gather_rows([(blobs.put_table(space, table(0, 8)), rows())]).shape == (0, 8)
    assert blobs.audit([], deep=True) == blobs.repair([], deep=True) == []
    blobs.delete([])


def test_a_blobs_name_depends_on_its_content_alone(subject: Subject) -> None:
    """Digests are published and compared between machines, so the formats must never drift."""
    blobs, space, _ = subject
    sections = blobs.put_sections(space, [b"graph", b"", b"quilt"])
    tabled = blobs.put_table(space, np.arange(160, dtype=np.uint8).reshape(2, 80))
    assert sections.digest == "937dea1ad09f24d064338c344a6acbc159d6eb56a5d0f47453b72c8cbff2cd5d"
    assert tabled.digest == "3040152be40cff72d806d12339b04f3f990b103824f4733490cb19aab069e50a"


def test_a_callers_mistake_is_not_taken_for_a_loss(subject: Subject) -> None:
    blobs, space, _ = subject
    sections, narrow = blobs.put_sections(space, [b"a"]), blobs.put_table(space, table(2, 4))
    for mistake in (
        lambda: blobs.read_sections([(sections, 1)]),
        lambda: blobs.read_sections([(narrow, 0)]),
        lambda: blobs.gather_rows([(narrow, rows(2))]),
        lambda: blobs.gather_rows([(narrow, rows(0)), (blobs.put_table(space, table(2, 8)), rows(0))]),
        lambda: blobs.put_table(space, table(2, 6)),
        lambda: blobs.put_sections("../up", [b"a"]),
        lambda: blobs.sweep(".."),
    ):
        with pytest.raises(UsageError):
            mistake()


def test_no_flipped_byte_goes_unnoticed_by_a_reader(subject: Subject) -> None:
    blobs, space, _ = subject
    sections, tabled = blobs.put_sections(space, [b"abc", b"", b"defg"]), blobs.put_table(space, table(3, 8))
    for ref, read in (
        (sections, lambda: blobs.read_sections([(sections, index) for index in range(3)])),
        (tabled, lambda: blobs.gather_rows([(tabled, rows(0, 1, 2))])),
    ):
        # A reader takes nothing from the 24-byte header.
        for position in range(24, ref.size):
            for path in subject.files(ref):
                flip_byte(path, position)
            with pytest.raises(BlobLostError) as caught:
                read()
            assert caught.value.digests == (ref.digest,)
            for path in subject.files(ref):
                flip_byte(path, position)
        read()


def test_sound_parts_in_the_wrong_place_are_refused(subject: Subject) -> None:
    blobs, space, _ = subject
    twin = table(2, 8)
    twin[1] = 0
    ref, other = blobs.put_table(space, table(2, 8)), blobs.put_table(space, twin)
    for path in subject.files(ref):
        path.write_bytes(subject.files(other)[0].read_bytes())
    for path in subject.files(other):
        data = path.read_bytes()
        path.write_bytes(data[:24] + data[36:] + data[24:36])
    for misplaced in (ref, other):
        with pytest.raises(BlobLostError):
            blobs.gather_rows([(misplaced, rows(0))])


@pytest.mark.parametrize("size", [0, 10, 30, 5000])
def test_a_truncated_blob_is_lost_until_it_is_put_again(subject: Subject, size: int) -> None:
    blobs, space, _ = subject
    content = table(1000, 64)
    tabled, sections = blobs.put_table(space, content), blobs.put_sections(space, [content])
    blobs.gather_rows([(tabled, rows(999))])
    for path in subject.files(tabled) + subject.files(sections):
        path.write_bytes(path.read_bytes()[:size])
    with pytest.raises(BlobLostError):
        blobs.gather_rows([(tabled, rows(999))])
    with pytest.raises(BlobLostError):
        blobs.read_sections([(sections, 0)])
    assert blobs.repair([tabled, sections], deep=False) == [tabled, sections]
    blobs.put_table(space, content)
    assert blobs.audit([tabled, sections], deep=True) == [blobs.copies, 0]


def test_only_a_deep_audit_sees_rot(subject: Subject) -> None:
    blobs, space, _ = subject
    good, bad = (blobs.put_sections(space, [word]) for word in (b"good", b"bad"))
    flip_byte(subject.files(bad)[0], 0)
    assert blobs.audit([good, bad], deep=False) == [blobs.copies, blobs.copies]
    assert blobs.audit([good, bad], deep=True) == [blobs.copies, blobs.copies - 1]
    assert blobs.examine([good, bad]) == [(blobs.copies, 0), (blobs.copies - 1, 1)]


def test_deleting_and_sweeping_take_only_what_they_name(subject: Subject) -> None:
    blobs, space, _ = subject
    refs = [blobs.put_sections(space, [word]) for word in (b"deleted", b"swept", b"kept")]
    refs.append(blobs.put_sections(f"{space}.other", [b"deleted"]))
    blobs.delete(refs[:1] * 2)
    assert [bool(copies) for copies in blobs.audit(refs, deep=False)] == [False, True, True, True]
    blobs.sweep(space, keep=refs[2:3])
    assert [bool(copies) for copies in blobs.audit(refs, deep=False)] == [False, False, True, True]
    blobs.sweep(space)
    blobs.sweep(space)
    assert {name for name in blobs.spaces() if name.startswith(space)} == {f"{space}.other"}


def test_threads_share_a_store(subject: Subject) -> None:
    blobs, space, _ = subject

    def round_trip(number: int) -> bool:
        content = table(300, 64, number % 10)
        found = blobs.gather_rows([(blobs.put_table(space, content), np.arange(300, dtype=np.uint32))])
        return np.array_equal(found, content)

    with ThreadPoolExecutor(8) as pool:
        assert all(pool.map(round_trip, range(60)))


def test_a_small_section_does_not_keep_the_memory_of_its_whole_blob(subject: Subject) -> None:
    blobs, space, _ = subject
    ref = blobs.put_sections(space, [bytes(8 << 20), b"small"])
    tracemalloc.start()
    try:
        sections = blobs.read_sections([(ref, 1)])
        kept_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert sections == [b"small"]
    assert kept_bytes < ref.size / 2
