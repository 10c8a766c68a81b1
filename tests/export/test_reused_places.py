"""A writer is paused, and its place is meanwhile emptied and given to the next run."""

import itertools
from contextlib import suppress
from dataclasses import replace
from unittest.mock import Mock

import pytest
from obstore.exceptions import GenericError
from obstore.store import S3Store

from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UsageError
from graphquilt.published.export import places
from graphquilt.published.export.formats import File
from graphquilt.runs.exporting import outputs
from graphquilt.runs.exporting.outputs import Outputs
from graphquilt.storage.object_stores import locate
from tests.export.looking import contents
from tests.export.test_export_races import Interleaver, exporters  # noqa: F401
from tests.export.test_rollbacks import before_the_mark


def visible(place):
    return {name: content for name, content in contents(place).items() if not name.startswith(".")}


def empty(place):
    """Like `rm -r place/*`, this spares the hidden files."""
    store, key = locate(place)
    for name in visible(place):
        store.delete(f"{key}/{name}".lstrip("/"))


def refuse(*_, **__):
    raise GenericError("Server returned non-2xx status code: 501 Not Implemented")


@pytest.fixture
def runs(exporters):  # noqa: F811
    return exporters.runs


@pytest.mark.parametrize(("format", "is_abandoned"), [("npy", True), ("parquet", True), ("parquet", False)])
def test_a_writer_that_wakes_at_any_step_leaves_the_next_export_as_it_was(
    runs, place, tmp_path, monkeypatch, format, is_abandoned
):
    interleaver = Interleaver(monkeypatch, tmp_path / "home")
    # This is the step between reading the claim and acting on it.
    monkeypatch.setattr(places, "require_same", interleaver._wrapped(places.require_same))
    confirmed = []

    def use_again():
        empty(out)
        if is_abandoned:
            give_up(runs, out)
        else:
            monkeypatch.setattr(outputs, "SILENT_HOURS", 0)
        runs["b"].export(out, format=format)
        confirmed.append(visible(out))

    # A finished export tidies the hidden files away, but the writer might have woken before that.
    monkeypatch.setattr(type(places.open_place(place)), "tidy", lambda _: None)
    for step in itertools.count():
        out = f"{place}/{step}"
        interleaver.countdown, interleaver.meanwhile = step, use_again
        with suppress(GraphquiltError):
            runs["a"].export(out, format=format)
        interleaver.countdown = -1
        if len(confirmed) == step:
            break
        assert visible(out) == confirmed[-1]
    assert step > 20


def give_up(runs, place):
    """The user is wrong about the writer's death. It is the same if the writer may only read the catalog."""
    Outputs(runs["a"]._pin.ledger).abandon(place)


def wake_after_the_last_look(runs, url, monkeypatch, format, ending="", has_arrived=False):
    """Returns the next run's export as it was confirmed, while an upload that needs no copy was paused."""
    confirmed = {}
    add = places.Bucket._add_directly

    def use_again():
        monkeypatch.setattr(places.Bucket, "_add_directly", add)
        empty(url)
        with pytest.raises(UsageError, match="holds the export of run a, or did"):
            runs["b"].export(url, format=format)
        assert not visible(url)
        give_up(runs, url)
        runs["b"].export(url, format=format)
        confirmed.update(visible(url))

    def late(place, name, content, size):
        def check():
            is_due = name.endswith(ending) and not confirmed
            if is_due and has_arrived and place.has(name):
                use_again()
            content.check()
            if is_due and not has_arrived:
                use_again()

        add(place, name, replace(content, check=check), size)

    monkeypatch.setattr(places.Bucket, "_add_directly", late)
    with pytest.raises(GraphquiltError, match="holds the export of run b"):
        runs["a"].export(url, format=format)
    return confirmed


@pytest.mark.parametrize("format", ["npy", "parquet"])
def test_a_late_file_does_not_stay_in_a_store_that_will_not_copy(runs, s3_url, monkeypatch, format):
    monkeypatch.setattr(S3Store, "copy", refuse)
    assert wake_after_the_last_look(runs, s3_url, monkeypatch, format) == visible(s3_url)


@pytest.fixture
def large_files(monkeypatch):
    """The vectors are padded until they are uploaded in parts, and count as too large to be copied."""

    def padded(file, blobs, chunks=File.chunks):
        yield from chunks(file, blobs)
        yield bytes(6 << 20) if file.name.endswith(("vectors.npy", "biases.tsv")) else b""

    monkeypatch.setattr(File, "chunks", padded)
    for limit in "_LARGEST_CREATE", "PART_BYTES":
        monkeypatch.setattr(places.bucket, limit, 5 << 20)
    monkeypatch.setattr(S3Store, "copy", refuse)


@pytest.fixture
def named(s3_url):
    """A place that may take a large file of either run."""
    return f"{s3_url}/a-or-b"


@pytest.mark.parametrize(("format", "ending"), [("npy", "vectors.npy"), ("word2vec", "biases.tsv")])
@pytest.mark.parametrize("was_repeated", [False, True])
def test_no_export_gets_the_place_of_a_late_file_that_is_too_large_to_copy(
    runs, named, large_files, monkeypatch, format, ending, was_repeated
):
    """Not even if a twin has finished the export, and the writer has long been silent."""
    add = places.Bucket._add_directly

    def late(place, name, content, size):
        def check():
            content.check()
            monkeypatch.setattr(places.Bucket, "_add_directly", add)
            if was_repeated:
                runs["a"].export(named, format=format)
            empty(named)
            monkeypatch.setattr(outputs, "SILENT_HOURS", 0)
            with pytest.raises(UsageError, match="holds the export of run a, or did"):
                runs["b"].export(named, format=format)
            refused.append(visible(named))
            raise UnavailableError("and so on")

        add(place, name, replace(content, check=check) if name.endswith(ending) else content, size)

    refused = []
    monkeypatch.setattr(places.Bucket, "_add_directly", late)
    with pytest.raises(GraphquiltError):
        runs["a"].export(named, format=format)
    assert refused and not any(refused)


