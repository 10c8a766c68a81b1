"""S3 may answer a conditional write with 409. That says nothing of whether the object is there."""

import pytest

from graphquilt.errors import UnavailableError, UsageError
from graphquilt.published.export import places
from graphquilt.storage import object_stores
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog.bucket_catalog import BucketCatalog
from tests import earlier_homes
from tests.runs.test_backups import contents


@pytest.fixture
def first_tries_conflict(bucket_proxy):
    bucket_proxy.conflicts = lambda path: bucket_proxy.requests.count(("PUT", path)) == 1


@pytest.mark.usefixtures("first_tries_conflict")
def test_a_restore_has_its_settings_its_catalog_and_its_pointer(s3_url, tmp_path):
    home, beside = earlier_homes.unpack(tmp_path)
    Bucket(home).put("graphquilt.toml", b"keep_runs = 9\n")
    earlier_homes.command(s3_url, "restore", home, "--is-whole")
    assert Bucket(s3_url).list("pointers") and Bucket(s3_url).get("graphquilt.toml")
    earlier_homes.assert_whole(s3_url, beside)


@pytest.mark.usefixtures("first_tries_conflict")
def test_a_log_is_set_aside_whole(s3_url):
    (catalog := BucketCatalog(Bucket(s3_url))).commit(expect={}, put={"key": b"1"})
    before = sorted(data for name, data in contents(s3_url).items() if name.startswith("catalog/0"))
    catalog.set_aside()
    assert sorted(data for name, data in contents(s3_url).items() if "damaged" in name) == before


@pytest.mark.usefixtures("first_tries_conflict")
def test_an_exports_place_keeps_the_first_content(s3_url):
    for content in (b"first", b"second"):
        places.Bucket(s3_url).write_if_absent("mark", content)
        assert contents(s3_url) == {"mark": b"first"}


def test_conflicts_without_end_are_an_outage_unless_the_object_is_there(s3_url, bucket_proxy, monkeypatch):
    monkeypatch.setattr(object_stores, "_CONFLICT_PAUSES", (0, 0))
    bucket_proxy.conflicts = lambda _: True
    with pytest.raises(UnavailableError, match="conflict"):
        Bucket(s3_url).create("name", b"ours")
    Bucket(s3_url).put("name", b"")
    assert not Bucket(s3_url).create("name", b"ours")


def test_an_error_does_not_quote_the_endpoints_password(s3_url, s3_server, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", s3_server.replace("//", "//nightly:sesame@"))
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "stranger")
    with pytest.raises(UsageError, match=r"127\.0\.0\.1") as refused:
        places.Bucket(s3_url).write_if_absent("mark", b"")
    assert "sesame" not in str(refused.value)
