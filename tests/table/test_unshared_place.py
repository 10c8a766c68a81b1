"""A table whose workers have a folder of their own under the client's path."""

import graphquilt
from graphquilt.driver import exports
from graphquilt.published.export.table import TableJob
from tests.export.looking import exported_run
from tests.published_runs import publish, random_nodes


def test_the_client_writes_a_table_whose_folder_the_workers_do_not_share(tmp_path, monkeypatch):
    publish(tmp_path / "home", random_nodes(0, product=[*range(300)]), "night", 2)
    (theirs := tmp_path / "theirs").mkdir()
    perform_all = exports.perform_all

    def moved(task):
        there = {"place": str(theirs)}
        action = task.action.model_copy(update=there) if isinstance(task.action, TableJob) else task.action
        return task.model_copy(update=there | {"action": action})

    monkeypatch.setattr(
        exports, "perform_all", lambda fleet, show, tasks: perform_all(fleet, show, [*map(moved, tasks)])
    )
    with graphquilt.open(tmp_path / "home") as run:
        run.similar_all("product", tmp_path / "ours", k=3, workers=1, progress=False)

    assert not list(theirs.iterdir())
    assert exported_run(tmp_path / "ours") == "night"
