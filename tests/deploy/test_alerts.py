"""The alert rules in deploy/prometheus, and the metrics that they read."""

import re
import subprocess
from pathlib import Path

import httpx
import pytest
from prometheus_client.parser import text_string_to_metric_families

from graphquilt.home import Port
from tests.local_cluster import eventually
from tests.runs.commands import Commands

FOLDER = Path(__file__).parents[2] / "deploy/prometheus"
REAL_PIPELINE = {"GRAPHQUILT_PIPELINE": "graphquilt.pipeline.plan"}


def values_in(text):
    families = text_string_to_metric_families(text)
    return {sample.name: sample.value for family in families for sample in family.samples}


def metrics_named_in(rules):
    return set(re.findall(r"\b(?:graphquilt|etcd)_\w+", rules))


def test_a_home_with_no_cluster_prints_its_metrics(tmp_path):
    cli = Commands(tmp_path)
    cli.run("a")
    cli.run("b")
    cli.run("c", "--no-promote")
    values = values_in(cli.call("metrics"))
    assert values["graphquilt_runs_held"] == 1
    assert values["graphquilt_current_run_drift"] == 0.01
    assert values["graphquilt_current_run_timestamp_seconds"] > 0


@pytest.mark.integration
def test_promtool_accepts_the_rules_and_each_fires_when_it_should():
    subprocess.run(["promtool", "check", "rules", "alerts.yaml"], cwd=FOLDER, check=True)
    subprocess.run(["promtool", "test", "rules", "alerts.test.yaml"], cwd=FOLDER, check=True)
    alerts = re.findall(r"alert: (\w+)", (FOLDER / "alerts.yaml").read_text())
    tested = re.findall(r'alertname="(\w+)"', (FOLDER / "alerts.test.yaml").read_text())
    assert set(alerts) == set(tested)


@pytest.mark.integration
def test_every_metric_that_the_rules_read_is_served(tmp_path, cluster):
    cli = Commands(tmp_path, cluster.home)
    cli.call("synth", graph := tmp_path / "graph", "--edges", 50_000)
    for _ in range(2):  # Only a continued night has a drift.
        cli.call("run", graph, **REAL_PIPELINE)
    rules = (FOLDER / "alerts.yaml").read_text()
    on_runs, _ = rules.split("name: graphquilt-cluster")
    assert metrics_named_in(on_runs) <= values_in(cli.call("metrics")).keys()

    cluster.kill("store-0")  # One of the metrics exists only for a store that cannot be reached.
    missing = metrics_named_in(rules)
    urls = [
        f"{node.url(Port.SUPERVISOR)}/metrics" for node in cluster.description.nodes if node.name != "store-0"
    ]
    with httpx.Client(verify=cluster.home.credentials.reader.client_context(), trust_env=False) as http:

        def all_have_been_served():
            for url in urls:
                missing.difference_update(values_in(http.get(url).text))
            print(f"not served yet: {missing}")
            return not missing

        eventually(all_have_been_served)