def test_a_large_file_that_came_in_time_spares_the_next_export(runs, named, large_files, monkeypatch):
    confirmed = wake_after_the_last_look(runs, named, monkeypatch, "npy", "vectors.npy", has_arrived=True)
    assert visible(named) == confirmed


def test_a_client_that_may_only_read_exports_a_file_that_is_too_large_to_copy_and_keeps_its_place(
    runs, named, tmp_path, large_files, monkeypatch
):
    with monkeypatch.context() as reading:
        reading.setattr(Outputs, "put", Mock(side_effect=AccessDeniedError("a reader may only read")))
        runs["a"].export(named, format="npy")
    runs["a"].export(tmp_path / "calm", format="npy")
    assert contents(named) == contents(tmp_path / "calm")
    empty(named)
    with pytest.raises(UsageError, match="upload may yet arrive"):
        runs["b"].export(named, format="npy")
    assert not visible(named)
    runs["a"].export(named, format="npy")


def test_a_client_that_can_leave_neither_a_record_nor_a_note_uploads_no_file_that_is_too_large_to_copy(
    runs, named, large_files, monkeypatch
):
    def write_if_absent(place, name, content, write=places.Bucket.write_if_absent):
        if place.name != named:
            raise places.OutOfReachError("it was refused")
        write(place, name, content)

    monkeypatch.setattr(Outputs, "put", Mock(side_effect=AccessDeniedError("a reader may only read")))
    monkeypatch.setattr(places.Bucket, "write_if_absent", write_if_absent)
    with pytest.raises(UsageError, match="or to change the catalog"):
        runs["a"].export(named, format="npy")
    assert not {"_SUCCESS", "product/vectors.npy"} & visible(named).keys()


@pytest.mark.parametrize("meanwhile", ["nothing", "it is stopped", "it is repeated"])
def test_in_a_store_that_will_not_copy_only_the_users_word_frees_a_place_whose_mark_is_on_its_way(
    runs, s3_url, monkeypatch, meanwhile
):
    """Nothing could keep that `_SUCCESS` from the next export's half-written files."""

    def use_again():
        if meanwhile == "it is stopped":
            known = Outputs(runs["a"]._pin.ledger)
            known.change(*known.recorded(s3_url), state="stopped")
        elif meanwhile == "it is repeated":
            runs["a"].export(s3_url)
        empty(s3_url)
        monkeypatch.setattr(outputs, "SILENT_HOURS", 0)
        with pytest.raises(UsageError, match="holds the export of run a, or did"):
            runs["b"].export(s3_url)

    monkeypatch.setattr(S3Store, "copy", refuse)
    before_the_mark(monkeypatch, s3_url, use_again)
    with suppress(UsageError):
        runs["a"].export(s3_url)
    give_up(runs, s3_url)
    for run in "ba":
        empty(s3_url)
        runs[run].export(s3_url)


def test_claims_of_one_second_can_be_told_apart(s3_url):
    """They may be on two servers that have one URL."""
    some = [places.Bucket(f"{s3_url}/{number}") for number in range(10)]
    for each in some:
        each.write_if_absent(places.CLAIM, b"the same")
    assert len({each.time_of(places.CLAIM) for each in some}) == len(some)


def test_a_writer_whose_file_came_in_time_takes_nothing_back(runs, s3_url, monkeypatch):
    monkeypatch.setattr(S3Store, "copy", refuse)
    assert wake_after_the_last_look(runs, s3_url, monkeypatch, "npy", has_arrived=True) == visible(s3_url)


def test_a_late_file_that_is_too_large_to_copy_leaves_no_wrong_export(runs, named, large_files, monkeypatch):
    confirmed = wake_after_the_last_look(runs, named, monkeypatch, "npy", "vectors.npy")
    assert "_SUCCESS" not in visible(named)
    runs["b"].export(named, format="npy")
    assert contents(named) == confirmed


def test_a_file_that_is_too_large_to_copy_is_whole(runs, named, tmp_path, large_files):
    for out in named, tmp_path / "calm":
        runs["a"].export(out, format="npy")
    assert contents(named) == contents(tmp_path / "calm")


def test_a_file_that_is_too_large_to_copy_needs_a_place_of_the_runs_own(runs, s3_url, large_files):
    """The next export to that place may be another home's, which would not know of our upload."""
    with pytest.raises(UsageError, match="in the place's name"):
        runs["a"].export(f"{s3_url}/latest", format="npy")
    runs["a"].export(f"{s3_url}/run=a", format="npy")
    assert "_SUCCESS" in visible(f"{s3_url}/run=a")


def test_a_writer_does_not_take_the_next_exports_mark_for_its_own(runs, place, monkeypatch):
    def use_again():
        empty(place)
        give_up(runs, place)
        runs["b"].export(place)

    before_the_mark(monkeypatch, place, use_again)
    with pytest.raises(UsageError, match="holds the export of run b"):
        runs["a"].export(place)


def test_a_writer_that_tidies_late_spares_the_next_exports_hidden_files(runs, place, monkeypatch):
    there, drafts = places.open_place(place), []
    tidy = type(there).tidy

    def late(self):
        claim = places.read_claim(there)
        empty(place)
        places.take(there, claim.model_copy(update={"run_id": "b"}))
        drafts.append(places.draft_mark(there))
        tidy(self)

    monkeypatch.setattr(type(there), "tidy", late)
    runs["a"].export(place)
    assert there.partials() == drafts != []
