"""Real storage nodes and etcd members, as processes that a test can kill, pause and restart."""

import datetime
import ipaddress
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import httpx
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.catalog import given_up
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.transport.connections import Timing
from graphquilt.storage.transport.multiplexed import make_entrance
from graphquilt.storage.transport.replicated import ReplicatedBlobs
from graphquilt.storage.transport.wire import READER, WRITER, Keys
from graphquilt.storage.volume import Volume

NODE = """
import pathlib, ssl, sys
from graphquilt.storage.catalog.disk_list import OwnDisk
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.transport.node import serve
from graphquilt.storage.volume import Volume
from graphquilt.storage.transport.wire import listen
name, folder, port, ca, identity, cores = sys.argv[1:]
tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=ca)
tls.load_cert_chain(identity)
listener = listen("127.0.0.1", int(port))
folder = pathlib.Path(folder)
own_disk = OwnDisk(name, Volume(folder), FolderCatalog(folder.parent))
serve(name, folder, listener, tls, cores=int(cores), own_disk=own_disk)
"""
MULTIPLEXER = """
import socket
from graphquilt.storage.transport.multiplexer import serve
serve(socket.socket(fileno=0))
"""
PUT = """
import json, pathlib, sys
from graphquilt.storage.transport.replicated import ReplicatedBlobs
from graphquilt.storage.transport.wire import Keys
urls, ca, identity = sys.argv[1:]
pem = pathlib.Path(identity).read_bytes()
keys = Keys(trusted=pathlib.Path(ca).read_bytes(), certificate=pem, key=pem)
ReplicatedBlobs(json.loads(urls), keys, lambda: "ours").put_sections("run", [sys.stdin.buffer.read()])
"""


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)


