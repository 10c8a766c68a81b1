"""Opening an object store by its URL. Endpoints and credentials come from the environment."""

import functools
import os
import re
import time
from contextlib import suppress
from datetime import timedelta
from typing import TYPE_CHECKING, Final, cast

from graphquilt.errors import UnavailableError, UsageError
from graphquilt.forks import first_user_of_obstore

if TYPE_CHECKING:
    from obstore.store import ObjectStore

_SCHEMES: Final = ("s3://", "s3a://", "gs://", "az://", "abfs://", "abfss://")
_VARIABLES: Final = ("AWS_", "GOOGLE_", "AZURE_")
_NEVER: Final = timedelta(days=7)
_SLOWEST_BYTES_PER_SECOND: Final = 4 << 10
_LONGEST_TIMEOUT: Final = 900
_PROBE_SECONDS: Final = 5
_CONFLICT_PAUSES: Final = (0, 0.05, 0.2, 0.5, 1, 2)
_LOGIN: Final = re.compile(r"(?<=://)[^/\s]*:[^/\s]*@")
_STATUS: Final = re.compile(r"(?:status(?: code)?:? |: (?=\d{3} [A-Z]))(\d{3})\b")
_CODE: Final = re.compile(r"<Code>([\w.]{1,64})</Code>|\(code: ([\w.]{1,64})\)")
_EXPIRED: Final = "the session token has expired or is not valid; put fresh credentials in the environment"
_ELSEWHERE: Final = "the bucket is in another region; check AWS_REGION and AWS_ENDPOINT_URL"
_DENIED: Final = "access is denied; check the URL, and the credentials in the environment and their rights"
_LASTING_CODES: Final = {
    **dict.fromkeys(("ExpiredToken", "ExpiredTokenException", "TokenRefreshRequired"), _EXPIRED),
    **dict.fromkeys(("InvalidToken", "InvalidTokenId", "InvalidIdentityToken"), _EXPIRED),
    **dict.fromkeys(("AuthorizationHeaderMalformed", "IllegalLocationConstraintException"), _ELSEWHERE),
    **dict.fromkeys(("PermanentRedirect", "IncorrectEndpoint", "InvalidRegion"), _ELSEWHERE),
    **dict.fromkeys(("AccessDenied", "AllAccessDisabled", "AccountProblem"), _DENIED),
}
_LASTING_WORDS: Final = {
    "invalid path": "a key there has //, . or .. in it, or a control character; rename or remove it",
    "non-partial response": "the store ignores the header Range, which we need",
}
_PASSING_CODES: Final = ("RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch")
"""S3 gives these the status 400, though it is the network that failed."""
_NO_REFUSALS: Final = (404, 408, 409, 412, 416, 423, 425, 429, 499)
"""These may pass, or are the answer to what was asked."""


def is_object_url(location: str) -> bool:
    return location.startswith(_SCHEMES)


def tidy_url(url: str) -> str:
    """Drop the slashes that come of joining a prefix which already ends in one."""
    scheme, _, path = url.partition("://")
    bucket, *parts = path.split("/")
    if "." in parts or ".." in parts:
        raise UsageError(f"{url}: a URL cannot have . or .. in its path")
    return "/".join([f"{scheme}://{bucket}", *filter(None, parts)])


