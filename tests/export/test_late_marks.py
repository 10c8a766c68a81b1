"""A worker is paused just before it uploads `_SUCCESS` to a store that will not copy."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from obstore.store import S3Store

from graphquilt.published.export import places, tasks
from graphquilt.published.export.formats import File
from tests.export.looking import exported_run
from tests.export.test_exporter import fleet  # noqa: F401
from tests.export.test_reused_places import empty, refuse, visible


def test_a_worker_whose_task_another_has_done_does_not_mark_the_next_export(fleet, s3_url, monkeypatch):  # noqa: F811
    paused, woken, late, seen = threading.Event(), threading.Event(), [], set()

    def write(place, name, *rest, write=places.Bucket.write):
        if name == places.SUCCESS and not paused.is_set():
            paused.set()
            woken.wait()
        write(place, name, *rest)

    def before(task):
        if isinstance(task.action, tasks.Finish) and not late:
            late.append(pool.submit(tasks.perform, fleet.blobs, task))
            assert paused.wait(120)
        elif isinstance(task.action, File) and late and not woken.is_set():
            woken.set()
            late[0].exception()
            seen.update(visible(s3_url))
        return task

    monkeypatch.setattr(S3Store, "copy", refuse)
    monkeypatch.setattr(places.Bucket, "write", write)
    fleet.before = before
    with ThreadPoolExecutor(1) as pool:
        try:
            fleet.request("mon", s3_url)
            fleet.end_due()
            assert places.SUCCESS in visible(s3_url)
            empty(s3_url)
            fleet.request("tue", s3_url)
            fleet.end_due()
            assert [each.state for each in fleet.exports.all()] == ["complete", "refused"]
        finally:
            woken.set()
    assert places.SUCCESS not in seen, "it was there before any of the vectors"


@pytest.mark.parametrize("may_delete", [True, False])
def test_a_twin_that_begins_after_the_end_marks_nothing(fleet, s3_url, monkeypatch, may_delete):  # noqa: F811
    marks = []

    def before(task):
        marks.extend([task.action] * isinstance(task.action, tasks.Finish))
        return task

    monkeypatch.setattr(S3Store, "copy", refuse)
    fleet.before = before
    fleet.request("mon", s3_url)
    with monkeypatch.context() as patch:
        if not may_delete:
            patch.setattr(places.Bucket, "remove", lambda *_: None)
        fleet.end_due()
    empty(s3_url)
    places.Bucket(s3_url).mark(marks[0].draft)
    assert not visible(s3_url)
    fleet.request("tue", s3_url)
    fleet.end_due()
    assert exported_run(s3_url) == "tue"
