"""What a run of the toy pipeline gives if nothing fails."""

from tests.driver.simulation import Simulation
from tests.local_cluster import eventually
from tests.runs.commands import Commands

DIGEST = Simulation(0, faults=0).run().manifest.facts["digest"]
PARTITIONS = 10


def run_until_saved(cli: Commands):
    """Start the run "a", and return its client once every partition is saved."""
    client = cli.start_run("a")
    eventually(lambda: len(cli.receipted("a", "train")) == PARTITIONS)
    return client


def train_starts(cli: Commands):
    return {task: count for task, count in cli.starts("a").items() if task.step == "train"}


def starts_before_the_stitch(cli: Commands):
    return {task: count for task, count in cli.starts("a").items() if task.step not in ("stitch", "manifest")}
