import re
from contextlib import closing

import pytest

from graphquilt.dataflow.tasks import Result
from graphquilt.home import Home
from graphquilt.pipeline.facts import Census, Holdout, PartitionFacts, Recall, RunFacts
from graphquilt.runs.ledger import HISTORY_ENTRIES, history_prefix, progress_key
from graphquilt.runs.receipt_batches import commits
from graphquilt.runs.records import Cost, HistoryEntry, Progress, Receipt, StepProgress, TaskId
from graphquilt.tools.report.page import report
from tests.published_runs import publish, random_nodes

HOSTILE = '<script>alert("$^")</script>'
UNPUBLISHED = {"manifest": None, "facts": None}


def record_a_bad_night(home, run):
    """Partition 1 loses its worker, and then fails the gate three times."""
    task = TaskId("train", 1)
    history = [
        HistoryEntry(1e9 + 1, "coordinator", "first"),
        HistoryEntry(1e9 + 2, "started", HOSTILE, task),
        HistoryEntry(1e9 + 3, "worker lost", HOSTILE),
        HistoryEntry(1e9 + 4, "coordinator", "second"),
        HistoryEntry(1e9 + 5, "started", "worker-2", task),
    ]
    step = StepProgress(name="train", stage="train", tasks=4, done=2, started=1e9 + 2, ended=1e9 + 50)
    put = {
        history_prefix(run) + "0": HISTORY_ENTRIES.dump_json(history),
        progress_key(run): Progress(steps=(step,)).model_dump_json().encode(),
    }
    for number, (errors, refusal) in enumerate([((0.2,), None), ((0.99, 0.97, 0.95), "no fit")]):
        facts = PartitionFacts(nodes=9, edges=9, anchors=5, held_out_anchors=1, work=90, errors=errors)
        receipt = Receipt(
            task=TaskId("train", number),
            result=Result(facts=facts.model_dump(), refusal=refusal),
            worker="worker-2",
            cost=Cost(started=1e9 + 5, seconds=45, cpu_seconds=45),
        )
        put |= next(commits(run, [receipt]))
    with closing(Home(home).catalog()) as catalog:
        catalog.commit(expect={}, put=put)


def test_a_refused_run_shows_its_reason_its_attempts_and_its_lost_machines(tmp_path):
    run = publish(tmp_path, random_nodes(a=[1]), state="refused", reason="no fit " + HOSTILE, **UNPUBLISHED)
    record_a_bad_night(tmp_path, run)
    page = report(tmp_path, truth="ignored, since there are no vectors")
    for text in ("no fit &lt;script", "1 of 4", "retried or raced: 1.", "Machines lost: 1.", "Incidents: 2"):
        assert text in page
    for label in ("retry", "machine lost", "new coordinator", "threshold", "earlier attempt", "failed"):
        assert label in page
    assert re.findall(r'<circle class="(teal|amber|red)"', page) == ["amber", "teal", "amber", "amber", "red"]
    assert "<script" not in page


@pytest.mark.parametrize("state", ["failed", "running"])
def test_a_run_that_has_done_nothing_has_a_report(tmp_path, state):
    publish(tmp_path, random_nodes(a=[1]), state=state, **UNPUBLISHED)
    assert f"<span>{state}</span>" in report(tmp_path)


def test_a_published_runs_page_is_escaped_and_needs_nothing_else(tmp_path):
    census = Census(nodes={HOSTILE: 1}, edges={})
    facts = RunFacts(nodes=1, edges=0, partitions=4, digest="abc", drift=0.0421, census=census)
    publish(tmp_path, random_nodes(**{HOSTILE: [1]}), facts=facts, continues=HOSTILE)
    page = report(tmp_path)
    assert "drift since last night</dt><dd>0.042" in page
    assert page.count("&lt;script") == 2
    assert "<script" not in page
    assert not re.search("src=|href=", page)


def test_the_page_shows_the_recall_on_held_out_edges_or_why_there_is_none(tmp_path):
    figures = {"edges": 4000, "recall": 0.183, "popular_recall": 0.042, "standard_error": 0.006}
    scored = Holdout(**figures, held_out=4000, seen_before=0, by_relation={HOSTILE: Recall(**figures)})
    unscored = Holdout(edges=0, held_out=0, seen_before=0, note="it is off")
    for home, holdout, texts in [
        (tmp_path / "scored", scored, ("<b>0.183</b>", "<td>0.042", "by relation", "&lt;script")),
        (tmp_path / "unscored", unscored, ("not scored on held-out edges: it is off",)),
    ]:
        facts = RunFacts(nodes=1, edges=0, partitions=4, digest="abc", drift=None, holdout=holdout)
        publish(home, random_nodes(a=[1]), facts=facts)
        page = report(home)
        assert [text for text in texts if text not in page] == []


def test_a_runs_scores_are_drawn_after_those_of_the_nights_before_it(tmp_path):
    last_night = None
    for run_id, recall in (("monday", 0.1), ("tuesday", 0.2), ("wednesday", 0.15), ("thursday", 0.3)):
        figures = {"edges": 900, "recall": recall, "popular_recall": 0.05, "standard_error": 0.01}
        holdout = Holdout(**figures, held_out=900, seen_before=0)
        facts = RunFacts(nodes=1, edges=0, partitions=4, digest="abc", drift=None, holdout=holdout)
        publish(tmp_path, random_nodes(a=[1]), run_id=run_id, facts=facts, compared_with=last_night)
        last_night = run_id

    page = report(tmp_path, "wednesday")
    assert re.findall(r"<title>(\w+): 0", page) == ["monday", "tuesday", "wednesday"]
    depths = re.findall(r'<circle class="blue" cx="[\d.]+%" cy="([\d.]+)%"', page)
    monday, tuesday, wednesday = map(float, depths)
    assert 0 < tuesday < wednesday < monday < 100
