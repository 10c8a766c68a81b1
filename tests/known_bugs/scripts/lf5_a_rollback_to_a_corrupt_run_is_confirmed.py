"""`rollback` gives readers a run that cannot be read, if its blob is corrupt and not missing.

Promise: "`rollback`, `pin` and `promote` refuse a target that cannot be read".
Trigger: one bit rots in each large blob of the older night, in a folder, which has no scrub. `verify` has named
it. The control deletes those blobs instead, and is refused.
Cause: runs/exporting/rollbacks.py `require_readable` audits with `deep=False`.
"""
from harness import main
from jo_helpers import CONTROL, brief, date, new_home, night, read


def scenario(s):
    new_home(s.home)
    night(s, s.dir / "lake", 0)
    large = [file for file in s.home.glob("blobs/*-publish/*") if file.stat().st_size > 20_000]
    assert large, list(s.home.glob("blobs/*"))
    night(s, s.dir / "lake", 1)
    for file in large:
        data = bytearray(file.read_bytes())
        data[len(data) // 2] ^= 1
        file.unlink() if CONTROL else file.write_bytes(data)
    assert s.gq("verify", "--run", date(0))[0] == 1 and "error" in read(s.home, date(0))
    assert "error" not in read(s.home)
    code, _ = s.gq("rollback")
    if "error" in (seen := read(s.home)):
        return f"rollback exited {code}, and readers now get {brief(seen)}"


main(scenario)
