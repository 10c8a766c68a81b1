"""For the tests that need root, to have a network of their own."""

import os
import shutil
import subprocess
import sysconfig
from collections.abc import Iterable
from functools import cache
from pathlib import Path

TOOLS = Path(sysconfig.get_path("scripts"))
PATH = os.pathsep.join([str(TOOLS), os.environ["PATH"], "/usr/sbin", "/sbin"])
UNSHARE = ("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc")
"""No packet leaves these namespaces, and every process in them ends with `unshare`."""


def environment(temporary: Path) -> dict[str, str]:
    return os.environ | {
        "GRAPHQUILT": str(TOOLS / "graphquilt"),
        "PATH": PATH,
        "TMPDIR": str(temporary),
        "OPENBLAS_NUM_THREADS": "1",
        "OMP_NUM_THREADS": "1",
    }


@cache
def is_allowed(script: str) -> bool:
    """Whether these commands work in new namespaces. In a container even root may be refused."""
    command = [*UNSHARE, "sh", "-ec", script]
    return subprocess.run(command, env=os.environ | {"PATH": PATH}, capture_output=True).returncode == 0


def what_is_missing(programs: Iterable[str]) -> str | None:
    """A reason to skip, if there is one."""
    if os.geteuid() != 0:
        return "needs root, to make a network of its own"
    if absent := [name for name in ("unshare", "ip", *programs) if not shutil.which(name, path=PATH)]:
        return f"needs {', '.join(absent)}, which scripts/setup --integrations installs"
    if not is_allowed("ip link set lo up"):
        return "needs the right to make namespaces"
    return None
