"""No request makes a path of a name that leads out of a store's spaces, whatever its route and its sender."""

import inspect
import re
from pathlib import Path

import numpy as np
import pytest

from graphquilt.storage.transport import routes, wire
from tests.storage.test_node_hostile import DIGEST, ask

REST_OF_AN_ITEM = {
    "/sections": [[0]],
    "/rows": [[4, 0], [4, 1], [0, 0]],
    "/blobs": [[]],
    "/audit": [[1]],
    "/scrub": [[1]],
    "/delete": [[]],
    "/trim": [["warrant"]],
    "/sweep": [[]],
    "/contents": [[]],
}
WITHOUT_NAMES = {"/disk", "/room", "/spaces", "/warrant", "/leaving", "/release", "/adopt"}
OF_A_CACHE = {"/fill", "/refill"}


def contents(*folders: Path):
    return {path: path.is_file() and path.read_bytes() for folder in folders for path in folder.rglob("*")}


def test_every_route_is_tried():
    served = set(re.findall(r'"(/[a-z]+)"', inspect.getsource(routes)))

    assert served == REST_OF_AN_ITEM.keys() | WITHOUT_NAMES | OF_A_CACHE


@pytest.mark.parametrize("route", REST_OF_AN_ITEM)
def test_a_name_outside_the_spaces_is_refused_and_changes_no_file(shared_stores, tmp_path, route):
    node = shared_stores.nodes[0]
    assert ask(node, "PUT", f"/blobs/run/{DIGEST}", b"x")[0] == 200
    for folder in tmp_path, node.folder / "run":
        for name in "log.wal", f"{DIGEST}.txt":
            (folder / name).write_text("not a blob")
    before = contents(tmp_path, node.folder)
    outside = [str(tmp_path), "../" * len(node.folder.parts) + str(tmp_path)]
    names = [[space, digest] for space in outside for digest in ("log", DIGEST)] + [["run", "../log"]]

    for role, refusals in (wire.READER, {400, 403}), (wire.WRITER, {400}):
        for item in (name + rest for name in names for rest in REST_OF_AN_ITEM[route]):
            rows = wire.pack_indices(np.zeros(item[-1], np.uint32)) if route == "/rows" else b""
            status, _ = ask(node, "POST", route, wire.request_body([item], rows), role)

            assert contents(tmp_path, node.folder) == before, item
            assert status in refusals, item


def test_a_cache_fills_no_name_outside_its_spaces():
    filled = []
    listing, _ = wire.split_request(bytes(wire.request_body([["..", DIGEST, 1, 1, 1, 0, None]])))

    with pytest.raises(ValueError, match="pattern"):
        list(routes._filling(lambda refs, **_: filled.extend(refs), listing, deep=False))

    assert filled == []
