"""Making a run from Python: in this process, in a script, on a terminal and in a notebook."""

import logging
import os
import pty
import subprocess
import sys
import threading
from contextlib import suppress

import nbclient
import nbformat
import pandas as pd
import pyarrow as pa
import pytest

import graphquilt
from graphquilt.errors import UnavailableError
from graphquilt.home import Home
from graphquilt.inputs.table_formats import rereadable
from graphquilt.kernels.compiling import load_kernels
from graphquilt.runs import submission
from graphquilt.runs.pipeline_loader import load_pipeline

ORDERS = pd.DataFrame(
    {
        "src_type": "shopper",
        "src": [shopper for shopper in range(60) for _ in range(4)],
        "relation": "bought",
        "dst_type": "product",
        "dst": [shopper % 2 * 100 + (shopper // 2 + k) % 8 for shopper in range(60) for k in range(4)],
    }
)
SCRIPT = "import graphquilt\nrun = graphquilt.embed('orders.parquet')\nprint(run.types['product'].nodes)"


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("GRAPHQUILT_HOME", raising=False)
    ORDERS.to_parquet("orders.parquet")
    ORDERS[:20].to_parquet("few.parquet")


def test_it_returns_the_run_that_the_command_makes(tmp_path):
    command = ["run", "orders.parquet", "--home=other", "--partitions=1", "--seed=3"]
    subprocess.run([sys.executable, "-m", "graphquilt", *command], check=True)
    with graphquilt.embed(tmp_path / "orders.parquet", home="home", partitions=1, seed=3) as run:
        assert run.digest == graphquilt.open("other").digest
        [found] = run.recommend("shopper", [0], among="product", k=4, exclude=[[0, 1, 2, 3]])
        assert {product.id for product in found} == {4, 5, 6, 7}


def test_with_no_home_each_run_stands_alone():
    first = graphquilt.embed("orders.parquet")
    second = graphquilt.embed("few.parquet")
    assert graphquilt.open().id == graphquilt.open("graphquilt-home").id == second.id
    assert first.vectors("shopper", [59]).shape == (1, 128)


def test_a_run_that_a_check_holds_is_an_error_but_one_that_is_held_on_request_is_not():
    first = graphquilt.embed("orders.parquet", home="home")
    with pytest.raises(graphquilt.HeldError, match="graphquilt promote small"):
        graphquilt.embed("few.parquet", home="home", run_id="small")
    assert graphquilt.embed("orders.parquet", home="home", run_id="later", promote=False).id == "later"
    assert graphquilt.open("home").id == first.id


def test_a_failure_raises_the_error_that_has_its_exit_code():
    ORDERS.assign(weight=-1.0).to_parquet("returns.parquet")
    with pytest.raises(graphquilt.BadInputError, match="weight"):
        graphquilt.embed("returns.parquet")
    with pytest.raises(graphquilt.UsageError, match="partitons: there is no such setting"):
        graphquilt.embed("orders.parquet", partitons=2)


def test_it_leaves_the_callers_logging_alone_and_can_be_silent(capfd, caplog):
    load_pipeline()
    load_kernels()  # It may have to say that it is compiling.
    caplog.clear()
    caplog.set_level(logging.INFO)
    handlers = list(logging.root.handlers)
    graphquilt.embed("orders.parquet", progress=False)
    assert logging.root.handlers == handlers
    assert not [record for record in caplog.records if record.name.startswith("graphquilt")]
    assert capfd.readouterr() == ("", "")


def test_no_task_of_a_calm_run_fails_even_once(tmp_path):
    graphquilt.embed(graphquilt.Table(ORDERS[["src", "dst"]]), tmp_path / "calm", progress=False).close()
    assert "task failed" not in Home(tmp_path / "calm").log_file.read_text()


def test_a_script_needs_no_guard_and_shows_bars_on_a_terminal(tmp_path):
    (tmp_path / "script.py").write_text(SCRIPT)
    screen, terminal = pty.openpty()
    environment = os.environ | {"TERM": "xterm", "PYTHONIOENCODING": "utf-8"}
    command = [sys.executable, "script.py"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=terminal, env=environment) as script:
        os.close(terminal)
        shown = b""
        with os.fdopen(screen, "rb", buffering=0) as output, suppress(OSError):
            while chunk := output.read(4096):
                shown += chunk
        assert script.stdout.read() == b"16\n"
    assert "━" in shown.decode()


def test_a_notebook_shows_one_table_that_is_kept_up_to_date():
    notebook = nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell(SCRIPT)])
    nbclient.execute(notebook)
    outputs = notebook.cells[0].outputs
    [table] = [output.data["text/html"] for output in outputs if output.output_type == "display_data"]
    assert "publish" in table and "━" in table
    assert outputs[-1].text == "16\n"


def test_commands_that_only_use_the_catalog_do_not_load_numba():
    graphquilt.embed("orders.parquet", home="home", run_id="first")
    graphquilt.embed("orders.parquet", home="home", run_id="second", promote=False)
    for command in (["runs"], ["status"], ["promote", "second"], ["rollback"]):
        python = [sys.executable, "-X", "importtime", "-m", "graphquilt"]
        done = subprocess.run([*python, *command, "--home=home"], capture_output=True, text=True, check=True)
        assert "numba" not in done.stderr, command


@pytest.mark.parametrize("described", [lambda stream: stream, graphquilt.Table], ids=["bare", "described"])
def test_a_stream_keeps_its_rows_when_the_snapshot_is_taken_again(monkeypatch, described):
    take_snapshot = submission.take_snapshot

    def lost_once(*args):
        take_snapshot(*args)
        monkeypatch.setattr(submission, "take_snapshot", take_snapshot)
        raise UnavailableError("the snapshot was lost")

    monkeypatch.setattr(submission, "take_snapshot", lost_once)
    stream = pa.table(ORDERS[:120]).to_reader()
    with graphquilt.embed([described(stream), ORDERS[120:]], progress=False) as run:
        assert run.types["shopper"].nodes == 60


def test_a_slow_stream_holds_up_no_other_threads():
    def batches():
        other = threading.Thread(target=pa.table, args=[rereadable(table.to_reader())])
        other.start()
        other.join(20)
        finished.append(not other.is_alive())
        yield from table.to_batches()

    table, finished = pa.table({"src": [1], "dst": [2]}), []
    assert pa.table(rereadable(pa.RecordBatchReader.from_batches(table.schema, batches()))) == table
    assert finished == [True]
