"""Looking into a folder or an S3 prefix, as another program would."""

import json
from pathlib import Path

from graphquilt.export.bucket import Bucket
from graphquilt.inputs import objects as s3


def contents(place) -> dict[str, bytes]:
    """Every file, and every marker."""
    if str(place).startswith("s3://"):
        read = {
            o.url: bytes(s3.read(o.url, o.etag, 0, o.size)) if o.size else b"" for o in s3.list_under(place)
        }
        return {url.removeprefix(f"{place}/"): data for url, data in read.items()}
    paths = (path for path in Path(place).rglob("*") if path.is_file() or path.name.startswith("_"))
    return {str(path.relative_to(place)): path.read_bytes() if path.is_file() else b"" for path in paths}


def download(url, folder):
    for name, data in contents(url).items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(data)
    return folder


def uploads_under(place) -> list:
    """Every unfinished upload, whoever began it."""
    is_bucket = str(place).startswith("s3://")
    return Bucket(place, "")._list("list_multipart_uploads", "Uploads") if is_bucket else []


def exported_run(place) -> str:
    """The run whose export is there. It must be complete, and nothing else may be left."""
    found = contents(place)
    claim = json.loads(found["_EXPORT"])
    assert found.keys() == {"_EXPORT", "_SUCCESS", *claim["files"]}
    assert not uploads_under(place)
    return claim["run_id"]
