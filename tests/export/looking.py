"""Looking into a folder or an S3 prefix, as another program would."""

import json
from pathlib import Path

from graphquilt.storage.object_stores import locate


def contents(place) -> dict[str, bytes]:
    """Every file, even a hidden one."""
    if str(place).startswith("s3://"):
        store, key = locate(place)
        paths = [item["path"] for item in store.list(key).collect()]
        return {path.removeprefix(f"{key}/"): bytes(store.get(path).bytes()) for path in paths}
    paths = (path for path in Path(place).rglob("*") if path.is_file())
    return {str(path.relative_to(place)): path.read_bytes() for path in paths}


def download(url, folder):
    for name, data in contents(url).items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(data)
    return folder


def exported_run(place) -> str:
    """The run whose export is there. It must be complete, and no partial file may be left."""
    found = contents(place)
    assert "_SUCCESS" in found
    assert not any(name.startswith(".") for name in found)
    return json.loads(found["_EXPORT"])["run_id"]