class Authority:
    """A CA with a certificate for each role, and one for a role that does not exist."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._key = ec.generate_private_key(ec.SECP256R1())
        self.ca = folder / "ca.pem"
        self.ca.write_bytes(self._sign("ca", self._key))
        for role in (WRITER, READER, "guest"):
            key = ec.generate_private_key(ec.SECP256R1())
            secret = key.private_bytes(
                serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
            )
            self.identity(role).write_bytes(self._sign(role, key) + secret)

    def identity(self, role: str = WRITER) -> Path:
        return self.folder / f"{role}.pem"

    def client(self, role: str | None = WRITER) -> ssl.SSLContext:
        tls = ssl.create_default_context(cafile=self.ca)
        tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        if role:
            tls.load_cert_chain(self.identity(role))
        return tls

    def keys(self, role: str = WRITER) -> Keys:
        identity = self.identity(role).read_bytes()
        return Keys(trusted=self.ca.read_bytes(), certificate=identity, key=identity)

    def _sign(self, name: str, key: ec.EllipticCurvePrivateKey) -> bytes:
        now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
        issuer, subject = (x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, n)]) for n in ("ca", name))
        loopback = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
        return (
            x509.CertificateBuilder(
                issuer, subject, key.public_key(), x509.random_serial_number(), now - day, now + day
            )
            .add_extension(x509.BasicConstraints(ca=name == "ca", path_length=None), critical=True)
            .add_extension(loopback, critical=False)
            .sign(self._key, hashes.SHA256())
            .public_bytes(serialization.Encoding.PEM)
        )


class Service:
    def __init__(self, folder: Path, authority: Authority) -> None:
        self.folder, self.authority = folder, authority
        self._reserved: list[socket.socket] = []
        self.port = self.reserve_port()
        self.url = f"https://127.0.0.1:{self.port}"
        self.command: list[object] = []

    def reserve_port(self) -> int:
        """Bound but not listening: the service can take it, and no other test is given it meanwhile."""
        holder = socket.socket()
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        self._reserved.append(holder)
        return int(holder.getsockname()[1])

    def start(self, **environment: str) -> None:
        with self.folder.with_suffix(".log").open("a") as log:
            command = [str(word) for word in self.command]
            self.process = subprocess.Popen(
                command, env=os.environ | environment, stderr=log, process_group=0
            )

    def listens(self) -> bool:
        assert self.process.poll() is None, self.folder.with_suffix(".log").read_text()
        return self._accepts()

    def _accepts(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def restart(self, **environment: str) -> None:
        self.kill()
        self.start(**environment)
        eventually(self.listens)

    def kill(self) -> None:
        if self.process.returncode is None:
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        eventually(lambda: not self._accepts())

    def pause(self) -> None:
        os.killpg(self.process.pid, signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)

    def resume(self) -> None:
        os.killpg(self.process.pid, signal.SIGCONT)

    def close(self) -> None:
        self.kill()
        for holder in self._reserved:
            holder.close()


class Store(Service):
    def __init__(self, folder: Path, authority: Authority, cores: int) -> None:
        super().__init__(folder, authority)
        self.command = [
            sys.executable,
            "-c",
            NODE,
            folder.name,
            folder,
            self.port,
            authority.ca,
            authority.identity(),
            cores,
        ]

    def file(self, ref: BlobRef) -> Path:
        return self.folder / ref.space / ref.digest

    def requests(self) -> float:
        """How many it has received, with this one."""
        metrics = httpx.get(f"{self.url}/metrics", verify=self.authority.client(), trust_env=False).text
        return float(metrics.partition("\ngraphquilt_store_requests_total ")[2].split()[0])


class Stores:
    def __init__(self, folder: Path, authority: Authority, count: int, *, cores: int = 8) -> None:
        self.authority = authority
        self.catalog = FolderCatalog(folder)
        """It holds only the list of disks, and the blobs that are given up."""
        self.catalog.prepare()
        self.nodes = [Store(folder / f"store{n}", authority, cores) for n in range(count)]
        self.urls = {node.folder.name: node.url for node in self.nodes}
        self.workers: dict[str, str] = {}
        self.multiplexer: subprocess.Popen[bytes] | None = None
        self._way_in: socket.socket | None = None
        self._clients: list[ReplicatedBlobs] = []
        for node in self.nodes:
            node.start()
        for node in self.nodes:
            eventually(node.listens)
            eventually(Volume(node.folder).disk)

    def client(
        self,
        role: str = WRITER,
        timing: Timing | None = None,
        catalog: str = "ours",
        here: Store | None = None,
    ) -> ReplicatedBlobs:
        keys, disk = self.authority.keys(role), here and Disk(here.folder, here.folder.name)
        self._clients.append(
            ReplicatedBlobs(
                self.urls,
                keys,
                lambda: catalog,
                timing,
                workers=self.workers,
                here=disk,
                multiplexer=self._way_in,
                given_up=lambda: given_up.blobs(self.catalog),
            )
        )
        return self._clients[-1]

    def multiplex(self) -> None:
        """Later clients share one multiplexer, as the tasks of a machine do."""
        self._way_in, entrance = make_entrance()
        with entrance:
            self.multiplexer = subprocess.Popen([sys.executable, "-c", MULTIPLEXER], stdin=entrance.fileno())

    def put_in_a_process(self, section: bytes, **environment: str) -> int:
        command = [
            sys.executable,
            "-c",
            PUT,
            json.dumps(self.urls),
            self.authority.ca,
            self.authority.identity(),
        ]
        return subprocess.run(command, input=section, env=os.environ | environment).returncode

    def holders(self, ref: BlobRef) -> list[Store]:
        return [node for node in self.nodes if node.file(ref).exists()]

    def close(self) -> None:
        for closable in (*self._clients, *self.nodes):
            closable.close()
        if self.multiplexer and self._way_in:
            self.multiplexer.kill()
            self.multiplexer.wait()
            self._way_in.close()


class Etcd:
    def __init__(self, folder: Path, authority: Authority, count: int) -> None:
        self.members = [Service(folder / f"etcd{n}", authority) for n in range(count)]
        self.urls = [member.url for member in self.members]
        peers = {member.folder.name: f"http://127.0.0.1:{member.reserve_port()}" for member in self.members}
        for member in self.members:
            flags = {
                "name": member.folder.name,
                "data-dir": member.folder,
                "listen-client-urls": member.url,
                "advertise-client-urls": member.url,
                "listen-peer-urls": peers[member.folder.name],
                "initial-advertise-peer-urls": peers[member.folder.name],
                "initial-cluster": ",".join(f"{name}={url}" for name, url in peers.items()),
                "trusted-ca-file": authority.ca,
                "cert-file": authority.identity(),
                "key-file": authority.identity(),
                "pre-vote": "true",
                "max-txn-ops": 1024,
            }
            member.command = ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())]
            member.start()
        for member in self.members:
            eventually(member.listens)

    def close(self) -> None:
        for member in self.members:
            member.close()


def flip_byte(path: Path, position: int) -> None:
    data = bytearray(path.read_bytes())
    data[position] ^= 0x80
    path.write_bytes(data)


def flip_in_place(path: Path, text: bytes) -> None:
    """Once a file that is in use has the text, flip the last bit of each copy of it."""
    eventually(lambda: text in path.read_bytes())
    with path.open("r+b", buffering=0) as file:
        for match in re.finditer(re.escape(text), file.read()):
            os.pwrite(file.fileno(), bytes([text[-1] ^ 1]), match.end() - 1)
