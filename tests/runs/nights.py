"""A home in which submissions and the catalog are real, and the coordinator's part is scripted."""

from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.dataflow.tasks import Result
from graphquilt.driver.election import campaign
from graphquilt.driver.recorder import End, Recorder
from graphquilt.home import Config
from graphquilt.pipeline.facts import Census, RunFacts
from graphquilt.runs.dates import DAY, Date
from graphquilt.runs.records import Cost, Progress, Receipt, TaskId
from graphquilt.runs.request import Submission
from graphquilt.runs.retention import clean_up
from graphquilt.runs.submission import Submitter
from support.inprocess import prepare, run

FULL = Census(nodes={"shopper": 100}, edges={"bought": 1000})
HALF = Census(nodes={"shopper": 50}, edges={"bought": 1000})


def counted(graph, blobs):
    return Census.model_validate(run(*prepare(graph, blobs), until="census").results["census"][0].facts)


def ending(census, day):
    return census.model_copy(update={"end": round(day * DAY)})


def on(day):
    """The date that holds the edges which end on that `day`, counted from 1970."""
    return Date(day * DAY, (day + 1) * DAY)


class Nights:
    def __init__(self, folder, ledger, blobs):
        self.folder, self.ledger, self.blobs = folder, ledger, blobs
        self.terms = []
        self.elect()

    def elect(self):
        self.terms.append(campaign(self.ledger.catalog, "one", "", seconds=600, is_dead=lambda _: True))
        self.fence = self.terms[-1].fence

    def submit(self, run_id, data=None, path=None, **request):
        """Runs with the same `data` have the same input. By default each has its own input and `path`."""
        graph = self.folder / f"{path or data or run_id}.csv"
        graph.write_text(f"src,dst\na,{data or run_id}\n")
        submitter = Submitter(self.ledger, self.blobs, Config(), print)
        with submitter.submitted(Submission(str(graph), run_id, **request)) as run:
            return run

    def writer(self, run):
        return Recorder(self.ledger, run, self.fence, blobs=self.blobs)

    def report(self, run, step, facts):
        cost = Cost(started=1, seconds=1, cpu_seconds=1)
        receipt = Receipt(task=TaskId(step, 0), result=Result(facts=facts), worker="w", cost=cost)
        self.writer(run).write([receipt], [], Progress())

    def complete(self, run, census=FULL, drift=0.01, holdout=None):
        drift = drift if run.continues else None
        figures = {"drift": drift, "census": census, "holdout": holdout}
        facts = RunFacts(nodes=100, edges=1000, partitions=1, digest=run.id, **figures)
        manifest = self.blobs.put_sections(run.space_of("manifest"), [b"manifest"])
        result = Result(blobs={"manifest": manifest}, facts=facts.model_dump())
        return self.writer(run).conclude(End("published", manifest=result))

    def publish(self, *run_ids):
        for run_id in run_ids:
            assert self.complete(self.submit(run_id)) == "published"

    def roll_back(self):
        self.ledger.roll_back()
        return self.current

    def clean_up(self, keep):
        clean_up(self.ledger, self.blobs, self.fence, keep_runs=keep)
        return [run.id for run in self.ledger.runs()]

    @property
    def current(self):
        return self.ledger.current().id

    def command(self, *words):
        return CliRunner().invoke(app, [*words, "--home", str(self.folder / "home")])
