"""A storage node must withstand malicious requests from an ordinary HTTP client."""

import hashlib
import http.client
import socket
import zlib
from collections.abc import Iterator
from contextlib import ExitStack, closing

import numpy as np
import pytest

from graphquilt.errors import UsageError
from graphquilt.storage.formats import seal_sections, seal_table
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.replicated import ReplicatedBlobs
from support.services import Authority, Store, Stores

SECTIONS = seal_sections("run", [b"abc"])
TABLE = seal_table("run", np.zeros((4, 8), np.uint8))
DIGEST = hashlib.sha256(b"x").hexdigest()
ONE_INDEX = wire.pack_indices(np.zeros(1, np.uint32))


def ask(
    node: Store,
    method: str,
    path: str,
    body: bytes | memoryview = b"",
    role: str | None = wire.WRITER,
    length: str | None = None,
    catalog: str = "ours",
) -> tuple[int, bytes]:
    tls = node.authority.client(role)
    with closing(http.client.HTTPSConnection("127.0.0.1", node.port, context=tls)) as connection:
        headers = {wire.CATALOG_HEADER: catalog} | ({"Content-Length": length} if length else {})
        connection.request(method, path, body, headers)
        with connection.getresponse() as response:
            return response.status, response.read()


@pytest.fixture
def node(shared_stores: Stores) -> Iterator[Store]:
    """It holds two blobs, and after the test it must still serve just those."""
    node = shared_stores.nodes[0]
    for ref, data in (SECTIONS, TABLE):
        assert ask(node, "PUT", f"/blobs/run/{ref.digest}", data)[0] == 200
    yield node
    assert shared_stores.client().read_sections([(SECTIONS.ref, 0)]) == [b"abc"]
    assert set(node.folder.glob("[!.]*/*")) == {node.file(SECTIONS.ref), node.file(TABLE.ref)}
    assert "Traceback" not in node.folder.with_suffix(".log").read_text()


def test_nobody_gets_in_without_a_certificate_of_a_known_role(node: Store) -> None:
    with pytest.raises((OSError, http.client.HTTPException)):
        ask(node, "GET", "/metrics", role=None)
    assert ask(node, "POST", "/spaces", wire.request_body([]), role="guest")[0] == 403


def test_a_reader_cannot_write(node: Store, shared_stores: Stores) -> None:
    reader = shared_stores.client(wire.READER)
    assert reader.read_sections([(SECTIONS.ref, 0)]) == [b"abc"]
    for write in (
        lambda: reader.put_sections("run", [bytes(20 << 20)]),
        lambda: reader.delete([SECTIONS.ref]),
        lambda: reader.sweep("run"),
        reader.adopt,
        lambda: reader.repair([SECTIONS.ref], deep=False),
    ):
        with pytest.raises(UsageError, match="403"):
            write()


@pytest.mark.parametrize(
    "space", ["..", ".incoming", "", "%2e%2e", "run/../..", "/etc", "a" * 129, "run\n", "\0"]
)
def test_hostile_spaces_are_refused(node: Store, space: str) -> None:
    for route, item in (("sections", [space, DIGEST, 0]), ("delete", [space, DIGEST]), ("sweep", space)):
        assert ask(node, "POST", f"/{route}", wire.request_body([item]))[0] == 400
    if space.isprintable():
        assert ask(node, "PUT", f"/blobs/{space}/{DIGEST}", b"x")[0] == 400


@pytest.mark.parametrize("digest", ["../../store0.log", "", "A" * 64, DIGEST + "\n"])
def test_hostile_digests_are_refused(node: Store, digest: str) -> None:
    assert ask(node, "POST", "/blobs", wire.request_body([["run", digest]]))[0] == 400


def test_a_client_that_names_no_catalog_may_change_nothing(node: Store) -> None:
    assert ask(node, "PUT", f"/blobs/run/{TABLE.ref.digest}", TABLE.data, catalog="")[0] == 409
    for route, item in (("delete", ["run", TABLE.ref.digest]), ("sweep", "run"), ("adopt", "")):
        assert ask(node, "POST", f"/{route}", wire.request_body([item]), catalog="")[0] == 409


def test_bytes_that_do_not_match_their_name_replace_nothing(node: Store) -> None:
    assert ask(node, "PUT", f"/blobs/run/{SECTIONS.ref.digest}", b"impostor")[0] == 422


