"""In a home that was moved, or restored after its loss, `promote` cannot write an outdated output again.

Promise: "`rollback` says so, and `promote` writes it again". Both `rollback` and `--latest` advise
`promote`. That exits 2, and advises a new place "with {run} in its name", which it has, and a repeat.
The control does not move the home. By the code, outputs of 0.6 fare the same (not run).
Cause: runs/exporting/nightly.py `clear` does nothing for another owner; delivering.py `why_outdated` does not ask.
"""
from harness import main
from jo_helpers import CONTROL, date, erase, new_home, night

OUTPUT = '[[output]]\nname = "features"\nkind = "vectors"\nto = "{top}/{{run}}"\nkeep = 2\n'


def scenario(s):
    lake = s.dir / "lake"
    new_home(s.home, OUTPUT.format(top=s.dir / "features"))
    night(s, lake, 0)
    if not CONTROL:
        s.home = s.home.rename(s.dir / "moved")
    erase(s, 3)
    night(s, lake, 1)
    said = s.must("rollback")
    assert "no longer offered" in said
    code, _ = s.gq("promote", date(0))
    latest, advice = s.gq("outputs", "--latest", "features")
    if code and latest and "delete it" not in advice.lower():
        return f"`promote`, which was advised, exits {code}, and the loader has nothing"


main(scenario)
