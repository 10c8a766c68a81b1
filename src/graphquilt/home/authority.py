"""Makes a cluster's credentials."""

import os
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from graphquilt.home.credentials import NODE, READER, Credentials

_LIFETIME = timedelta(days=3650)
_CLOCK_SKEW = timedelta(days=1)
_CLIENT = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH])
_CLIENT_AND_SERVER = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH])


class _Identity(NamedTuple):
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @property
    def pem(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    def write(self, certificate: Path, key: Path) -> None:
        write_private(certificate, self.pem)
        form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        write_private(key, self.key.private_bytes(*form))


def create_credentials(credentials: Credentials) -> None:
    """Those of the nodes and, inside them, those of the readers."""
    reader = credentials.reader
    credentials.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    reader.folder.mkdir(mode=0o700, exist_ok=True)
    authority = x509.BasicConstraints(ca=True, path_length=0)
    node_ca, reader_ca = _issue(f"{NODE}-ca", None, authority), _issue(f"{READER}-ca", None, authority)

    node_ca.write(credentials.ca, credentials.ca_key)
    name = x509.SubjectAlternativeName([x509.DNSName(NODE)])  # For clients that insist on checking one.
    _issue(NODE, node_ca, _CLIENT_AND_SERVER, name).write(credentials.cert, credentials.key)
    write_private(credentials.ca_with_readers, node_ca.pem + reader_ca.pem)

    # The key of the readers' CA is dropped here, so nobody can make it vouch for a node's name.
    _issue(READER, reader_ca, _CLIENT).write(reader.cert, reader.key)
    write_private(reader.ca, node_ca.pem)


def issue_for_host(credentials: Credentials, host: str, certificate: Path, key: Path) -> None:
    """A node's certificate that also names its host, as etcd's peers demand of each other."""
    ca_key = serialization.load_pem_private_key(credentials.ca_key.read_bytes(), password=None)
    assert isinstance(ca_key, ec.EllipticCurvePrivateKey)
    node_ca = _Identity(x509.load_pem_x509_certificate(credentials.ca.read_bytes()), ca_key)
    try:
        name: x509.GeneralName = x509.IPAddress(ip_address(host))
    except ValueError:
        name = x509.DNSName(host)
    _issue(NODE, node_ca, _CLIENT_AND_SERVER, x509.SubjectAlternativeName([name])).write(certificate, key)


def write_private(path: Path, content: bytes) -> None:
    """Readable by its owner alone, and on disk before a power cut can matter."""
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def _issue(common_name: str, issuer: _Identity | None, *extensions: x509.ExtensionType) -> _Identity:
    key = ec.generate_private_key(ec.SECP256R1())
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
