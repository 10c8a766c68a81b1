"""`status` shows which partition the stitch refused, as it does for one that `train` refused."""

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
