"""Turns a folder into the home of a cluster, or of one of its readers."""

import json
import re
import shutil

from graphquilt.errors import UsageError
from graphquilt.home import ClusterDescription, Home
from graphquilt.home.authority import create_credentials
from graphquilt.settings import validated
from graphquilt.storage.durable import replace_file


def create_cluster(
    home: Home,
    nodes: list[dict[str, object]],
    etcd: dict[str, object] | None = None,
    *,
    copies: int | None = None,
) -> None:
    """Write a new cluster's credentials and description. The arguments are as in cluster.toml."""
    settings = {} if copies is None else {"copies": copies}
    description = validated(ClusterDescription, {"nodes": nodes, "etcd": etcd, **settings})
    _require_unused(home)
    create_credentials(home.credentials)
    tables = [f"{key} = {value}\n" for key, value in settings.items()]
    tables += [_as_toml("[[nodes]]", node) for node in nodes]
    if etcd:
        tables.append(_as_toml("[etcd]", etcd))
    else:
        replace_file(
            home.founding_token, b"This cluster may start its first catalog. The file is then removed.\n"
        )
    # This is written last, and atomically, because it is this file that makes the folder a cluster.
    replace_file(home.description_file, "\n".join(tables).encode())
    home.cluster = description


def create_reader(home: Home, reader: Home) -> None:
    """Write a reader's home, which has the cluster's description and credentials that cannot write."""
    home.require_cluster()
    if not home.credentials.is_node:
        raise UsageError(f"{home.path} is itself a reader's home: copy it")
    _require_unused(reader)
    shutil.copytree(home.credentials.reader.folder, reader.credentials.folder)
    # Readers never use etcd's endpoints, so they need no login that one of those may hold.
    description = re.sub(rb"https://[^/\s]*@", b"https://", home.description_file.read_bytes())
    reader.description_file.write_bytes(description)


def _as_toml(heading: str, entry: dict[str, object]) -> str:
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in entry.items() if value is not None]
    return f"{heading}\n" + "".join(lines)


def _require_unused(home: Home) -> None:
    if (
        home.description_file.exists()
        or (home.path / "catalog.sqlite").exists()
        or Home(home.location).exists()
    ):
        raise UsageError(f"{home.path} already holds an installation: choose a new folder")
