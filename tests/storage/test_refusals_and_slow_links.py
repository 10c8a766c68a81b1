"""For homes, inputs and exports alike: a lasting refusal ends at once, and a slow transfer finishes."""

import threading
import time
from contextlib import suppress
from email.utils import formatdate
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from graphquilt.errors import UnavailableError, UsageError
from graphquilt.inputs import files
from graphquilt.inputs.sources import find_files
from graphquilt.inputs.table_formats import delta_files, iceberg_files
from graphquilt.published.export import places
from graphquilt.published.export.formats import File
from graphquilt.storage import bucket, object_stores
from graphquilt.storage.bucket import Bucket

URL = "s3://bucket/prefix"
CONTENT = bytes(range(256)) * 1000


class Request(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        with suppress(OSError):
            self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.server.answer(self)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    def reply(self, status, body=b"", pause=0.0):
        """The body goes in ten pieces, with a pause after each."""
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Content-Range", f"bytes 0-{len(body) - 1}/{len(body)}")
        self.send_header("ETag", '"tag"')
        self.send_header("Last-Modified", formatdate(usegmt=True))
        self.end_headers()
        for piece in range(10) if self.command != "HEAD" else ():
            self.wfile.write(body[len(body) * piece // 10 : len(body) * (piece + 1) // 10])
            self.server.closing.wait(pause)


@pytest.fixture
def server(monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), Request) as server:
        server.closing = threading.Event()
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        for name in ("AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "x")
        yield server
        server.closing.set()
        server.shutdown()


def refusing(status, code):
    body = f"<Error><Code>{code}</Code><Message>The key is SECRET.</Message></Error>".encode()
    return lambda request: request.reply(status, body)


USES = {
    "a home's listing": lambda: Bucket(URL).list("catalog"),
    "a home's write": lambda: Bucket(URL).create("a", b"x"),
    "a home's deletion": lambda: Bucket(URL).delete(["a"]),
    "a folder of input": lambda: find_files(URL),
    "a file of input": lambda: find_files(f"{URL}/a.parquet"),
    "an export's listing": lambda: places.Bucket(URL).sizes(),
    "an export's look": lambda: places.Bucket(URL).has("a"),
    "an export's write": lambda: places.Bucket(URL).write("a", [b"x"]),
}
TABLES = {
    "a Delta table": lambda: delta_files(URL, "edges", None),
    "an Iceberg table": lambda: iceberg_files(f"{URL}/v1.metadata.json", "edges", None),
}


@pytest.mark.parametrize("use", USES | TABLES)
@pytest.mark.parametrize(
    ("status", "code", "cause"),
    [
        (403, "AccessDenied", "(?i)denied"),
        (400, "ExpiredToken", "token has expired"),
        (400, "InvalidToken", "token has expired"),
        (301, "PermanentRedirect", "another region"),
        (400, "AuthorizationHeaderMalformed", "region"),
        (400, "KMSDisabled", "refuses the request"),
    ],
)
def test_a_lasting_refusal_is_not_waited_for(server, use, status, code, cause):
    server.answer = refusing(status, code)
    with pytest.raises(UsageError, match=cause) as raised:
        (USES | TABLES)[use]()
    assert "SECRET" not in str(raised.value)


@pytest.mark.parametrize("use", ["a home's write", "a folder of input", "an export's write"])
@pytest.mark.parametrize(
    ("status", "code"), [(400, "RequestTimeout"), (400, "IncompleteBody"), (400, "KMS.ThrottlingException")]
)
def test_a_fault_of_the_network_is_waited_for_whatever_its_status(server, use, status, code):
    server.answer = refusing(status, code)
    with pytest.raises(UnavailableError, match=code):
        USES[use]()


@pytest.mark.parametrize(
    ("code", "error"), [("AccessDenied", UsageError), ("InternalError", UnavailableError)]
)
def test_a_deletion_may_fail_within_an_answer_of_success(server, code, error):
    failure = f"<Error><Key>prefix/a</Key><Code>{code}</Code><Message>No.</Message></Error>"
    server.answer = lambda request: request.reply(200, f"<DeleteResult>{failure}</DeleteResult>".encode())
    with pytest.raises(error, match=code):
        Bucket(URL).delete(["a"])


@pytest.fixture
def impatient(monkeypatch):
    """Each first gets one second."""
    monkeypatch.setattr(files, "locate", partial(object_stores.locate, timeout=1))
    monkeypatch.setattr(places.bucket, "_UPLOAD_SECONDS", 1)
    monkeypatch.setattr(bucket, "FIRST_TIMEOUT_SECONDS", 1)
    monkeypatch.setattr(bucket, "_TRIES", 2)
    monkeypatch.setattr(object_stores, "_PROBE_SECONDS", 2)


DOWNLOADS = {
    "home": lambda: Bucket(URL).get("a"),
    "input": lambda: files.open_file(f"{URL}/a", "a", "edges").read(0, len(CONTENT)),
}
UPLOADS = {
    "home": lambda: Bucket(URL).put("a", CONTENT),
    "export": lambda: places.Bucket(URL).write("a", [CONTENT[:10], CONTENT[10:]]),
}


@pytest.mark.usefixtures("impatient")
@pytest.mark.parametrize("use", DOWNLOADS)
def test_a_download_may_take_as_long_as_bytes_keep_coming(server, use):
    server.answer = lambda request: request.reply(206, CONTENT, pause=0.3)
    assert DOWNLOADS[use]() == CONTENT
    server.answer = lambda request: request.reply(206, CONTENT, pause=600)
    with pytest.raises(UnavailableError):
        DOWNLOADS[use]()


@pytest.mark.usefixtures("impatient")
@pytest.mark.parametrize("use", UPLOADS)
def test_a_slow_upload_gets_more_time_unless_the_store_is_silent(server, use):
    bodies = []

    def slowly(request):
        if request.command == "PUT":
            bodies.append(request.body)
            time.sleep(2.5)
        request.reply(200 if request.command == "PUT" else 404)

    server.answer = slowly
    UPLOADS[use]()
    assert bodies[-1] == CONTENT
    server.answer = lambda _: server.closing.wait()
    with pytest.raises(UnavailableError):
        UPLOADS[use]()


def test_an_upload_that_is_never_answered_ends_though_the_store_answers_others(server):
    server.answer = lambda request: request.reply(404)
    for size, last in (100, 30), (1 << 20, 480), (1 << 30, 960):
        timeout = 30
        while longer := object_stores.longer_timeout(URL, size=size, timeout=timeout, waited=timeout):
            timeout = longer
        assert timeout == last


def test_a_file_of_a_billion_nodes_fits_in_the_parts_that_s3_allows(server, monkeypatch):
    sizes = []
    monkeypatch.setattr(places.Bucket, "_upload", lambda *arguments: sizes.append(arguments[3]))
    monkeypatch.setattr(File, "nodes", 10**9)
    places.Bucket(URL).write("vectors.npy", [], File.model_construct().most_bytes)
    assert 10**9 * 128 * 16 / 10_000 < sizes[0] < 5 << 30