@pytest.mark.parametrize(
    ("length", "status"), [("-1", 400), ("1e3", 400), ("9" * 5000, 400), ("9" * 18, 413)]
)
def test_hostile_sizes_are_refused(node: Store, length: str, status: int) -> None:
    assert ask(node, "PUT", f"/blobs/run/{DIGEST}", length=length)[0] == status
    assert ask(node, "POST", "/rows", length=length)[0] == status


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"\xff" * 64,
        wire.LENGTH.pack(100_000) + b"[" * 100_000,
        wire.request_body([["run", DIGEST, -1, 1]], ONE_INDEX),
        wire.request_body([["run", DIGEST, 8, 2]], ONE_INDEX),
        wire.request_body([["run", DIGEST, 1 << 39, 1]], ONE_INDEX),
        wire.request_body([["run", DIGEST, 8, 1 << 70]]),
        wire.request_body([["run", DIGEST, 8, 1]], b"noise"),
        wire.request_body([["run", DIGEST, 8, 1]], zlib.compress(bytes(100 << 20), 1)),
    ],
    ids=[
        "empty",
        "noise",
        "deep",
        "negative width",
        "too few indices",
        "huge width",
        "huge count",
        "unpacked",
        "bomb",
    ],
)
def test_malformed_requests_are_refused(node: Store, body: bytes) -> None:
    assert ask(node, "POST", "/rows", body)[0] == 400


def test_parts_out_of_range_are_missing(node: Store) -> None:
    sections = wire.request_body([["run", SECTIONS.ref.digest, index] for index in (1, 2, 1 << 40)])
    assert ask(node, "POST", "/sections", sections) == (200, bytes(8 * 3))
    for index in (4, 2**32 - 1):
        rows = wire.request_body([["run", TABLE.ref.digest, 8, 1]], wire.pack_indices(np.uint32([index])))
        assert ask(node, "POST", "/rows", rows) == (200, bytes(8))


def test_strangers_who_stall_hold_up_nobody(node: Store) -> None:
    with ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(socket.create_connection(("127.0.0.1", node.port))).sendall(b"\x16\x03")
        status, text = ask(node, "GET", "/metrics", role=wire.READER)
    assert status == 200 and b"graphquilt_store_stored_bytes_total" in text
    assert b"graphquilt_store_stored_bytes_total 0.0" not in text


def test_a_client_trusts_no_store_but_its_own_authoritys(
    node: Store, shared_stores: Stores, tmp_path, monkeypatch
) -> None:
    for variable in ("SSL_CERT_FILE", "CURL_CA_BUNDLE"):
        monkeypatch.setenv(variable, str(node.authority.ca))
    keys = node.authority.keys()._replace(trusted=Authority(tmp_path).ca.read_bytes())
    with closing(ReplicatedBlobs(shared_stores.urls, keys, str)) as blobs:
        assert blobs.unreachable(60) == list(shared_stores.urls)


def test_a_client_ignores_the_proxy_in_its_environment(shared_stores: Stores, monkeypatch) -> None:
    monkeypatch.setenv("https_proxy", "http://127.0.0.1:1")
    assert shared_stores.client().unreachable(60) == []


def test_a_gathered_row_costs_the_network_little_more_than_itself(node: Store) -> None:
    indices = np.sort(np.random.default_rng(0).integers(0, 4, 1000, np.uint32))
    body = wire.request_body([["run", TABLE.ref.digest, 8, 1000]], wire.pack_indices(indices))
    status, reply = ask(node, "POST", "/rows", body)
    assert status == 200 and len(body) + len(reply) < 1000 * (8 + 1)


def test_a_long_listing_is_refused_without_an_error_for_each_item(node: Store) -> None:
    status, reason = ask(node, "POST", "/blobs", wire.request_body([0] * 10_000), role=wire.READER)
    assert status == 400
    assert reason.startswith(b"1 validation error")
    for route in ("/sections", "/rows", "/blobs", "/audit", "/scrub"):
        refusal = ask(node, "POST", route, wire.request_body([[]] * 1_000_000), role=wire.READER)
        assert refusal == (400, b"too many items in one request")


@pytest.mark.parametrize("name", ["😀".encode(), rb"\ud83d\ude00", b"\x7f"])
def test_a_listing_whose_text_would_swell_is_refused_unparsed(node: Store, name: bytes) -> None:
    """One wide letter makes every letter take four bytes, and an error quotes a control code as four."""
    listing = b'["%b"]' % name
    refusal = ask(node, "POST", "/blobs", wire.LENGTH.pack(len(listing)) + listing, role=wire.READER)
    assert refusal == (400, b"expected a listing in plain ASCII")


def test_only_its_owner_can_read_a_stores_disk(node: Store) -> None:
    assert node.folder.stat().st_mode & 0o077 == 0
