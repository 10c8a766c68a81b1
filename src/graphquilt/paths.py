"""Paths on this machine: telling them from URLs, and keeping other users out of them."""

import ctypes
import itertools
import os
import re
import secrets
import stat
import struct
import sys
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Final

from graphquilt.errors import UnavailableError, UsageError

PYTHON: Final = (sys.executable, "-P")
"""How we start Python. Without the flag it would import from the current folder, which may be anyone's."""

LOCK_SECONDS: Final = 60.0

_URL = re.compile(r"([A-Za-z][A-Za-z0-9+.-]+):(/|$)")
"""One slash is enough, because `Path("s3://bucket")` has already become "s3:/bucket" when we see it."""
_STATX: Final = struct.Struct("I76xqI")
"""Of C's `struct statx`: which fields it has, and the time of birth."""
_OUR_SCHEMES: Final = ("s3", "s3a", "gs", "az", "abfs", "abfss", "file", "store", "iceberg")


def with_our_imports(environment: Mapping[str, str] | None = None) -> dict[str, str]:
    """For a child, which must find the modules that we do, as under pex or Bazel. See `PYTHON`."""
    environment = os.environ if environment is None else environment
    given = filter(None, environment.get("PYTHONPATH", "").split(os.pathsep))
    ours = [each for each in sys.path if Path(each).is_absolute() and not _is_current_folder(each)]
    return {**environment, "PYTHONPATH": os.pathsep.join(dict.fromkeys([*given, *ours]))}


def _is_current_folder(path: str) -> bool:
    with suppress(OSError):
        return Path(path).samefile(".")
    return False


def local_path(given: str | os.PathLike[str], expected: str) -> Path:
    """Return the path, but refuse a URL, which the system would take for a folder with a name such as "s3:".

    `expected` tells the user what to give instead.
    """
    if not os.fspath(given):  # An unset shell variable gives this, and the system would take it for ".".
        raise UsageError(f"an empty name was given, but {expected}")
    if url := _URL.match(os.fspath(given)):
        refuse_secrets(os.fspath(given))
        raise UsageError(f"{given}: this is taken for a URL ({url[1]}://), but {expected}")
    return Path(given)


def refuse_secrets(location: str) -> None:
    """A URL goes into the catalog, the logs and messages, so this message must not quote it either."""
    url = re.match(r"(?i)\s*(jdbc|odbc):", location) or _URL.match(location)
    if not (url := url or re.search(r"([A-Za-z][A-Za-z0-9+.-]+)://", location)):
        return
    rest = location[url.end() :].lstrip("/")
    authority = rest.partition("/")[0]
    names_a_user = "@" in authority and url[1] not in ("az", "abfs", "abfss")  # There it names a container.
    # Nobody knows where a scheme that we do not read keeps its secrets.
    has_options = "?" in rest or (url[1] not in _OUR_SCHEMES and re.search("[:;@=]", rest))
    if ":" in authority or names_a_user or has_options:
        raise UsageError("a URL takes no credentials, port or options: put them in environment variables")


def private_folder(parent: Path, name: str, *, must_last: bool = False) -> Path:
    """A folder that only this user can enter, and which later calls find again.

    If someone else has taken the name, ours gets the first number that is free. So they can neither use nor
    block it, and two of our processes that start together agree on it. On a file system that keeps no
    owners or modes, each call makes a new one, unless it `must_last`.
    """
    for folder in [parent / name, *sorted(parent.glob(f"{name}+*"))]:
        if _is_private(folder):
            return folder
    parent.mkdir(parents=True, exist_ok=True)
    for number in itertools.count():
        folder = parent / (f"{name}+{number}" if number else name)
        with suppress(FileExistsError):
            folder.mkdir(mode=0o700)
            if must_last and not _is_private(folder):
                folder.rmdir()
                raise UsageError(f"a folder in {parent} cannot be closed to other users: use another place")
            break
        if _is_private(folder):
            break
    return folder


