"""Says which disk a store's folder is on, and whether it lies on the bare mount point of a late volume.

A disk bears a *label*, with a random ID, once the catalog lists it (see `disk_list`). The label holds only
on the mount where it was written, since an old copy of the folder may lie beneath that mount.
"""

import errno
import json
import re
import secrets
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


class Label(NamedTuple):
    id: str
    mount: str
    is_listed: bool


class Volume:
    def __init__(self, folder: Path, old_note: Path | None = None) -> None:
        """`old_note` is the file in which version 0.4 kept the store's last mount."""
        self.folder = folder
        self._old_note = old_note
        self._label_file = folder / ".disk"
        self._start = secrets.token_hex(4)

    def disk(self) -> str:
        """The ID of the disk that is there now, and of the store's start. It is empty until it is listed."""
        with suppress(OSError):
            if (label := self._label()) and label.is_listed:
                return f"{label.id}-{self._start}"
        return ""

    def draft_label(self) -> Label:
        """It is written before it is listed, so that a disk that takes no writes is never listed."""
        label = self._label() or Label(secrets.token_hex(8), self.mount(), is_listed=False)
        write_checked(self._label_file, json.dumps(label))
        return label

    def confirm(self, label: Label) -> None:
        if self._label() != label:
            raise OSError(errno.ENODEV, "the disk was changed while it was being listed")
        write_checked(self._label_file, json.dumps(label._replace(is_listed=True)))

    def _label(self) -> Label | None:
        text = read_checked(self._label_file)
        label = Label(*json.loads(text)) if text else None
        return label if label and label.mount == self.mount() else None

    def mount(self) -> str:
        """The machine and the mount, if any. One of the same device as the mount above is no volume."""
        mounts = sorted(_mounts_above(self.folder.resolve()).items())
        volumes = [
            json.dumps([_text(MACHINE_ID), str(point), mount.source])
            for (_, above), (point, mount) in pairwise(mounts)
            if mount.device != above.device
        ]
        return volumes[-1] if volumes else ""

    def old_note(self) -> str:
        with suppress(OSError):
            return (self._old_note and read_checked(self._old_note)) or ""
        return ""

    def awaited(self, last_mount: str = "") -> str | None:
        """What the folder waits for, if /etc/fstab or its `last_mount` puts it on a volume that is not there.

        A new disk is mounted where the old one was, and a new machine has another ID, so neither waits.
        """
        folder = self.folder.resolve()
        if not (mounts := _mounts_above(folder)):
            return None
        for point in _fstab_points():
            if point in (folder, *folder.parents[:-1]) and point not in mounts and not _is_lived_in(folder):
                return f"its volume at {point}, which {FSTAB} names"
        if last_mount:
            machine, noted, source = json.loads(last_mount)
            is_ours = machine == _text(MACHINE_ID) and folder.is_relative_to(noted)
            if is_ours and _is_bare(mounts.get(Path(noted)), source):
                return f"its volume at {noted} (if that has gone for good, give `cluster write-off`)"
        return None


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
