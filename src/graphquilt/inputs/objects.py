"""Listing and reading the objects of a bucket, with errors that tell a mistake from an outage."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import PurePosixPath
from typing import NamedTuple

from graphquilt.errors import BadInputError, UnavailableError
from graphquilt.storage.object_stores import locate


class Listed(NamedTuple):
    url: str
    size: int
    etag: str


@contextmanager
def _our_errors(url: str) -> Iterator[None]:
    from obstore import exceptions  # Most runs read no bucket, and need not load the library.

    try:
        yield
    except exceptions.PreconditionError as error:
        raise BadInputError(f"{url}: it has changed since the snapshot was taken") from error
    except FileNotFoundError as error:
        raise BadInputError(f"{url}: no such object") from error
    except (exceptions.PermissionDeniedError, exceptions.UnauthenticatedError) as error:
        raise BadInputError(f"{url}: access is denied; check the credentials in the environment") from error
    except exceptions.BaseError as error:
        reason = str(error).splitlines()[0]
        # The library has no error class for a refused listing, so we look at the message.
        if any(code in reason for code in ("403 Forbidden", "404 Not Found")):
            raise BadInputError(f"{url}: no such bucket, or access is denied: {reason}") from error
        raise UnavailableError(f"waiting for {url}: {reason}") from error


def list_under(url: str) -> list[Listed]:
    store, key = locate(url)
    with _our_errors(url):
        found = store.list(key).collect()
    bucket = "/".join(url.split("/")[:3])
    return [Listed(f"{bucket}/{o['path']}", o["size"], o["e_tag"] or "") for o in found]


def entries(url: str) -> list[str]:
    """List the names directly under a prefix. Those that are prefixes themselves end in a slash."""
    store, key = locate(url)
    with _our_errors(url):
        found = store.list_with_delimiter(key)
    files = [PurePosixPath(item["path"]).name for item in found["objects"] if item["size"]]
    return files + [f"{PurePosixPath(prefix).name}/" for prefix in found["common_prefixes"]]


def describe(url: str) -> Listed:
    store, key = locate(url)
    with _our_errors(url):
        found = store.head(key)
    return Listed(url, found["size"], found["e_tag"] or "")


def read(url: str, etag: str, start: int, stop: int) -> memoryview:
    if start >= stop:  # A store refuses an empty range.
        return memoryview(b"")
    store, key = locate(url)
    with _our_errors(url):
        return memoryview(store.get(key, options={"if_match": etag, "range": (start, stop)}).bytes())
