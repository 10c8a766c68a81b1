"""What every catalog must do."""

import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from graphquilt.home import Home
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import ABSENT, Catalog, Entry
from graphquilt.storage.catalog.bucket_catalog import BucketCatalog
from graphquilt.storage.catalog.etcd import EtcdCatalog
from support.services import Authority, Etcd, eventually
from tests.bucket_proxy import BucketProxy, Trouble
from tests.conftest import S3_BUCKET, s3_environment


@pytest.fixture(scope="module", params=["folder", "etcd", "bucket", "flaky bucket"])
def catalog(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory, authority: Authority
) -> Iterator[Catalog]:
    folder = tmp_path_factory.mktemp("catalog")
    if request.param == "folder":
        with closing(Home(folder / "home").catalog()) as log:
            yield log
    elif "bucket" in request.param:
        with (
            closing(BucketProxy(request.getfixturevalue("s3_server"))) as proxy,
            pytest.MonkeyPatch.context() as patch,
        ):
            for name, value in s3_environment(proxy.endpoint).items():
                patch.setenv(name, value)
            if "flaky" in request.param:
                proxy.trouble = Trouble(throttled=0.02, dropped=0.02)
            yield BucketCatalog(Bucket(f"s3://{S3_BUCKET}/{uuid.uuid4().hex}"))
    else:
        with (
            closing(Etcd(folder, authority, 1)) as etcd,
            closing(EtcdCatalog(etcd.urls, authority.client(), patience=60)) as client,
        ):
            client.get("ready")
            yield client


@pytest.fixture
def key() -> str:
    return f"{uuid.uuid4().hex}/"


def test_a_commit_applies_only_at_the_expected_revisions(catalog: Catalog, key: str) -> None:
    assert catalog.get(key) is None
    first = catalog.commit(expect={key: ABSENT}, put={key: b""})
    assert first and catalog.get(key) == Entry(b"", first)
    assert catalog.commit(expect={key: ABSENT}, put={key + "other": b"x"}, delete=[key]) is None
    assert catalog.scan(key) == {key: Entry(b"", first)}
    second = catalog.commit(expect={key: first, key + "other": ABSENT}, put={key: b"\xff\x00"})
    assert second and second > first and catalog.get(key) == Entry(b"\xff\x00", second)


def test_a_key_that_is_made_again_has_a_new_revision(catalog: Catalog, key: str) -> None:
    first = catalog.commit(expect={}, put={key: b"x"})
    assert first and catalog.commit(expect={key: first}, delete=[key])
    assert catalog.commit(expect={key: ABSENT}, put={key: b"x"}, delete=[key])
    assert catalog.get(key) and catalog.commit(expect={key: first}) is None


def test_a_commit_takes_a_hundred_keys_of_each_kind(catalog: Catalog, key: str) -> None:
    old, new = ({f"{key}{age}/{n}": b"x" for n in range(100)} for age in ("old", "new"))
    first = catalog.commit(expect={}, put=old)
    assert first
    second = catalog.commit(expect=dict.fromkeys(old, first), put=new, delete=list(old))
    assert second and catalog.scan(key) == dict.fromkeys(new, Entry(b"x", second))


def test_a_prefix_means_those_keys_and_no_others(catalog: Catalog, key: str) -> None:
    inside, outside = [key, key + "%", key + "é", key + "😀"], [key[:-1], key[:-1] + "0", key[:-1] + "."]
    catalog.commit(expect={}, put=dict.fromkeys(inside + outside, b"x"))
    assert list(catalog.scan(key)) == inside
    catalog.delete_prefix(key)
    assert {name for name in catalog.scan("") if name.startswith(key[:-1])} == set(outside)


def test_a_prefix_is_deleted_only_while_its_fence_holds(catalog: Catalog, key: str) -> None:
    old = catalog.commit(expect={}, put={f"{key}leader": b"a", f"{key}receipts/1": b"x"})
    new = catalog.commit(expect={}, put={f"{key}leader": b"b"})
    catalog.delete_prefix(f"{key}receipts/", {f"{key}leader": old})
    assert catalog.scan(f"{key}receipts/")
    catalog.delete_prefix(f"{key}receipts/", {f"{key}leader": new})
    assert not catalog.scan(f"{key}receipts/")


def test_a_long_scan_sees_one_moment(catalog: Catalog, key: str) -> None:
    for start in range(0, 6000, 100):
        catalog.commit(expect={}, put={f"{key}{n:04}": b"" for n in range(start, start + 100)})
    first, last = f"{key}0000", f"{key}5999"

    def write() -> None:
        for n in range(200):
            catalog.commit(expect={}, put=dict.fromkeys([first, last], b"%d" % n))

    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(write)
        while not writing.done():
            found = catalog.scan(key)
            assert len(found) == 6000 and found[first].value == found[last].value
    writing.result()


def test_racing_increments_are_never_lost(catalog: Catalog, key: str) -> None:
    def increment(_: int) -> None:
        while True:
            value, revision = catalog.get(key) or Entry(b"0", ABSENT)
            if catalog.commit(expect={key: revision}, put={key: b"%d" % (int(value) + 1)}):
                return

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment, range(40)))
    assert catalog.scan(key)[key].value == b"40"


def test_keys_vanish_with_their_lease_unless_written_again_without_it(catalog: Catalog, key: str) -> None:
    lease = catalog.grant(600)
    catalog.commit(expect={}, put={key + "leased": b"x", key + "freed": b"x"}, lease=lease)
    catalog.commit(expect={}, put={key + "freed": b"y"})
    assert catalog.renew(lease)
    catalog.revoke(lease)
    catalog.revoke(lease)
    assert list(catalog.scan(key)) == [key + "freed"]
    assert not catalog.renew(lease)
    assert catalog.commit(expect={}, put={key: b"x"}, lease=lease) is None


def test_a_lease_lasts_while_it_is_renewed_and_then_ends(catalog: Catalog, key: str) -> None:
    lease = catalog.grant(4)
    assert catalog.commit(expect={}, put={key: b"x"}, lease=lease)
    for _ in range(25):
        time.sleep(0.2)
        assert catalog.renew(lease)
    assert catalog.get(key)
    eventually(lambda: catalog.get(key) is None)
    assert not catalog.renew(lease)
    assert catalog.commit(expect={key: ABSENT}, put={key: b"y"})
