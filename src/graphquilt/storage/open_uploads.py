"""S3's uploads in parts that are neither complete nor aborted. The library signs what we ask about them."""

import os
import ssl
import time
from contextlib import suppress
from functools import cache
from typing import Final, NamedTuple
from urllib.parse import quote, urlencode
from urllib.request import getproxies, proxy_bypass
from xml.etree import ElementTree

import httpx

from graphquilt.errors import UnavailableError
from graphquilt.storage.object_stores import signed_url

_PAUSES: Final = (0, 0.1, 0.3, 1, 2)
_SECONDS: Final = 10
_MAY_PASS: Final = (408, 409, 429, 500, 502, 503, 504)


class OpenUpload(NamedTuple):
    key: str
    id: str


def under(url: str, prefix: str) -> list[OpenUpload]:
    """Those in this URL's bucket, as far as the store shows them to us."""
    found: list[OpenUpload] = []
    after: dict[str, str] = {}
    while True:
        reply = _send(url, "GET", "", {"uploads": "", "prefix": prefix, **after})
        if reply is None or not reply.is_success:
            return found
        try:
            page = ElementTree.fromstring(reply.content)
        except ElementTree.ParseError:
            raise UnavailableError(f"waiting for {url}: its list of uploads cannot be read") from None
        uploads = page.findall("{*}Upload")
        found += (
            OpenUpload(each.findtext("{*}Key", ""), each.findtext("{*}UploadId", "")) for each in uploads
        )
        if not uploads or page.findtext("{*}IsTruncated") != "true":
            return found
        after = {"key-marker": found[-1].key, "upload-id-marker": found[-1].id}


def _send(url: str, method: str, key: str, query: dict[str, str]) -> httpx.Response | None:
    """A signed URL is a secret. So no error quotes it, and it passes no `httpx.Client`, which logs it.

    Returns None if the store itself never answers, as when only the library knows the way or trusts it.
    """
    status = None
    for pause in _PAUSES:
        time.sleep(pause)
        if not (signed := signed_url(url, method, f"{quote(key)}?{urlencode(query, quote_via=quote)}")):
            return None
        request = httpx.Request(method, signed, extensions={"timeout": httpx.Timeout(_SECONDS).as_dict()})
        with suppress(httpx.HTTPError), httpx.HTTPTransport(_tls(), proxy=_proxy(request.url)) as transport:
            reply = transport.handle_request(request)
            is_the_stores = b"<Code>" in reply.read()
            if reply.status_code not in _MAY_PASS:
                return reply
            status = reply.status_code if is_the_stores else status
    if status is None:
        return None
    raise UnavailableError(f"waiting for {url}: a request about its unfinished uploads got status {status}")


def _proxy(url: httpx.URL) -> str | None:
    """As the library chooses it."""
    usual = {} if proxy_bypass(url.host) else getproxies()
    proxy = os.environ.get("AWS_PROXY_URL") or usual.get(url.scheme) or usual.get("all")
    return f"http://{proxy}" if proxy and "://" not in proxy else proxy


@cache
def _tls() -> ssl.SSLContext:
    return ssl.create_default_context()
