"""Open bugs in how a worker knows that an export's place is the one that the client meant."""

import os

import pytest

from graphquilt.published.export import places
from graphquilt.published.export.options import ExportOptions
from tests.known_bugs.expected import open_bug, where_it_shows


def claim_as_a_worker(place, stamp):
    places.take(place, places.Claim.of(ExportOptions(place=place.name), run_id="night", digest="0"), stamp)


@open_bug("ud3")
def test_a_worker_claims_the_shared_folder_though_someone_has_touched_it(tmp_path):
    place = places.Folder(str(tmp_path))
    stamp = place.stamp()
    os.utime(tmp_path, ns=(stamp, stamp + 10**10))
    with where_it_shows(places.OutOfReachError, "does not see"):
        claim_as_a_worker(place, stamp)
    assert place.is_claimed()


@open_bug("ud5")
def test_a_worker_claims_no_bucket_that_the_client_has_never_seen(s3_url):
    """Two prefixes stand for one URL on two servers."""
    stamp = places.Bucket(f"{s3_url}/the-clients").stamp()
    with where_it_shows(pytest.fail.Exception, "DID NOT RAISE"), pytest.raises(places.OutOfReachError):
        claim_as_a_worker(places.Bucket(f"{s3_url}/the-workers"), stamp)
