"""While the home's disk is full, the operator's `export` exits 0 unrecorded, and `erase --status` never names it.

Promise: "A place is noted before ids reach it". Their exception is a client that may only read.
Trigger: another program keeps the home's disk full for the time of one export. The control leaves room.
Cause: runs/exporting/readers.py `_patiently` turns NotWrittenError into AccessDeniedError, and `_begin` then goes on
with `is_recorded = False`, and says nothing. `backup` warns in the same case.
"""
import os, subprocess, sys, threading
from contextlib import suppress

from harness import main
from jo_helpers import CONTROL, erase, new_home, night

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv], os.environ | {"IN_OWN_MOUNTS": "1"})


def scenario(s):
    (disk := s.dir / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
    try:
        s.home, place, done = disk / "home", s.dir / "export", threading.Event()
        new_home(s.home)
        night(s, s.dir / "lake", 0)

        def fill():
            with open(disk / "log", "wb", buffering=0) as log:
                while not (CONTROL or done.is_set()):
                    try:
                        log.write(bytes(1 << 20))
                    except OSError:
                        done.wait(0.0005)

        (filler := threading.Thread(target=fill)).start()
        s.gq("export", s.dir / "first")  # This may use up the catalog's ballast.
        code, said = s.gq("export", place)
        done.set()
        filler.join()
        (disk / "log").unlink()
        s.note(said=said)
        erase(s, 3)
        if code == 0 and "warning" not in said and str(place) not in s.must("erase", "--status"):
            return "the export exited 0 in silence and has the erased id, and `erase --status` does not name it"
    finally:
        subprocess.run(["umount", "-l", disk])


main(scenario)
