"""A lake that changes under a night is no bad input."""

import pytest

from graphquilt.driver.blame import Trouble
from graphquilt.driver.recorder import End
from graphquilt.driver.requests import TaskFailure
from graphquilt.inputs import files, inspection
from graphquilt.runs import submission
from graphquilt.storage.bucket import Bucket
from tests.following.shop import Shop
from tests.inputs.reading import upload

OLD, NEW = "date=2027-01-08/a", "date=2027-01-08/compacted"


@pytest.mark.parametrize("where", ["folder", "bucket"])
@pytest.mark.parametrize("when", ["after the listing", "after the snapshot"])
def test_a_compaction_brings_a_new_snapshot(tmp_path, s3_url, monkeypatch, where, when):
    def then_compact(*arguments, **options):
        result = original(*arguments, **options)
        if OLD in shop.files:
            shop.write(NEW, shop.files[OLD])
            shop.remove(OLD)
            Bucket(s3_url).put(f"edges/{NEW}.parquet", shop.path(NEW).read_bytes())
            Bucket(s3_url).delete([f"edges/{OLD}.parquet"])
        return result

    shop = Shop(tmp_path)
    upload(shop.lake, s3_url)
    shop.source = s3_url if where == "bucket" else None
    module, name = (
        (inspection, "list_tables") if when == "after the listing" else (submission, "take_snapshot")
    )
    original = getattr(module, name)
    monkeypatch.setattr(module, name, then_compact)
    shop.night()
    assert NEW in shop.files and shop.degrees() == shop.expected()


def test_that_does_not_go_by_the_words_of_the_machines_that_report_it():
    trouble = Trouble(since=0)
    for machine in "w0", "w1":
        trouble.add("parse/0", machine, TaskFailure.of(files.FileChangedError("a.parquet: it went")), 1)
    end = End.by(trouble.verdict("parse/0", name_machines=True))
    assert end.file_changed and end.reason.endswith("(on w0, w1)")
