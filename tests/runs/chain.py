"""Real runs in this process, each of which is checked against the last that passed or was promoted."""

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.pipeline.facts import Census
from graphquilt.runs.checks import concerns
from graphquilt.settings import CheckSettings, InputSettings, RunSettings
from graphquilt.storage.blobs.folder import FolderBlobs
from support.inprocess import run
from support.nights import figures


class Chain:
    def __init__(self, folder, **limits):
        self.blobs = FolderBlobs(folder / "blobs")
        self.limits = CheckSettings(**limits)
        self.current = self.latest = None

    def night(self, *tables, continuation="full", lost=(), **settings):
        """Run the tables, which are given as to `embed`. Returns why the run is held, or an empty string."""
        spec = RunSpec(
            snapshot=take_snapshot(tables, self.blobs, "input", InputSettings()),
            settings=RunSettings(**settings),
            previous=self.current and self.current.manifest,
            continuation=continuation,
            lost=lost,
        )
        self.latest = run(spec, self.blobs)
        found = concerns(figures(self.latest), figures(self.current), self.limits) if self.current else []
        if not found:
            self.promote()
        return "; ".join(found)

    def census(self, *tables):
        """Of a fresh run, which goes no further."""
        snapshot = take_snapshot(tables, self.blobs, "input", InputSettings())
        done = run(RunSpec(snapshot=snapshot, settings=RunSettings()), self.blobs, until="census")
        return Census.model_validate(done.results["census"][0].facts)

    def promote(self):
        self.current = self.latest

    def held(self, *nights):
        """For each night, which is a list of tables, whether it is held."""
        return [bool(self.night(*tables)) for tables in nights]


def sample_few(monkeypatch, of_a_day=256):
    """Only a part of each day is then sampled, as in a large graph."""
    monkeypatch.setattr("graphquilt.checks.counts._MOST_OF_A_DAY", of_a_day)
