"""No setting is ignored in silence, on a run's first try or on a later one."""

import pytest

import graphquilt
from graphquilt.driver.recorder import End
from graphquilt.errors import UsageError
from graphquilt.home import Config
from graphquilt.runs.request import Submission
from graphquilt.runs.submission import Submitter
from graphquilt.settings import parse_toml
from support.shapes import communities, edge_table


@pytest.fixture
def submit(nights):
    (graph := nights.folder / "g.csv").write_text("src,dst\n1,2\n")

    def submit(toml, say=print, **flags):
        config = parse_toml(toml.encode(), Config, source="graphquilt.toml")
        submitter = Submitter(nights.ledger, nights.blobs, config, say)
        with submitter.submitted(Submission(str(graph), "night", overrides=flags)) as run:
            return run

    return submit


@pytest.mark.parametrize("changed", ["run.effort = 3", "run.effort = 2\nrun.task_memory_gib = 1", ""])
def test_a_run_is_not_repeated_once_the_file_has_other_settings(submit, changed):
    submit("run.effort = 2", seed=7)
    assert submit("run.effort = 2").spec.settings.seed == 7
    with pytest.raises(UsageError, match="use a new run ID"):
        submit(changed)


def test_a_resumed_run_takes_the_settings_that_change_no_vector(nights, submit):
    nights.writer(submit("")).conclude(End("failed", "out of memory", 1))
    run = submit("run.low_memory = true\nchecks.max_shrink = 0.5")
    assert (run.spec.settings.low_memory, run.terms.checks.max_shrink) == (True, 0.5)


@pytest.mark.parametrize(("name", "value"), [("stitches", "1"), ("start", '"random"')])
def test_a_retired_setting_is_named(submit, name, value):
    said = []
    submit(f"run.{name} = {value}", said.append)
    assert name in said[0]


@pytest.mark.parametrize("setting", [{"relation_weights": {"Bought": 0}}, {"as_of": "2027-01-01"}], ids=str)
def test_a_setting_that_cannot_take_effect_stops_the_run_and_frees_its_id(tmp_path, setting):
    edges = edge_table(*communities(300))
    how = {"home": tmp_path, "run_id": "night", "progress": False, "workers": 1}
    with pytest.raises(UsageError, match=next(iter(setting))):
        graphquilt.embed(edges, **how, **setting)
    graphquilt.embed(edges, **how).close()
