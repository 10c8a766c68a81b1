"""An S3 prefix as the place of an export.

S3 cannot rename, and copying a terabyte would double the work. So a draft is a multipart upload that has not
been completed, and is invisible. To reveal it is to complete it, which moves no data, and to abort it stops
its writer for good. The library that reads our input does not expose these requests, so this uses botocore.

Each machine takes its credentials from its own environment. They never pass from one machine to another.
"""

import functools
import io
import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any, Final, TypeVar

import botocore.session
import pyarrow as pa
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError, ConnectionError, HTTPClientError

from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.export.places import MARKER_PREFIX, SUCCESS, Draft, OutOfReachError, TakenOverError

T = TypeVar("T")

PART_BYTES: Final = 16 << 20
_REQUESTS_AT_ONCE: Final = 32
_DELETED_AT_ONCE: Final = 999
_REFUSALS: Final = {301, 401, 403, 404}
_OUR_NAMES: Final = re.compile(
    r"""
    _EXPORT | _SUCCESS
    | ((int|string)-[0-9]+|0-schema)-[0-9a-f]{12}\.parquet
    | [^/]+/(vectors|ids|biases|degrees)\.npy
    | vectors\.txt | biases\.tsv
    """,
    re.VERBOSE,
)
"""Every name that an export can draft. An upload under any other name is someone else's, and is spared."""


class Bucket:
    def __init__(self, url: str, marker: str) -> None:
        self._url, self.marker = url, marker
        self._bucket, _, key = url.removeprefix("s3://").partition("/")
        self._prefix = f"{key}/" if key else ""
        self.drafts: list[Draft] = []
        with self._our_errors():
            self._client = _connect(frozenset(i for i in os.environ.items() if i[0].startswith("AWS_")))

    def __str__(self) -> str:
        return self._url

    def create(self) -> None:
        self._uploads()  # A prefix needs no making, but the right to list uploads is often forgotten.

    def sizes(self) -> dict[str, int]:
        found = self._list("list_objects_v2", "Contents")
        # Some tools make an empty object that stands for a folder.
        return {self._name(item): item["Size"] for item in found if not item["Key"].endswith("/")}

    def has(self, name: str) -> bool:
        with self._our_errors():
            try:
                self._client.head_object(Bucket=self._bucket, Key=self._prefix + name)
            except ClientError as error:
                if _status(error) == 404:
                    return False
                raise
        return True

    def read(self, name: str) -> bytes:
        with self._our_errors():
            return bytes(self._request("get_object", name)["Body"].read())

    def touch(self, name: str) -> None:
        self._request("put_object", name, Body=b"")

    def unlink(self, name: str) -> None:
        self._request("delete_object", name)

    def announce(self) -> None:
        self.touch(self.marker)

    def evict(self, markers: Collection[str]) -> None:
        """Uploads do not say which export began them. While our marker is there, no later one did."""
        self._require_marker()
        for marker in markers:
            self.unlink(marker)
        uploads = self._uploads()
        self._require_marker()
        _in_parallel(self._abort, uploads)

    def withdraw(self) -> None:
        """If another writer has a marker, the uploads may be its own, and it aborts ours when it begins."""
        if not self.has(self.marker):
            return  # The prefix may never have been ours.
        self.unlink(self.marker)
        if (uploads := self._uploads()) and not self._list("list_objects_v2", "Contents", MARKER_PREFIX):
            _in_parallel(self._abort, uploads)

    @contextmanager
    def drafting(self, name: str) -> Iterator[pa.NativeFile]:
        assert _OUR_NAMES.fullmatch(name), f"no later export could abort a draft of {name}"
        self._require_marker()
        upload = self._request("create_multipart_upload", name)["UploadId"]

        def send(number: int, part: bytearray) -> str:
            return str(
                self._request("upload_part", name, UploadId=upload, PartNumber=number, Body=part)["ETag"]
            )

        try:
            self._require_marker()  # Whoever removes the marker after this second look finds the upload.
            with pa.PythonFile(parts := _Parts(send), "w") as file:
                yield file
                parts.finish()
        except BaseException:
            with suppress(GraphquiltError):
                self._abort((name, upload))
            raise
        self.drafts.append(Draft(name, parts.size, upload, tuple(parts.etags)))

    def has_drafts(self, drafts: Sequence[Draft]) -> bool:
        uploads, shown = {upload for _, upload in self._uploads()}, self.sizes()
        # Some servers list only some uploads, so the others are asked for one by one.
        unseen = [d for d in drafts if d.handle not in uploads and shown.get(d.name) != d.size]
        try:
            _in_parallel(lambda draft: self._request("list_parts", draft.name, UploadId=draft.handle), unseen)
        except TakenOverError:
            return False
        return self.has(self.marker)

    def reveal(self, drafts: Sequence[Draft]) -> None:
        _in_parallel(self._complete, drafts)

    def delete(self, names: Collection[str]) -> None:
        """Nothing can stop a deletion that is already on its way, so each one takes `_SUCCESS` with it."""
        success, *keys = ({"Key": self._prefix + name} for name in (SUCCESS, *names))
        for at in range(0, max(len(keys), 1), _DELETED_AT_ONCE):
            self._require_marker()
            with self._our_errors():
                some = {"Objects": [success, *keys[at : at + _DELETED_AT_ONCE]], "Quiet": True}
                if errors := self._client.delete_objects(Bucket=self._bucket, Delete=some).get("Errors"):
                    raise UnavailableError(f"cannot delete {errors[0]['Key']} in {self}: {errors[0]['Code']}")

    def _complete(self, draft: Draft) -> None:
        parts = {"Parts": [{"PartNumber": n, "ETag": etag} for n, etag in enumerate(draft.parts, 1)]}
        try:
            self._request(
                "complete_multipart_upload", draft.name, UploadId=draft.handle, MultipartUpload=parts
            )
        except TakenOverError:
            if not (self.has(self.marker) and self.has(draft.name)):
                raise

    def _abort(self, upload: tuple[str, str]) -> None:
        with suppress(TakenOverError):
            self._request("abort_multipart_upload", upload[0], UploadId=upload[1])

    def _uploads(self) -> list[tuple[str, str]]:
        """The name and ID of each unfinished upload that this or another export may have begun here."""
        found = self._list("list_multipart_uploads", "Uploads")
        return [(name, item["UploadId"]) for item in found if _OUR_NAMES.fullmatch(name := self._name(item))]

    def _require_marker(self) -> None:
        if not self.has(self.marker):
            raise TakenOverError(self)

    def _name(self, item: dict[str, Any]) -> str:
        return str(item["Key"]).removeprefix(self._prefix)

    def _list(self, operation: str, field: str, prefix: str = "") -> list[dict[str, Any]]:
        with self._our_errors():
            pages = self._client.get_paginator(operation).paginate(
                Bucket=self._bucket, Prefix=self._prefix + prefix
            )
            return [item for page in pages for item in page.get(field, ())]

    def _request(self, operation: str, name: str, **arguments: object) -> Any:
        with self._our_errors():
            return getattr(self._client, operation)(Bucket=self._bucket, Key=self._prefix + name, **arguments)

    @contextmanager
    def _our_errors(self) -> Iterator[None]:
        """Only the code of a refusal is passed on, because some servers' messages quote the access key."""
        try:
            yield
        except ClientError as error:
            code = error.response.get("Error", {}).get("Code")
            if code == "NoSuchUpload":
                raise TakenOverError(self) from None
            refusal = f"cannot export to {self}: {error.operation_name} was answered with {code}"
            if _status(error) in _REFUSALS:
                raise OutOfReachError(
                    f"{refusal}; check the URL and the AWS_* environment variables"
                ) from None
            raise UnavailableError(refusal) from None
        except (ConnectionError, HTTPClientError) as error:
            raise UnavailableError(f"cannot export to {self}: {error}") from None
        except BotoCoreError as error:
            raise OutOfReachError(f"cannot export to {self}: {error}") from None


