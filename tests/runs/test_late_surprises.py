"""What another process does late, or does first, may cost a run time or a hold, but no bit."""

from contextlib import closing

import pytest

import graphquilt
from graphquilt.driver.recorder import End
from graphquilt.errors import BadInputError, HeldError
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.request import Submission
from graphquilt.runs.retention import make_room
from graphquilt.runs.submission import Submitter
from graphquilt.storage.formats import FOR_NEXT_RUN, SCRATCH


@pytest.mark.parametrize("paused_at", range(3))
def test_a_paused_making_of_room_takes_at_most_one_space_that_can_be_made_again(
    nights, monkeypatch, paused_at
):
    run = nights.submit("monday")

    def write_all():
        names = ["train", f"collect{FOR_NEXT_RUN}", f"parse{FOR_NEXT_RUN}", f"pack{SCRATCH}"]
        return [nights.blobs.put_sections(run.space_of(name), [b"work"]) for name in names]

    write_all()
    nights.writer(run).conclude(End("failed", "a worker died"))
    sweeps, needed = [], []

    def sweep_late(*arguments, sweep=nights.blobs.sweep, **options):
        if len(sweeps) == paused_at and not needed:
            needed.extend(write_all())
            needed.append(nights.submit("monday").spec.snapshot.listing)
        sweeps.append(sweep(*arguments, **options))

    monkeypatch.setattr(nights.blobs, "sweep", sweep_late)
    make_room(nights.ledger, nights.blobs)
    lost = nights.blobs.repair(needed, deep=True)
    assert needed and len(lost) <= 1
    assert all(ref.space.endswith((SCRATCH, FOR_NEXT_RUN)) for ref in lost)


@pytest.mark.parametrize(("bad_rows", "error"), [(0, BadInputError), (2, HeldError)])
def test_a_queued_run_is_not_published_with_integers_after_one_with_strings(tmp_path, bad_rows, error):
    (tmp_path / "home").mkdir()
    (tmp_path / "home/graphquilt.toml").write_text(f"input.max_bad_rows = {bad_rows}")
    home = Home(tmp_path / "home")
    for name, words in ("monday", 200), ("tuesday", 1):
        ids = [*range(3000), *(f"guest{number}" for number in range(words))]
        rows = "".join(f"{id},{(at + step) % 40}\n" for at, id in enumerate(ids) for step in range(2))
        (tmp_path / f"{name}.csv").write_text(f"src,dst\n{rows}")

    def embed(name, run_id):
        return graphquilt.embed(
            tmp_path / f"{name}.csv", home=home.path, run_id=run_id, workers=1, progress=False
        )

    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        for name in "monday", "tuesday":
            request = Submission(str(tmp_path / f"{name}.csv"), name)
            with Submitter(Ledger(catalog), blobs, home.config, print).submitted(request):
                pass
    embed("monday", "monday").close()
    with pytest.raises(error, match=r"among integers|have their ids changed"):
        embed("tuesday", "tuesday")
    with embed("tuesday", "again") as run:
        assert run.kind("node").textual
