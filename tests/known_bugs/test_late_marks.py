"""A worker is paused just before it uploads `_SUCCESS` to a store that will not copy."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from obstore.store import S3Store

from graphquilt.errors import UsageError
from graphquilt.published.export import places, tasks
from graphquilt.published.export.formats import File
from tests.export.looking import exported_run
from tests.export.test_exporter import fleet  # noqa: F401
from tests.export.test_reused_places import empty, refuse, visible
from tests.known_bugs.expected import open_bug, where_it_shows


@open_bug("ot1")
def test_a_worker_whose_task_another_has_done_does_not_mark_the_next_export(fleet, s3_url, monkeypatch):  # noqa: F811
    paused, woken, late, seen = threading.Event(), threading.Event(), [], set()

    def write(place, name, *rest, write=places.Bucket.write):
        if name == places.SUCCESS and not paused.is_set():
            paused.set()
            woken.wait()
        write(place, name, *rest)

    def before(task):
        if isinstance(task.action, tasks.Mark) and not late:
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
            assert exported_run(s3_url) == "mon"
            empty(s3_url)
            with suppress(UsageError):  # To refuse the place would be right too.
                fleet.request("tue", s3_url)
                fleet.end_due()
        finally:
            woken.set()
    with where_it_shows():
        assert places.SUCCESS not in seen, "it was there before any of the vectors"
