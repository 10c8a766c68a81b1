"""A writer is paused, and its place is meanwhile emptied and given to the next run."""

import itertools
import os
from contextlib import suppress
from dataclasses import replace
from itertools import repeat
from unittest.mock import Mock

import httpx
import pytest
from obstore import open_writer
from obstore.exceptions import GenericError
from obstore.store import S3Store

from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.published.export import places
from graphquilt.published.export.formats import File
from graphquilt.storage import object_stores, open_uploads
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


@pytest.mark.parametrize("format", ["npy", "parquet"])
def test_a_writer_that_wakes_at_any_step_leaves_the_next_export_as_it_was(runs, place, monkeypatch, format):
    interleaver = Interleaver(monkeypatch)
    # This is the step between reading the claim and acting on it.
    monkeypatch.setattr(places, "require_same", interleaver._wrapped(places.require_same))
    confirmed = []

    def use_again():
        empty(out)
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


def abort_by_hand(url):
    [upload] = open_uploads.under(url, locate(url)[1])
    assert open_uploads._send(url, "DELETE", upload.key, {"uploadId": upload.id}).is_success


def wake_after_the_last_look(runs, url, monkeypatch, format, ending="", has_arrived=False):
    """Returns the next run's export as it was confirmed, while an upload that needs no copy was paused."""
    confirmed = {}
    add = places.Bucket._add_directly

    def use_again():
        monkeypatch.setattr(places.Bucket, "_add_directly", add)
        empty(url)
        if places.Bucket(url).uploads():
            with pytest.raises(UsageError, match=f"unfinished upload of .*{ending}"):
                runs["b"].export(url, format=format)
            abort_by_hand(url)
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
    for limit in "_LARGEST_COPY", "_LARGEST_CREATE", "_PART_BYTES":
        monkeypatch.setattr(places, limit, 5 << 20)
    monkeypatch.setattr(S3Store, "copy", refuse)


@pytest.fixture
def named(s3_url):
    """A place that may take a large file of either run."""
    return f"{s3_url}/a-or-b"


@pytest.mark.parametrize("has_arrived", [False, True])
@pytest.mark.parametrize("variable", ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"])
def test_a_late_file_that_is_too_large_to_copy_spares_the_next_export(
    runs, named, large_files, monkeypatch, variable, has_arrived
):
    monkeypatch.setenv(variable, os.environ["AWS_ENDPOINT_URL"])
    confirmed = wake_after_the_last_look(runs, named, monkeypatch, "npy", "vectors.npy", has_arrived)
    assert visible(named) == confirmed


def test_a_writer_whose_file_came_in_time_takes_nothing_back(runs, s3_url, monkeypatch):
    monkeypatch.setattr(S3Store, "copy", refuse)
    assert wake_after_the_last_look(runs, s3_url, monkeypatch, "npy", has_arrived=True) == visible(s3_url)


def wake_unseen(runs, url, monkeypatch):
    """Only the first writer's keys may list uploads."""
    monkeypatch.setattr(places.Bucket, "uploads", lambda _: [])
    return wake_after_the_last_look(runs, url, monkeypatch, "npy", "vectors.npy")


def test_a_late_file_that_is_too_large_to_copy_leaves_no_wrong_export(runs, named, large_files, monkeypatch):
    confirmed = wake_unseen(runs, named, monkeypatch)
    assert "_SUCCESS" not in visible(named)
    runs["b"].export(named, format="npy")
    assert contents(named) == confirmed


def test_a_file_that_is_too_large_to_copy_is_whole(runs, named, tmp_path, large_files):
    for out in named, tmp_path / "calm":
        runs["a"].export(out, format="npy")
    assert contents(named) == contents(tmp_path / "calm")


@pytest.mark.parametrize("may_list_uploads", [False, True])
def test_a_file_that_is_too_large_to_copy_needs_a_place_of_the_runs_own(
    runs, s3_url, large_files, monkeypatch, may_list_uploads
):
    """Whatever our keys may do, those of the next export to that place may not see our upload."""
    if not may_list_uploads:
        monkeypatch.setattr(open_uploads, "_send", lambda *_: httpx.Response(403))
    with pytest.raises(UsageError, match="in the place's name"):
        runs["a"].export(f"{s3_url}/latest", format="npy")
    assert not places.Bucket(f"{s3_url}/latest").uploads()
    runs["a"].export(f"{s3_url}/run=a", format="npy")
    assert "_SUCCESS" in visible(f"{s3_url}/run=a")


def test_a_forked_process_lists_uploads_too(s3_url, monkeypatch):
    store, prefix = locate(s3_url)
    writer = open_writer(store, f"{prefix}/a b+c=d.npy", buffer_size=10)
    writer.write(bytes(50))
    monkeypatch.setattr(object_stores, "is_relayed", lambda: True)
    [upload] = open_uploads.under(s3_url, prefix)
    assert upload.key == f"{prefix}/a b+c=d.npy"


def test_a_writer_does_not_take_the_next_exports_mark_for_its_own(runs, place, monkeypatch):
    def use_again():
        empty(place)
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


def test_a_late_table_of_biases_is_seen_too(runs, named, large_files, monkeypatch):
    assert wake_after_the_last_look(runs, named, monkeypatch, "word2vec", "biases.tsv") == visible(named)


@pytest.mark.parametrize("answer", [httpx.ConnectError("self-signed"), httpx.Response(503, text="a proxy")])
def test_a_store_that_only_the_library_reaches_takes_exports(runs, s3_url, monkeypatch, answer):
    monkeypatch.setattr(open_uploads, "_PAUSES", (0,))
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", Mock(side_effect=repeat(answer)))
    runs["a"].export(s3_url)
    assert "_SUCCESS" in visible(s3_url)


def test_a_store_that_throttles_the_list_of_uploads_is_waited_for(s3_url, monkeypatch):
    monkeypatch.setattr(open_uploads, "_PAUSES", (0,))
    slow_down = httpx.Response(503, text="<Error><Code>SlowDown</Code></Error>")
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lambda *_: slow_down)
    with pytest.raises(UnavailableError, match="503"):
        open_uploads.under(s3_url, "")


def is_spared(runs, url, name):
    """Whether another program's unfinished upload outlasts an export to that place."""
    store, prefix = locate(url)
    writer = open_writer(store, f"{prefix}/{name}", buffer_size=10)
    writer.write(bytes(50))
    assert open_uploads.under(url, prefix)
    with suppress(UsageError):
        runs["a"].export(url)
    return bool(open_uploads.under(url, prefix))


@pytest.mark.parametrize(
    "name", ["orders/data/{}.parquet", "part-00000-{}.parquet", "model/weights.npy", "vectors.txt"]
)
def test_another_programs_upload_is_not_aborted(runs, s3_url, name):
    assert is_spared(runs, s3_url, name.format("01234567-89ab-cdef-0123-456789abcdef"))


@pytest.mark.parametrize("format", ["npy", "parquet", "word2vec"])
def test_the_upload_of_any_file_of_an_export_would_be_seen(runs, tmp_path, format):
    runs["a"].export(out := tmp_path / "out", format=format)
    names = [name for name in visible(out) if not name.startswith("_")]
    assert names and [name for name in names if not places._OUR_NAMES.fullmatch(name)] == []
