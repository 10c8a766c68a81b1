"""The files by which a machine or a reader proves who it is. docs/security.md gives the reasoning."""

import hmac
import ssl
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime
from enum import StrEnum
from pathlib import Path
from typing import Final

from graphquilt import forks
from graphquilt.errors import UsageError
from graphquilt.storage.transport.wire import Keys

HEEDS_THE_BOLT: Final = "graphquilt-heeds-the-bolt"
"""We offer this as a protocol in each handshake. By that, etcd's proxy tells us from older releases."""


class Rank(StrEnum):
    """Supervisors serve each of these apart from the readers, so that a crowd holds up only its own kind."""

    INNER = "inner"
    """The catalog's members and the coordinators."""
    NODE = "node"


class _ClientContext(ssl.SSLContext):
    badges: tuple[str, ...] = ()

    def set_alpn_protocols(self, alpn_protocols: Iterable[str]) -> None:
        """HTTP libraries call this on the context that they are given."""
        super().set_alpn_protocols([*alpn_protocols, HEEDS_THE_BOLT, *self.badges])


class Credentials:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.ca = folder / "ca.pem"
        """The CA that signs only for nodes. Dask and etcd trust nothing else."""
        self.ca_with_readers = folder / "ca-with-readers.pem"
        """The CAs of both nodes and readers, for the ports that serve both."""
        self.ca_key = folder / "ca.key"
        self.cert = folder / "cert.pem"
        self.key = folder / "key.pem"
        self.rank = Rank.NODE
        """What our calls claim, if these are a node's credentials."""

    @property
    def is_node(self) -> bool:
        return self.ca_key.exists()

    @property
    def reader(self) -> "Credentials":
        return Credentials(self.folder / "reader")

    @property
    def etcd(self) -> "Credentials":
        """For an etcd that someone else runs."""
        return Credentials(self.folder / "etcd")

    def require_node(self) -> None:
        if not self.is_node:
            raise UsageError(f"{self.folder} does not hold a node's credentials")

    def expiry(self) -> datetime:
        """When they expire. A CA and its certificates are issued together, so they share one date."""
        dates = (ssl.cert_time_to_seconds(str(ca["notAfter"])) for ca in self.client_context().get_ca_certs())
        return datetime.fromtimestamp(min(dates), UTC)

    def badge(self, rank: Rank) -> str:
        """A protocol that only nodes know to offer. A supervisor sees it before it pays for a handshake."""
        return f"graphquilt-{hmac.digest(self.ca_key.read_bytes(), rank.encode(), 'sha256')[:8].hex()}"

    def client_context(self, *, check_hostname: bool = False) -> ssl.SSLContext:
        with forks.held_off():
            context = _ClientContext(ssl.PROTOCOL_TLS_CLIENT)
            self._load(context, self.ca)
        with suppress(OSError):  # A reader has none.
            context.badges = (self.badge(self.rank),)
        context.set_alpn_protocols(["http/1.1"])
        # All our machines share one identity, so checking their host names would prove nothing more.
        context.check_hostname = check_hostname
        return context

    def keys(self) -> Keys:
        self.client_context()  # It explains what is wrong with the files, if anything is.
        return Keys(
            trusted=self.ca.read_bytes(), certificate=self.cert.read_bytes(), key=self.key.read_bytes()
        )

    def server_context(self) -> ssl.SSLContext:
        """For the ports that serve both nodes and readers."""
        return self._load(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self.ca_with_readers)

    def _load(self, context: ssl.SSLContext, trusted: Path) -> ssl.SSLContext:
        context.verify_mode = ssl.CERT_REQUIRED
        try:
            context.load_verify_locations(trusted)
            context.load_cert_chain(self.cert, self.key)
        except OSError as error:
            raise UsageError(f"cannot use the credentials in {self.folder}: {error}") from error
        return context
