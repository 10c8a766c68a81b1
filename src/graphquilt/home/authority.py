"""Makes and renews a cluster's credentials."""

import secrets
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    load_pem_private_key,
)
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from graphquilt.home.credentials import Credentials
from graphquilt.storage.durable import replace_file
from graphquilt.storage.transport.wire import READER, WRITER

_LIFETIME = timedelta(days=3650)
_CLOCK_SKEW = timedelta(days=1)
_CLIENT = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH])
_CLIENT_AND_SERVER = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH])


_Key = ec.EllipticCurvePrivateKey


class _Identity(NamedTuple):
    certificate: x509.Certificate
    key: _Key

    @property
    def pem(self) -> bytes:
        return self.certificate.public_bytes(Encoding.PEM)

    @property
    def key_pem(self) -> bytes:
        return self.key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())

    def write(self, certificate: Path, key: Path) -> None:
        replace_file(certificate, self.pem)
        replace_file(key, self.key_pem)


def create_credentials(credentials: Credentials) -> None:
    """Create the nodes' credentials, with the readers' in a subfolder."""
    credentials.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    credentials.reader.folder.mkdir(mode=0o700, exist_ok=True)
    _certify(credentials, key_for=lambda _: _new_key(), earlier_reader_cas=b"")


def renew_credentials(credentials: Credentials) -> None:
    """Issue new certificates for the same keys, so that old and new credentials trust each other."""
    credentials.require_node()
    _, *reader_cas = x509.load_pem_x509_certificates(credentials.ca_with_readers.read_bytes())
    _certify(credentials, _read_key, b"".join(ca.public_bytes(Encoding.PEM) for ca in reader_cas))


def _certify(credentials: Credentials, key_for: Callable[[Path], _Key], earlier_reader_cas: bytes) -> None:
    authority = x509.BasicConstraints(ca=True, path_length=0)
    node_ca = _issue(f"{WRITER}-ca", key_for(credentials.ca_key), None, authority)
    # The readers' CA key is thrown away, so nobody can use it to certify a node. Its name is random because
    # TLS finds a CA by name, and earlier readers' CAs stay trusted.
    reader_ca = _issue(f"{READER}-ca-{secrets.token_hex(4)}", _new_key(), None, authority)
    replace_file(credentials.ca_with_readers, node_ca.pem + reader_ca.pem + earlier_reader_cas)

    reader = credentials.reader
    _issue(READER, key_for(reader.key), reader_ca, _CLIENT).write(reader.cert, reader.key)
    replace_file(reader.ca, node_ca.pem)

    name = x509.SubjectAlternativeName([x509.DNSName(WRITER)])  # For clients that insist on checking one.
    node = _issue(WRITER, key_for(credentials.key), node_ca, _CLIENT_AND_SERVER, name)
    node.write(credentials.cert, credentials.key)
    # This is written last, because its date is the one that is reported as the expiry.
    node_ca.write(credentials.ca, credentials.ca_key)


def issue_for_host(credentials: Credentials, host: str, *, certificate: Path, key: Path) -> None:
    """Issue a node's certificate that also names its host, which etcd's peers require of each other."""
    node_ca = _Identity(
        x509.load_pem_x509_certificate(credentials.ca.read_bytes()), _read_key(credentials.ca_key)
    )
    try:
        name: x509.GeneralName = x509.IPAddress(ip_address(host))
    except ValueError:
        name = x509.DNSName(host)
    names = x509.SubjectAlternativeName([name])
    _issue(WRITER, _new_key(), node_ca, _CLIENT_AND_SERVER, names).write(certificate, key)


def self_signed() -> tuple[str, str]:
    """A new node's certificate and its key, for peers that trust this one certificate and no CA."""
    identity = _issue(WRITER, _new_key(), None, _CLIENT_AND_SERVER)
    return identity.pem.decode(), identity.key_pem.decode()


def _new_key() -> _Key:
    return ec.generate_private_key(ec.SECP256R1())


def _read_key(path: Path) -> _Key:
    key = load_pem_private_key(path.read_bytes(), password=None)
    assert isinstance(key, _Key)
    return key


def _issue(
    common_name: str,
    key: _Key,
    issuer: _Identity | None,
    *extensions: x509.ExtensionType,
) -> _Identity:
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
    now = datetime.now(UTC)
    builder = (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer.certificate.subject if issuer else subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW)
        .not_valid_after(now + _LIFETIME)
    )
    for extension in extensions:
        builder = builder.add_extension(extension, critical=isinstance(extension, x509.BasicConstraints))
    return _Identity(builder.sign(issuer.key if issuer else key, hashes.SHA256()), key)
