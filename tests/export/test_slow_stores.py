"""Stores that answer a copy before it is done, or that lose an answer."""

import threading
from contextlib import suppress

import pytest
from obstore.exceptions import GenericError
from obstore.store import S3Store

from graphquilt import UnavailableError, UsageError
from graphquilt.published.export import places, tasks
from graphquilt.storage.object_stores import locate
from tests.export.looking import contents
from tests.export.test_places import run

__all__ = ["run"]


def copy_like_azure(monkeypatch, seconds):
    """The new file is empty at first, and stays so if its source goes meanwhile."""

    def copy(store, source, target, overwrite):
        def fill():
            with suppress(FileNotFoundError):
                store.put(target, store.get(source).bytes())

        assert not overwrite, "a twin's whole file would be empty again"
        store.put(target, b"")
        if seconds is not None and not target.endswith("_SUCCESS"):
            threading.Timer(seconds, fill).start()

    monkeypatch.setattr(places.bucket, "_COPIES_SLOWLY", ("s3://",))
    monkeypatch.setattr(S3Store, "copy", copy)


def test_an_export_waits_for_copies_that_the_store_finishes_later(run, s3_url, tmp_path, monkeypatch):
    copy_like_azure(monkeypatch, 0.5)
    for out in s3_url, tmp_path / "calm":
        run.export(out)
    assert contents(s3_url) == contents(tmp_path / "calm")


def test_a_copy_that_never_ends_is_not_marked(run, s3_url, monkeypatch):
    copy_like_azure(monkeypatch, None)
    monkeypatch.setattr(places.bucket, "_COPY_SECONDS", 0)
    for _ in range(2):
        with pytest.raises(UnavailableError, match="has yet to fill"):
            run.export(s3_url)
    assert "_SUCCESS" not in contents(s3_url)


def test_a_file_that_is_cut_short_before_the_mark_is_not_marked(run, place, monkeypatch):
    def cut_short(*arguments, draft=tasks._draft):
        name, content = max(contents(place).items(), key=lambda file: len(file[1]))
        store, key = locate(place)
        store.put(f"{key}/{name}".lstrip("/"), content[:-1])
        return draft(*arguments)

    monkeypatch.setattr(tasks, "_draft", cut_short)
    with pytest.raises(UsageError, match="holds a damaged"):
        run.export(place)
    assert "_SUCCESS" not in contents(place)


@pytest.mark.parametrize("is_lasting", [False, True])
def test_an_upload_whose_answer_was_lost_is_made_again(run, s3_url, monkeypatch, is_lasting):
    seen = set()

    def lose_the_answer(place, name, *rest, upload=places.Bucket._upload):
        upload(place, name, *rest)
        if is_lasting or name not in seen:
            seen.add(name)
            raise GenericError("non-2xx status code: 404 Not Found: <Error><Code>NoSuchUpload</Code></Error>")

    monkeypatch.setattr(places.Bucket, "_upload", lose_the_answer)
    if is_lasting:
        with pytest.raises(UnavailableError, match="NoSuchUpload"):
            run.export(s3_url)
    else:
        assert run.export(s3_url) == 300
    assert ("_SUCCESS" in contents(s3_url)) != is_lasting
