"""Opening an object store by its URL. Endpoints and credentials come from the environment."""

import functools
import os
import re
from datetime import timedelta
from typing import TYPE_CHECKING, Final, cast

from graphquilt.errors import UsageError
from graphquilt.forks import first_user_of_obstore

if TYPE_CHECKING:
    from obstore.store import ObjectStore

_SCHEMES: Final = ("s3://", "s3a://", "gs://", "az://", "abfs://", "abfss://")
_VARIABLES: Final = ("AWS_", "GOOGLE_", "AZURE_")


def is_object_url(location: str) -> bool:
    return location.startswith(_SCHEMES)


def tidy_url(url: str) -> str:
    """Drop the slashes that come of joining a prefix which already ends in one."""
    scheme, _, path = url.partition("://")
    bucket, *parts = path.split("/")
    if "." in parts or ".." in parts:
        raise UsageError(f"{url}: a URL cannot have . or .. in its path")
    return "/".join([f"{scheme}://{bucket}", *filter(None, parts)])


def locate(url: str, *, timeout: int = 30) -> tuple["ObjectStore", str]:
    """Split a URL into a client for its whole bucket, and a key or prefix with no slash at either end.

    The client repeats a request that fails or is throttled, but gives it up after `timeout` seconds.
    An absolute path counts as a bucket too.
    """
    root, key = url, ""
    if not url.startswith("/"):
        scheme, _, path = tidy_url(url).partition("://")
        bucket, _, key = path.partition("/")
        root = f"{scheme}://{bucket}"
    if is_relayed():
        from graphquilt.storage.relayed_store import RelayedStore

        return cast("ObjectStore", RelayedStore(root, timeout, environment())), key
    if url.startswith("/"):
        from obstore.store import LocalStore

        return LocalStore(url, mkdir=True), key
    return _connect(root, timeout, frozenset(environment().items())), key


def without_reply(message: str) -> str:
    """A library's message, with only the code of the server's reply. The rest may quote our credentials."""
    code = re.search(r"<Code>(\w{1,64})</Code>", message)
    own = re.split(r'<|\{\s*"|\{$|\n', message, maxsplit=1, flags=re.MULTILINE)[0].rstrip(": ")
    return f"{own}: {code[1]}" if code else own


def environment() -> dict[str, str]:
    return {name: value for name, value in os.environ.items() if name.startswith(_VARIABLES)}


def is_relayed() -> bool:
    """Whether this process was forked from one that had opened a store, so that the library is dead here."""
    return first_user_of_obstore() != os.getpid()


@functools.cache
def _connect(bucket_url: str, timeout: int, environment: frozenset[tuple[str, str]]) -> "ObjectStore":
    # Most processes never open an object store, and need not load the library.
    from obstore.exceptions import BaseError
    from obstore.store import from_url

    plain_http = any("ENDPOINT" in name and value.startswith("http://") for name, value in environment)
    try:
        return from_url(
            bucket_url,
            client_options={"allow_http": plain_http, "timeout": timedelta(seconds=timeout)},
            retry_config={"max_retries": 5, "retry_timeout": timedelta(seconds=timeout)},
        )
    except (BaseError, ValueError) as error:
        raise UsageError(f"{bucket_url}: {str(error).splitlines()[0]}") from error
