"""A partition that fails after `train` is tried again, and `status` shows the attempts if it is refused."""

import pytest

from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from support.shapes import communities, edge_table, write_graph
from tests.runs.commands import Commands


def test_status_counts_the_attempts_of_the_stitch(tmp_path):
    cli = Commands(tmp_path)
    cli.graph = write_graph(tmp_path / "graph", edge_table(*communities(1000)))
    cli.run(
        "a", "--partitions", 1, "--workers", 1, expect=3, **{PIPELINE_VARIABLE: "tests.runs.wrecked_stitch"}
    )
    status = cli.status("a")
    [partition] = status["partitions"]
    assert status["state"] == "refused"
    assert (partition["attempts"], partition["saved"]) == (5, False)
    assert partition["errors"][0] < status["settings"]["max_alignment_error"] < partition["alignment_error"]


def spoiling(cli, run_id, times, **more):
    return cli.run(
        *(run_id, "--partitions", 3, "--workers", 1, "--fresh"),
        SPOILED_TIMES=times,
        SPOILED_LOG=cli.graph.with_name(run_id),
        **{PIPELINE_VARIABLE: "tests.runs.spoiled_after_the_stitch"} | more,
    )


def trainings(cli, run_id):
    return {count for task, count in cli.starts(run_id).items() if task.step == "train"}


@pytest.fixture
def cli(tmp_path):
    cli = Commands(tmp_path)
    cli.graph = write_graph(tmp_path / "graph", edge_table(*communities(2000)))
    return cli


def test_damage_after_the_last_round_costs_no_bit_and_no_saved_partition(cli):
    spoiling(cli, "damaged", times=1)
    assert "is sound" in cli.call("verify")
    spoiling(cli, "calm", times=0)
    assert cli.status("damaged")["digest"] == cli.status("calm")["digest"]
    assert trainings(cli, "damaged") == {1}
    assert [partition["attempts"] for partition in cli.status("damaged")["partitions"]] == [1, 2, 1]


def test_damage_that_stays_is_refused_after_every_attempt_and_a_crash_skips_none(cli):
    spoiling(cli, "a", times=99, expect=-9, GRAPHQUILT_CRASH_AT="before-revision:2")
    assert "after re-cutting" in spoiling(cli, "a", times=99, expect=3)
    assert [partition["attempts"] for partition in cli.status("a")["partitions"]] == [1, 5, 1]
    assert len(cli.graph.with_name("a").read_text()) == 5
    assert trainings(cli, "a") == {1}
