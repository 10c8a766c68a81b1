"""Tells a store whose volume is not mounted from one whose disk was replaced.

Both have an empty folder, so the evidence must lie outside it: in /etc/fstab, and in a *note* of the mount
that the folder was last on. A new disk is mounted where the old one was, and a new machine has no note.
"""

import json
import re
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Final, NamedTuple

from graphquilt.storage.durable import read_checked, write_checked

MOUNTS: Final = Path("/proc/self/mountinfo")
FSTAB: Final = Path("/etc/fstab")
MACHINE_ID: Final = Path("/etc/machine-id")


class _Mount(NamedTuple):
    device: str
    source: str
    """The folder of that device's file system which is mounted. It is "/" unless this is a bind mount."""


class Volume:
    def __init__(self, folder: Path, note: Path) -> None:
        self._folder = folder
        self._note = note

    def awaited(self) -> str | None:
        """What the folder waits for, if it belongs on a volume that is not there."""
        folder = self._folder.resolve()
        if not (mounts := _mounts_above(folder)):
            return None
        for point in _fstab_points():
            if point in (folder, *folder.parents[:-1]) and point not in mounts and not _is_lived_in(folder):
                return f"its volume at {point}, which {FSTAB} names"
        with suppress(OSError):
            if note := read_checked(self._note):
                machine, noted, source = json.loads(note)
                is_ours = machine == _text(MACHINE_ID) and folder.is_relative_to(noted)
                if is_ours and _is_bare(mounts.get(Path(noted)), source):
                    return f"its volume at {noted} (if that has gone for good, delete {self._note})"
        return None

    def remember(self) -> None:
        """Note the mount that the folder is on. One of the same device as the mount above is no volume."""
        mounts = sorted(_mounts_above(self._folder.resolve()).items())
        volumes = [
            (point, mount) for (_, above), (point, mount) in pairwise(mounts) if mount.device != above.device
        ]
        for point, mount in volumes[-1:]:
            note = json.dumps([_text(MACHINE_ID), str(point), mount.source])
            if note != read_checked(self._note):
                write_checked(self._note, note)


def _is_lived_in(folder: Path) -> bool:
    """Whether it has a precious copy. None is written while a volume is awaited, so fstab's line is stale."""
    from graphquilt.storage.formats import is_scratch  # It would bring NumPy into every supervisor.

    with suppress(OSError):
        spaces = (space for space in folder.glob("[!.]*/") if not is_scratch(space.name))
        return any(any(space.glob("?" * 64)) for space in spaces)
    return False


def _is_bare(mount: _Mount | None, noted_source: str) -> bool:
    """A container is given the bare mount point of its host: "/mnt/disk/data", where it had "/data"."""
    return mount is None or (mount.source != noted_source and mount.source.endswith(noted_source.rstrip("/")))


def _mounts_above(folder: Path) -> dict[Path, _Mount]:
    """By their mount points. Of several at one point, the last hides the others."""
    mounts = {}
    for line in filter(None, _text(MOUNTS).split("\n")):
        _, _, device, source, point, _ = line.split(" ", 5)
        if folder.is_relative_to(point := _unescaped(point)):
            mounts[Path(point)] = _Mount(device, _unescaped(source))
    return mounts


def _fstab_points() -> list[Path]:
    """Where the machine mounts something as it starts."""
    entries = (line.split() for line in _text(FSTAB).splitlines() if not line.lstrip().startswith("#"))
    automatic = (entry for entry in entries if len(entry) > 3 and "noauto" not in entry[3].split(","))
    return [Path(_unescaped(entry[1])) for entry in automatic]


def _unescaped(field: str) -> str:
    return re.sub(r"\\([0-7]{3})", lambda code: chr(int(code[1], 8)), field)


def _text(path: Path) -> str:
    with suppress(OSError):
        return path.read_text(errors="surrogateescape")
    return ""