class _Parts(io.RawIOBase):
    """A file that sends what is written to it in parts, so that it never holds much."""

    def __init__(self, send: Callable[[int, bytearray], str]) -> None:
        self._send, self._unsent = send, bytearray()
        self.etags: list[str] = []
        self.size = 0

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        self._unsent += data
        self.size += len(data)
        if len(self._unsent) >= PART_BYTES:
            self.finish()
        return len(data)

    def finish(self) -> None:
        if self._unsent or not self.etags:
            self.etags.append(self._send(len(self.etags) + 1, self._unsent))
            self._unsent = bytearray()


@functools.cache
def _connect(environment: frozenset[tuple[str, str]]) -> Any:
    variables = dict(environment)
    config = Config(
        connect_timeout=10,
        read_timeout=120,
        retries={"mode": "standard", "max_attempts": 3},
        max_pool_connections=_REQUESTS_AT_ONCE,
        # TLS or the request's signature already guards every byte, and not every server knows the checksums.
        request_checksum_calculation="when_required",
    )
    # The reader of our input honours these two variables, and botocore does not.
    region, endpoint = variables.get("AWS_REGION"), variables.get("AWS_ENDPOINT")
    session = botocore.session.get_session()
    return session.create_client("s3", region_name=region, endpoint_url=endpoint, config=config)


def _status(error: ClientError) -> int:
    return int(error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0))


def _in_parallel(job: Callable[[T], object], items: Iterable[T]) -> None:
    with ThreadPoolExecutor(_REQUESTS_AT_ONCE) as pool:
        list(pool.map(job, items))