def locate(url: str, *, timeout: int = 30, repeats: bool = True) -> tuple["ObjectStore", str]:
    """Split a URL into a client for its whole bucket, and a key or prefix with no slash at either end.

    A client that `repeats` does so if a request fails or is throttled. Any gives up once nothing has come for
    `timeout` seconds. That is all the time that an upload has: see `longer_timeout`.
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
    return _connect(root, timeout, 5 * repeats, frozenset(environment().items())), key


def create_object(
    store: "ObjectStore", key: str, data: bytes, attributes: dict[str, str] | None = None
) -> bool:
    """Every conditional write. Afterwards the object is there: returns False if it was before.

    The library also says "already exists" for S3's 409, which means that two writes collided, and that both
    may have failed. Only a 412 needs no second look.
    """
    from obstore.exceptions import AlreadyExistsError

    for pause in _CONFLICT_PAUSES:
        time.sleep(pause)
        try:
            store.put(key, data, mode="create", attributes=attributes)
            return True
        except AlreadyExistsError as error:
            with suppress(FileNotFoundError):
                if "412 Precondition Failed" in str(error) or store.head(key):
                    return False
    raise UnavailableError(f"waiting until {key} can be written: the store answers each try with a conflict")


def without_reply(message: str) -> str:
    """A library's message, with only the code of the server's reply. The rest may quote our credentials."""
    code = _code_in(message)
    own = re.split(r'<|\{\s*"|\{$|\n', message, maxsplit=1, flags=re.MULTILINE)[0].rstrip(": ")
    own = _LOGIN.sub("", own)
    return f"{own}: {code}" if code and code not in own else own


def _code_in(message: str) -> str | None:
    found = _CODE.search(message)
    return (found[1] or found[2]) if found else None


def refusal(error: Exception) -> str | None:
    """Why the store will go on refusing this machine's request, and what to do. None if waiting may help.

    The libraries have no class for most answers, so this goes by the message.
    """
    reason = without_reply(str(error))
    code = _code_in(str(error))
    status = int(found[1]) if (found := _STATUS.search(reason)) else 0
    if code in _LASTING_CODES:
        cause = _LASTING_CODES[code]
    elif words := next((words for words in _LASTING_WORDS if words in reason), None):
        cause = _LASTING_WORDS[words]
    elif status in (301, 307) or "redirect without LOCATION" in reason:
        cause = _ELSEWHERE
    elif status in (401, 403) or type(error).__name__ in ("PermissionDeniedError", "UnauthenticatedError"):
        cause = _DENIED
    elif status == 400 and not code and "head" in reason.lower():  # The answer to a HEAD has no body.
        cause = "the store refuses the request, as it does if a token has expired or the region is wrong"
    elif 400 <= status < 500 and status not in _NO_REFUSALS and not _may_pass(code):
        cause = "the store refuses the request"
    else:
        return None
    return f"{cause} ({reason})"


def _may_pass(code: str | None) -> bool:
    return code in _PASSING_CODES or bool(re.search("Throttl|SlowDown|LimitExceeded|Timeout", code or ""))


def longer_timeout(url: str, *, size: int, timeout: int, waited: float) -> int | None:
    """For an upload of `size` bytes that has failed: the timeout for another try, if it was merely slow.

    The library does not tell how far an upload has got. So one that used up its time counts as slow while
    the store answers a small request, and while even the slowest link could need longer.
    """
    from obstore.exceptions import BaseError

    if waited < timeout or timeout >= min(size / _SLOWEST_BYTES_PER_SECOND, _LONGEST_TIMEOUT):
        return None
    store, key = locate(f"{url}/-", timeout=_PROBE_SECONDS)
    try:
        store.head(key)
    except FileNotFoundError:
        pass
    except BaseError:
        return None
    return 2 * timeout


def environment() -> dict[str, str]:
    return {name: value for name, value in os.environ.items() if name.startswith(_VARIABLES)}


def is_relayed() -> bool:
    """Whether this process was forked from one that had opened a store, so that the library is dead here."""
    return first_user_of_obstore() != os.getpid()


@functools.cache
def _connect(
    bucket_url: str, timeout: int, retries: int, environment: frozenset[tuple[str, str]]
) -> "ObjectStore":
    # Most processes never open an object store, and need not load the library.
    from obstore.exceptions import BaseError
    from obstore.store import from_url

    plain_http = any("ENDPOINT" in name and value.startswith("http://") for name, value in environment)
    try:
        return from_url(
            bucket_url,
            client_options={
                "allow_http": plain_http,
                "timeout": _NEVER,
                "read_timeout": timedelta(seconds=timeout),
            },
            retry_config={"max_retries": retries, "retry_timeout": timedelta(seconds=timeout)},
        )
    except (BaseError, ValueError) as error:
        raise UsageError(f"{bucket_url}: {str(error).splitlines()[0]}") from error
