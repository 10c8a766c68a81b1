"""How a machine knows that a place is the one that a client meant.

It may have a folder of its own under that path, such as a bare mount point, or another server's bucket under
that URL. The place stays empty until its export is due, so the client can leave no file there. It records a
*stamp*: some things that only a machine with the same place can see.
"""

import errno
import hashlib
import os
import secrets
import socket
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

from obstore.exceptions import BaseError

from graphquilt.errors import UnavailableError
from graphquilt.storage.object_stores import (
    create_object,
    environment,
    is_object_url,
    locate,
    refusal,
    without_reply,
)

NO_TIME: Final = -1
_ATTRIBUTE: Final = "user.graphquilt.stamp"
_LAST_INODE_OF_A_ROOT: Final = 256
"""All volumes of one kind give their roots the same small number."""
_LANDMARK: Final = ".graphquilt-partial-stamp"
"""With such a name, it keeps no export from the prefix that it lies in."""
_WAS_DOWN: Final = "down"
_OBJECTS_LISTED: Final = 1000
_OBJECTS_NOTED: Final = 8
_LISTING_SECONDS: Final = 5


class Stamp(NamedTuple):
    time: int = NO_TIME
    """The time of modification that a folder was given."""
    signs: tuple[str, ...] = ()
    """Hashes of whatever else was seen. Earlier versions recorded none."""


def give(place: str) -> Stamp:
    if is_object_url(place):
        try:
            return Stamp(signs=(_server(), _address(), *_some_objects(place)))
        except UnavailableError:  # Only workers that surely have our server can then know the place.
            return Stamp(signs=(_server(), _WAS_DOWN))
    folder, signs, time = Path(place), list(around(place)), NO_TIME
    with suppress(OSError):
        os.setxattr(folder, _ATTRIBUTE, secrets.token_hex(16).encode())
    with suppress(OSError):
        signs += _lasting_signs(folder)
        os.utime(folder)
        time = folder.stat().st_mtime_ns
    return Stamp(time, tuple(signs))


def bears(place: str, stamp: Stamp) -> bool:
    """Whether this machine sees the very place that was given the stamp."""
    if stamp == Stamp():  # Its client was of an earlier version.
        return is_object_url(place) or os.access(place, os.F_OK)
    signs = set(stamp.signs)
    if is_object_url(place):  # One server may have several addresses.
        return _server() in signs or any(map(signs.intersection, _objects_around(place)))
    with suppress(OSError):
        time = Path(place).stat().st_mtime_ns
        return time == stamp.time or not signs.isdisjoint(_lasting_signs(Path(place), time < stamp.time))
    return False


def is_in_sight(place: str, stamp: Stamp) -> bool:
    """For a client, whose user has chosen its endpoint: whether it sees that place, or where that was."""
    may_be_meant = is_object_url(place) and (_WAS_DOWN in stamp.signs or _address() in stamp.signs)
    return may_be_meant or bears(place, stamp) or sees_around(place, stamp.signs)


def around(place: str, stamp: Stamp | None = None) -> tuple[str, ...]:
    """The signs of a folder, and of those above it on its volume: as it was stamped, or else as we see it.

    A bucket has that of its server's address.
    """
    if stamp and _WAS_DOWN not in stamp.signs:
        return stamp.signs
    if is_object_url(place):
        return (_address(),)
    with suppress(OSError):
        found = _folders_around(Path(place))
        return tuple(_identity(each) for each in found if each.stat().st_dev == found[0].stat().st_dev)
    return ()


def sees_around(place: str, signs: tuple[str, ...]) -> bool:
    """Whether we see a folder that the place was in, so that no mount is missing."""
    return not set(signs).isdisjoint(around(place))


def is_elsewhere(place: str, signs: tuple[str, ...]) -> bool:
    """Whether the place that had these signs `around` it is on a disk that we do not have."""
    return bool(signs) and not sees_around(place, signs)


def _sign(*facts: object) -> str:
    return hashlib.sha256(ascii(facts).encode()).hexdigest()[:16]


def _lasting_signs(folder: Path, is_older_than_the_stamp: bool = False) -> list[str]:
    """These outlast a file that is made in the folder. NFS may keep no attributes, but it shares inodes."""
    try:
        return [_sign(os.getxattr(folder, _ATTRIBUTE))]
    except OSError as error:
        inode = folder.stat().st_ino
        tells = error.errno == errno.ENOTSUP and inode > _LAST_INODE_OF_A_ROOT
        return [_sign(inode)] if tells and not is_older_than_the_stamp else []


def _folders_around(folder: Path) -> list[Path]:
    return [each for each in (folder, *folder.parents) if each.exists()]


def _identity(folder: Path) -> str:
    """Disks that were cloned from one image differ only in their machine."""
    found = folder.stat()
    machine = socket.gethostname() if os.major(found.st_dev) else None
    return _sign(str(folder), found.st_ino, os.statvfs(folder).f_fsid, machine)


def _address() -> str:
    settings = environment().items()
    return _sign(sorted({value for name, value in settings if "ENDPOINT" in name or "ACCOUNT_NAME" in name}))


def _server() -> str:
    """A cloud's bucket is the same everywhere. An endpoint surely is only within one machine's network."""
    if not any("ENDPOINT" in name for name in environment()):
        return _address()
    try:
        boot, network = Path("/proc/sys/kernel/random/boot_id").read_text(), Path("/proc/self/ns/net").stat()
    except OSError:
        return secrets.token_hex(8)
    return _sign(_address(), boot, network.st_ino)


def _some_objects(url: str) -> list[str]:
    """If there is none to be seen, we leave a hidden one, as far above the place as we may list."""
    levels = list(_objects_around(url))
    if levels and not any(levels):
        store, key = locate(url, timeout=_LISTING_SECONDS)
        with suppress(BaseError, OSError):
            create_object(
                store, "/".join([*key.split("/")[: -len(levels)], _LANDMARK]), secrets.token_bytes(16)
            )
        levels = list(_objects_around(url))
    return [sign for objects in levels for sign in objects[:: max(1, len(objects) // _OBJECTS_NOTED)]]


def _objects_around(url: str) -> Iterator[list[str]]:
    """The signs of the first objects under each prefix above the place that we may list, nearest first."""
    store, key = locate(url, timeout=_LISTING_SECONDS)
    while key:
        key = key.rpartition("/")[0]
        try:
            objects = next(iter(store.list(key, chunk_size=_OBJECTS_LISTED)), [])
        except (BaseError, OSError) as error:
            if refusal(error) or "404 Not Found" in str(error):
                return
            raise UnavailableError(f"waiting to export to {url}: {without_reply(str(error))}") from None
        yield [_sign(each["path"], each["e_tag"], each["last_modified"].timestamp()) for each in objects]
