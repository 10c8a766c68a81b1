"""A URL is never taken for a local folder with a name such as "s3:"."""

import pytest
from typer.main import get_command
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app

URL = "s3://retail/home"
UNKNOWN_URL = "ftp://retail/home"
"""A home may be in a bucket, unless it is a cluster's."""
SAMPLES = {"graph": "edges.csv", "part": "0/1", "url": "store://g"}
"""Any other parameter that a command requires is given a name that suits a path, a run or a host."""


def commands_with_a_home(group, words=()):
    for name, command in group.commands.items():
        if hasattr(command, "commands"):
            yield from commands_with_a_home(command, (*words, name))
        elif any(parameter.name == "home" for parameter in command.params):
            arguments = [
                *words,
                name,
                f"--home={URL if {name, *words} & {'cluster', 'node'} else UNKNOWN_URL}",
            ]
            for parameter in command.params:
                if parameter.required and parameter.name != "home":
                    flag = [] if parameter.param_type_name == "argument" else [parameter.opts[0]]
                    arguments += [*flag, SAMPLES.get(parameter.name, "a")]
            yield arguments + ["--edges=1000"] * (name == "plan")


@pytest.mark.parametrize(
    "arguments",
    [
        *commands_with_a_home(get_command(app)),
        ["synth", URL, "--edges=1000"],
        ["synth", URL, "--edges=1000", "--only-truth"],
        ["demo", f"--keep={URL}"],
        ["report", URL, "--home=h"],
        ["node", "--home=h", "--name=a", f"--data-dir={URL}"],
    ],
    ids=" ".join,
)
def test_every_command_refuses_a_url_where_it_needs_a_folder(tmp_path, monkeypatch, arguments):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(graphquilt.UsageError, match=r"URL \((s3|ftp)://\)"):
        CliRunner().invoke(app, arguments, catch_exceptions=False)
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize(
    "arguments",
    [
        ["runs", "--home="],
        ["runs", "--home=s3:///"],
        ["synth", "", "--edges=1000"],
        ["run", "edges.csv", "--home=h", "--scheduler="],
    ],
    ids=" ".join,
)
def test_what_an_unset_shell_variable_leaves_is_refused(tmp_path, monkeypatch, arguments):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(graphquilt.UsageError, match=r"empty|names no bucket"):
        CliRunner().invoke(app, arguments, catch_exceptions=False)
    assert not any(tmp_path.iterdir())


def test_open_refuses_a_url():
    with pytest.raises(graphquilt.UsageError, match="a home must be a folder"):
        graphquilt.open(UNKNOWN_URL)
