"""A writer is paused, and its place is meanwhile emptied and given to the next run."""

import itertools
from contextlib import suppress

import pytest
from obstore.exceptions import GenericError
from obstore.store import S3Store

from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.published.export import places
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


def refuse(*_):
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


def wake_after_the_last_look(runs, url, monkeypatch, format):
    """Returns the next run's export as it was confirmed, while an upload that needs no copy was paused."""
    confirmed = {}
    add = places.Bucket._add_directly

    def late(place, name, content, size):
        def check():
            content.check()
            monkeypatch.setattr(places.Bucket, "_add_directly", add)
            empty(url)
            runs["b"].export(url, format=format)
            confirmed.update(visible(url))

        add(place, name, places.Content(content.chunks, check), size)

    monkeypatch.setattr(places.Bucket, "_add_directly", late)
    with pytest.raises(GraphquiltError, match="holds the export of run b"):
        runs["a"].export(url, format=format)
    return confirmed


@pytest.mark.parametrize("format", ["npy", "parquet"])
def test_a_late_file_does_not_stay_in_a_store_that_will_not_copy(runs, s3_url, monkeypatch, format):
    monkeypatch.setattr(S3Store, "copy", refuse)
    assert wake_after_the_last_look(runs, s3_url, monkeypatch, format) == visible(s3_url)


def test_a_late_file_that_is_too_large_to_copy_leaves_no_wrong_export(runs, s3_url, monkeypatch):
    for limit in "_LARGEST_COPY", "_LARGEST_CREATE":
        monkeypatch.setattr(places, limit, 10)
    confirmed = wake_after_the_last_look(runs, s3_url, monkeypatch, "npy")
    assert "_SUCCESS" not in visible(s3_url)
    runs["b"].export(s3_url, format="npy")
    assert contents(s3_url) == confirmed


def test_a_file_that_is_too_large_to_copy_is_whole(runs, s3_url, tmp_path, monkeypatch):
    for limit in "_LARGEST_COPY", "_LARGEST_CREATE":
        monkeypatch.setattr(places, limit, 200)
    for out in s3_url, tmp_path / "calm":
        runs["a"].export(out, format="npy")
    assert contents(s3_url) == contents(tmp_path / "calm")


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
