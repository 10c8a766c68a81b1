"""Settings, the cluster's description, and logs."""

import json
import ssl
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home, Port
from graphquilt.home.description import expand
from graphquilt.home.setup import create_cluster, create_reader
from graphquilt.storage.catalog.etcd_members import Members


def test_settings_have_defaults_which_the_file_overrides(tmp_path: Path) -> None:
    assert Home(tmp_path).config.run.seed == 0
    (tmp_path / "graphquilt.toml").write_text("keep_runs = 9\n[run]\nseed = 4\n")
    config = Home(tmp_path).config
    assert (config.keep_runs, config.run.seed, config.run.partitions) == (9, 4, None)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("[run]\nsead = 4", "run.sead: there is no such setting"),
        ("[run]\npartitions = 0", "run.partitions: .* found 0"),
        ("keep_runs = 'all'", "keep_runs: .* found 'all'"),
        ("[run]\nseed 4", "line 2"),
    ],
)
def test_a_mistake_in_the_settings_is_named(tmp_path: Path, text: str, message: str) -> None:
    (tmp_path / "graphquilt.toml").write_text(text)
    with pytest.raises(UsageError, match=f"graphquilt.toml: .*{message}"):
        _ = Home(tmp_path).config


def test_ranges_keep_their_padding() -> None:
    assert expand("a, m[08-10].lan") == ["a", "m08.lan", "m09.lan", "m10.lan"]


@pytest.mark.parametrize("hosts", ["m[{}-{}]", "m[{:03}-{:03}].example.com", "10.0.0.[{}-{}]"])
def test_a_thousand_machines_take_a_few_lines(tmp_path: Path, hosts: str) -> None:
    flags = {"--catalog": (0, 2), "--stores": (0, 99), "--workers": (3, 999)}
    arguments = [word for flag, span in flags.items() for word in (flag, hosts.format(*span))]
    assert CliRunner().invoke(app, ["cluster", "init", "--home", str(tmp_path), *arguments]).exit_code == 0

    home = Home(tmp_path)
    assert len(home.description_file.read_text().splitlines()) < 15
    assert [node.host for node in home.cluster.nodes] == expand(hosts.format(0, 999))
    assert home.cluster.nodes[0].roles == ("catalog", "coordinator", "store")
    assert home.cluster.nodes[-1].url(Port.STORE).endswith(":7401")


@pytest.mark.parametrize(
    ("entries", "message"),
    [
        ({"m[0-1]": "catalog coordinator store worker"}, "3 to 6 catalog nodes, found 2"),
        ({"m[0-2]": "catalog coordinator worker", "s": "store"}, "at least 2 store nodes"),
        ({"m[0-2]": "catalog coordinator store", "m2": "worker"}, "m2 is described 2 times"),
        ({"m[0-2]": "catalog coordinator store wroker"}, "found 'wroker'"),
    ],
)
def test_a_cluster_that_cannot_keep_the_promises_is_refused(
    tmp_path: Path, entries: dict, message: str
) -> None:
    lines = (f'[[nodes]]\nname = "{name}"\nroles = {roles.split()}\n' for name, roles in entries.items())
    (tmp_path / "cluster.toml").write_text("".join(lines))
    with pytest.raises(UsageError, match=message):
        _ = Home(tmp_path).cluster


def test_a_log_line_is_json_and_names_its_context() -> None:
    program = """
import logging
from graphquilt import logs
logs.configure(node="m1")
with logs.context(run="r"), logs.context(task="train/3"):
    logging.getLogger("graphquilt.test").info("saved %d", 2, extra={"seconds": 1.5})
"""
    line = json.loads(subprocess.run([sys.executable, "-c", program], capture_output=True, check=True).stderr)
    assert line.items() >= {"node": "m1", "run": "r", "task": "train/3", "message": "saved 2"}.items()
    assert line["seconds"] == 1.5


def test_no_error_quotes_the_password_of_an_endpoint(monkeypatch: pytest.MonkeyPatch) -> None:
    """A gateway passes such errors on to readers."""
    endpoints = [f"https://root:SECRET@e{number}:2379" for number in range(3)]
    monkeypatch.setattr(Members, "_post", lambda _, url, *__: {"header": {"revision": "1"}, "kvs": url})
    with closing(Members(endpoints, ssl.create_default_context(), patience=0)) as members:
        with pytest.raises(UnavailableError, match="e1:2379") as error:
            members.read({})
        assert "SECRET" not in str(error.value)


def test_a_readers_home_gets_no_password_of_etcd(tmp_path: Path) -> None:
    nodes: list[dict[str, object]] = [{"name": "m[0-1]", "roles": ["coordinator", "store", "worker"]}]
    endpoints = ["https://e0:2379", "https://root:s3@cret@e1:2379", "https://token@e2:2379"]
    create_cluster(home := Home(tmp_path / "node"), nodes, {"endpoints": endpoints, "prefix": "ours/"})
    create_reader(home, reader := Home(tmp_path / "reader"))
    etcd = reader.require_cluster().etcd
    assert etcd and etcd.endpoints == ("https://e0:2379", "https://e1:2379", "https://e2:2379")