def _is_private(folder: Path) -> bool:
    """Whether nobody else could have prepared the folder. If so, they cannot read it from now on."""
    try:
        found = folder.lstat()
    except FileNotFoundError:
        return False
    others_may_write = found.st_mode & (stat.S_IWGRP | stat.S_IWOTH)
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.geteuid() or others_may_write:
        return False
    folder.chmod(0o700)
    return True


def is_safe_from_others(folder: Path) -> bool:
    """Whether only this user, their own group and root can change the folder, or the way to it."""
    given, real = folder.absolute(), folder.resolve()
    for part in {given, real, *given.parents, *real.parents}:
        found = part.lstat()
        writers = stat.S_IWOTH if found.st_gid in (0, os.getegid()) else stat.S_IWOTH | stat.S_IWGRP
        keeps_ours = stat.S_ISLNK(found.st_mode) or (found.st_mode & stat.S_ISVTX and part != real)
        if found.st_uid not in (0, os.geteuid()) or (found.st_mode & writers and not keeps_ours):
            return False
    return True


def close_to_others(folder: Path) -> None:
    """Make a folder of our data, or take other users' rights to it away. One like /tmp is left as it is."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    found = folder.stat()
    if found.st_uid == os.geteuid() and found.st_mode & 0o077 and not found.st_mode & stat.S_ISVTX:
        with suppress(OSError):  # A disk that cannot be written can still be read.
            folder.chmod(0o700)


@cache
def _c_library() -> ctypes.CDLL:
    return ctypes.CDLL(None, use_errno=True)


def memory_file(label: str) -> int:
    """The descriptor of a new file that is in no folder. conda-forge's Python lacks `os.memfd_create`."""
    close_on_exec = 1
    descriptor: int = _c_library().memfd_create(label.encode(), close_on_exec)
    if descriptor < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return descriptor


def mark_of(folder: Path, *, may_make: bool = True) -> str:
    """A random name for this very folder, which goes with it. Making one takes no room on a full disk."""
    link = folder / ".mark"
    if may_make and not link.is_symlink():
        close_to_others(folder)
        with suppress(FileExistsError):
            link.symlink_to(secrets.token_hex(6))
    return str(link.readlink()) if link.is_symlink() else ""


def birth_of(file: Path) -> str:
    """What no copy of a file shares with it: its inode, and when that was made, if its file system tells."""
    found = ctypes.create_string_buffer(256)
    current_folder, wanted = -100, 0x800
    with suppress(AttributeError):  # An old C library lacks the call, as Python does.
        _c_library().statx(current_folder, os.fsencode(file), 0, wanted, found)
    told, seconds, nanoseconds = _STATX.unpack_from(found)
    return f"{file.stat().st_ino} {(seconds, nanoseconds) if told & wanted else ''}"


@contextmanager
def opened(path: str | Path, flags: int = os.O_RDONLY, mode: int = 0o600) -> Iterator[int]:
    descriptor = os.open(path, flags, mode)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def locked(folder: Path) -> Iterator[None]:
    """Take turns with other threads and processes, by a file that only the folder's writers can open.

    It is there only meanwhile, so no `chmod -R` opens it to others.
    """
    from graphquilt.hangs import lock_within  # It loads psutil.

    path, deadline = folder / ".turn", time.monotonic() + LOCK_SECONDS
    while True:
        with opened(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o200) as descriptor:
            with suppress(OSError):  # It may be another user's.
                os.fchmod(descriptor, folder.stat().st_mode & 0o022 | 0o200)
            if not lock_within(descriptor, deadline - time.monotonic()):
                raise UnavailableError(f"another process has locked {path} for {LOCK_SECONDS:g} s: end it")
            if _is_named(descriptor, path):  # Otherwise its last holder has deleted it.
                try:
                    yield
                finally:
                    path.unlink(missing_ok=True)
                return


def _is_named(descriptor: int, path: Path) -> bool:
    with suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(descriptor), path.stat())
    return False


def own_like(descriptor: int, model: os.stat_result) -> None:
    """Give a file the model's group and, if we are root, its user. Some file systems have neither."""
    with suppress(OSError):
        os.fchown(descriptor, model.st_uid if os.geteuid() == 0 else -1, model.st_gid)
