"""Small writes that survive a power cut."""

import os
import secrets
import zlib
from contextlib import suppress
from pathlib import Path

from graphquilt.paths import opened


def sync_folder(folder: Path) -> None:
    """A file that was created, renamed or removed is durable only once its folder has been synced."""
    with opened(folder) as descriptor:
        os.fsync(descriptor)


def sync_parents(folder: Path) -> None:
    """Whoever made the folders above this one may not have synced them. Those that we cannot are not new."""
    device = folder.stat().st_dev
    for parent in folder.parents:
        with suppress(PermissionError):
            if parent.stat().st_dev == device:
                sync_folder(parent)


def make_folder(folder: Path) -> None:
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(exist_ok=True)
        sync_folder(folder.parent)


def replace_file(path: Path, content: bytes, *, keeps_owner: bool = True) -> None:
    """Write a file atomically, readable by its owner alone. Its draft is new, so nobody can prepare that."""
    draft = path.with_name(f".{secrets.token_hex(8)}.new")
    try:
        with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            if keeps_owner and os.geteuid() == 0:  # Or the user whose file this was could no longer read it.
                with suppress(OSError):
                    old = path.stat()
                    os.fchown(file.fileno(), old.st_uid, old.st_gid)
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    finally:
        with suppress(OSError):
            draft.unlink()
    sync_folder(path.parent)


def write_checked(path: Path, text: str) -> None:
    """Write one line of text with a checksum, so that a corrupt file is never believed."""
    replace_file(path, _with_checksum(text.encode()))


def create_checked(path: Path, text: str, mode: int) -> None:
    """Like `write_checked`, but any number may try at once, and a file that exists is left as it is."""
    draft = path.with_name(f"{path.name}.{secrets.token_hex(8)}")
    try:
        write_checked(draft, text)
        draft.chmod(mode)
        os.link(draft, path)
    except FileExistsError:
        pass
    finally:
        draft.unlink(missing_ok=True)
    sync_folder(path.parent)


def overwrite_checked(path: Path, text: str) -> None:
    """Like `write_checked`, but for a short text that changes often. It writes a single sector in place."""
    if not path.exists():
        write_checked(path, text)
        return
    with opened(path, os.O_WRONLY | os.O_DSYNC) as descriptor:
        os.pwrite(descriptor, _with_checksum(text.encode()), 0)


def read_checked(path: Path) -> str | None:
    """The text that was last written, or None if the file is missing or corrupt."""
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        return None
    line = content.partition(b"\n")[0]
    return line.decode() if content.startswith(_with_checksum(line)) else None


def _with_checksum(line: bytes) -> bytes:
    return b"%s\n%08x\n" % (line, zlib.crc32(line))
