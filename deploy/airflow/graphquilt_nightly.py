"""An Airflow 3 DAG that makes one run and one export a night.

It calls the `graphquilt` command, so graphquilt can have a virtual environment of its own. It reads these
Airflow variables:

    graphquilt_graphs       s3://graphs, which has a folder such as 2027-01-05 for each night
    graphquilt_window       90d; with it, graphquilt_graphs is instead one lake of dated edges
    graphquilt_home         s3://vectors/home
    graphquilt_exports      s3://vectors/exports, which gets a folder for each run
    graphquilt_scheduler    tcp://dask:8786; without it, Airflow's worker does the work itself
    graphquilt_command      /opt/graphquilt/bin/graphquilt; without it, the command is found on the PATH

A night that is made after a later one is a backfill: it is exported, and readers keep the current run.
`airflow backfill create` makes any nights again, in folders such as 2027-01-05-backfill.
"""

import json
import subprocess
from datetime import UTC, datetime, timedelta

from airflow.sdk import Variable, dag, get_current_context, task
from airflow.sdk.exceptions import AirflowFailException

NOT_WORTH_RETRYING = {
    2: "The input or a setting is wrong.",
    3: "The run was refused, held or rolled back, and readers get another.",
}


def has_later_night(graphquilt: str, home: str, night: str) -> bool:
    listing = subprocess.run([graphquilt, "runs", "--json", home], check=False, capture_output=True)
    if listing.returncode == 2:  # There is no home before the first night. `run` reports any other mistake.
        return False
    listing.check_returncode()
    return any(
        (run["date"] or "")[: len(night)] > night
        for run in json.loads(listing.stdout)["runs"]
        if run["state"] in ("running", "published") and not run["backfill"]
    )


@task(retries=5, retry_delay=timedelta(seconds=10), retry_exponential_backoff=2)
def run_and_export() -> str:
    """Returns the place of the export, for the tasks that load it."""
    context = get_current_context()
    night = (context.get("logical_date") or context["dag_run"].run_after).date().isoformat()
    is_made_again = context["dag_run"].run_type == "backfill"
    run_id = f"{night}-backfill" if is_made_again else night
    export = f"{Variable.get('graphquilt_exports').rstrip('/')}/{run_id}"
    graphquilt = Variable.get("graphquilt_command", default="graphquilt")
    home = f"--home={Variable.get('graphquilt_home')}"
    graphs = Variable.get("graphquilt_graphs").rstrip("/")
    window = Variable.get("graphquilt_window", default=None)
    # A lake is read up to midnight, since today's rows are still arriving.
    lake = [graphs, f"--date={night}T00:00", f"--window={window}"]
    command = [
        graphquilt,
        "run",
        *(lake if window else [f"{graphs}/{night}", f"--date={night}"]),
        home,
        f"--run-id={run_id}",  # Every try has the same ID, so it resumes the run and then the export.
        f"--export={export}",
    ]
    if is_made_again or has_later_night(graphquilt, home, night):
        command.append("--backfill")
    if scheduler := Variable.get("graphquilt_scheduler", default=None):
        command.append(f"--scheduler={scheduler}")

    result = subprocess.run(command, check=False)
    if result.returncode in NOT_WORTH_RETRYING:
        raise AirflowFailException(NOT_WORTH_RETRYING[result.returncode])
    result.check_returncode()
    return export


# Each night continues the last, so they take turns. Readers gain nothing from a night that was missed.
@dag(schedule="0 1 * * *", start_date=datetime(2027, 1, 1, tzinfo=UTC), max_active_runs=1, catchup=False)
def graphquilt_nightly() -> None:
    run_and_export()


graphquilt_nightly()
