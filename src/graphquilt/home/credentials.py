"""The files by which a machine or a reader proves who it is. docs/security.md gives the reasoning."""

import ssl
from datetime import UTC, datetime
from pathlib import Path

from graphquilt.errors import UsageError
from graphquilt.storage.transport.wire import Keys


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

    def client_context(self, *, check_hostname: bool = False) -> ssl.SSLContext:
        context = self._context(ssl.PROTOCOL_TLS_CLIENT, self.ca)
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
        return self._context(ssl.PROTOCOL_TLS_SERVER, self.ca_with_readers)

    def _context(self, protocol: int, trusted: Path) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.verify_mode = ssl.CERT_REQUIRED
        try:
            context.load_verify_locations(trusted)
            context.load_cert_chain(self.cert, self.key)
        except OSError as error:
            raise UsageError(f"cannot use the credentials in {self.folder}: {error}") from error
        return context
