"""Starting and stopping a server, and who may ask it."""

import os
import socket
import ssl
import subprocess
import sys
import traceback
from contextlib import ExitStack, contextmanager

import httpx
import pytest

import graphquilt
from graphquilt.errors import UsageError
from tests.serving.scenes import client_of, publish_night, workers_of

TOKEN = "a-token-for-this-test-alone"


@contextmanager
def command(home, *flags, through=()):
    words = [sys.executable, "-m", "graphquilt", "serve", "--home", home, "--port", "0", *flags]
    environment = os.environ | {"GRAPHQUILT_LOG_LEVEL": "DEBUG", "TMPDIR": str(home)}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([*through, *words], env=environment, text=True, **pipes) as process:
        try:
            yield process, process.stdout.readline().split()[-1]
        finally:
            process.kill()


def test_only_a_client_with_the_token_is_answered_and_the_token_is_shown_nowhere(tmp_path):
    publish_night(home := tmp_path / "home", 1)
    certificate, key, token = tmp_path / "certificate.pem", tmp_path / "key.pem", tmp_path / "token"
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    token.write_text(f"{TOKEN}\n")
    flags = "--token-file", token, "--tls-certificate", certificate, "--tls-key", key
    with (
        command(home, *flags) as (process, url),
        client_of(url, verify=ssl.create_default_context(cafile=certificate)) as client,
    ):
        assert url.startswith("https://127.0.0.1:")
        for given in "", "Bearer", f"Bearer {TOKEN[:-1]}", f"Bearer {TOKEN}x", f"Basic {TOKEN}":
            for path in "/v1/run", "/v1/lookup", "/metrics", "/docs/%2e%2e/v1/run":
                answer = client.get(path, headers={"Authorization": given})
                assert (answer.status_code, answer.json()["run"]) == (401, None)
        assert client.get("/readyz").json() == {"ready": True}
        assert client.get("/v1/run", headers={"Authorization": f"Bearer {TOKEN}"}).json()["run"] == "night-1"
        [worker] = workers_of(client)
        assert TOKEN not in str(worker.cmdline())
        client.close()
        process.terminate()
        assert TOKEN not in "".join(process.communicate())
        assert (process.returncode, worker.is_running()) == (0, False)


def certificate_with_key(folder):
    pem = folder / "both.pem"
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-keyout", pem, "-out", pem], check=True, capture_output=True)
    return pem


def test_a_worker_is_replaced_though_the_tls_key_has_gone(tmp_path):
    publish_night(tmp_path, 1)
    trust = ssl.create_default_context(cafile=(pem := certificate_with_key(tmp_path)))
    with command(tmp_path, "--tls-certificate", pem) as (_, url), client_of(url, verify=trust) as client:
        pem.unlink()
        [worker] = workers_of(client)
        worker.kill()
        worker.wait(120)
        assert client.get("/v1/run").status_code == 200


@pytest.mark.parametrize("has_tls", [False, True])
def test_idle_strangers_make_room_and_cost_no_client_its_connection(tmp_path, has_tls):
    publish_night(tmp_path, 1)
    pem = certificate_with_key(tmp_path)
    flags, trust = ["--tls-certificate", pem] * has_tls, ssl.create_default_context(cafile=pem)
    with (
        command(tmp_path, *flags, through=["prlimit", "--nofile=256"]) as (_, url),
        client_of(url, verify=trust, limits=httpx.Limits(keepalive_expiry=60)) as early,
        client_of(url, verify=trust) as late,
        ExitStack() as strangers,
    ):
        connection = early.get("/v1/run").extensions["network_stream"]
        for _ in range(400):
            strangers.enter_context(socket.create_connection(("127.0.0.1", early.base_url.port)))
        assert late.get("/v1/run", timeout=60).status_code == 200
        assert early.get("/v1/run").extensions["network_stream"] is connection


def test_workers_do_not_outlive_a_server_that_is_killed(tmp_path):
    publish_night(tmp_path, 1)
    with command(tmp_path) as (process, url), client_of(url) as client:
        assert client.get("/readyz").status_code == 200
        process.kill()
        process.communicate(timeout=120)  # The worker has these pipes too.
        with pytest.raises(httpx.TransportError):
            client.get("/readyz")


def test_a_server_that_would_be_unsafe_or_wrong_does_not_start(tmp_path, monkeypatch):
    publish_night(home := tmp_path / "home", 1)
    (stock := tmp_path / "stock.txt").write_text("5\n")
    secret = "too-short"
    with socket.create_server(("127.0.0.1", 0)) as taken:
        for options, reason in [
            ({"host": "0.0.0.0"}, "needs a token"),
            ({"host": ""}, "needs a token"),
            ({"host": "::"}, "needs a token"),
            ({"token": secret}, "16 or more"),
            ({"workers": 0}, "workers"),
            ({"port": taken.getsockname()[1]}, "cannot listen"),
            ({"tls_key": stock}, "needs its certificate"),
            ({"tls_certificate": stock}, "PEM certificate"),
            ({"only": {"product": tmp_path / "absent"}}, "is not a file"),
            ({"only": {"product": "s3://shop/stock.txt"}}, "must be a file"),
            ({"only": {"product": stock}}, "has no product"),
            ({"only": {"shoe": stock}}, "no node type 'shoe'"),
            ({"preload": ["shoe"]}, "no node type 'shoe'"),
        ]:
            with pytest.raises(UsageError, match=reason) as raised:
                graphquilt.serve(home, **{"port": 0} | options)
            assert secret not in "".join(traceback.format_exception(raised.value))
    monkeypatch.setenv("GRAPHQUILT_TOKEN", "")  # As when a secret was not mounted.
    with pytest.raises(UsageError, match="16 or more"):
        graphquilt.serve(home, port=0)


def test_no_other_command_imports_the_web_framework():
    code = (
        "import sys, graphquilt.cli, graphquilt.reader; assert not {'fastapi', 'uvicorn'} & set(sys.modules)"
    )
    subprocess.run([sys.executable, "-c", code], check=True)
