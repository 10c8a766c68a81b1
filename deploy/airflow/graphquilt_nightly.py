"""An Airflow 3 DAG that makes one run and one export a night.

It calls the `graphquilt` command, so graphquilt can have a virtual environment of its own. It reads these
Airflow variables:

    graphquilt_graphs       s3://graphs, which has a folder such as 2027-01-05 for each night
    graphquilt_home         s3://vectors/home
    graphquilt_exports      s3://vectors/exports, which gets a folder for each night
    graphquilt_scheduler    tcp://dask:8786; without it, Airflow's worker does the work itself
    graphquilt_command      /opt/graphquilt/bin/graphquilt; without it, the command is found on the PATH
"""

import json
import re
import subprocess
from datetime import UTC, datetime, timedelta

from airflow.sdk import Variable, dag, get_current_context, task
from airflow.sdk.exceptions import AirflowFailException

NOT_WORTH_RETRYING = {
    2: "The input or a setting is wrong.",
    3: "The run was refused, held or rolled back, and readers get another.",
}


def refuse_old_night(graphquilt: str, home: str, night: str) -> None:
    """Unless its edges have times, graphquilt would take a night that is backfilled for the newest."""
    listing = subprocess.run([graphquilt, "runs", "--json", home], check=False, capture_output=True)
    if listing.returncode == 2:  # There is no home before the first night. `run` reports any other mistake.
        return
    listing.check_returncode()
    states = {run["run_id"]: run["state"] for run in json.loads(listing.stdout)["runs"]}
    for other, state in states.items():
        is_later = re.fullmatch(r"\d{4}-\d\d-\d\d", other) and other > night
        if is_later and state in ("running", "published") and night not in states:
            raise AirflowFailException(f"The night of {other} has been made, and this one is older.")


@task(retries=5, retry_delay=timedelta(seconds=10), retry_exponential_backoff=2)
def run_and_export() -> str:
    """Returns the place of the export, for the tasks that load it."""
    context = get_current_context()
    night = (context.get("logical_date") or context["dag_run"].run_after).date().isoformat()
    export = f"{Variable.get('graphquilt_exports').rstrip('/')}/{night}"
    graphquilt = Variable.get("graphquilt_command", default="graphquilt")
    home = f"--home={Variable.get('graphquilt_home')}"
    refuse_old_night(graphquilt, home, night)
    command = [
        graphquilt,
        "run",
        f"{Variable.get('graphquilt_graphs').rstrip('/')}/{night}",
        home,
        f"--run-id={night}",  # Every try has the same ID, so it resumes the run and then the export.
        f"--export={export}",
    ]
    if scheduler := Variable.get("graphquilt_scheduler", default=None):
        command.append(f"--scheduler={scheduler}")

    result = subprocess.run(command, check=False)
    if result.returncode in NOT_WORTH_RETRYING:
        raise AirflowFailException(NOT_WORTH_RETRYING[result.returncode])
    result.check_returncode()
    return export


# Each night continues the last, so they take turns. A night that was missed is not worth making later.
@dag(schedule="0 1 * * *", start_date=datetime(2027, 1, 1, tzinfo=UTC), max_active_runs=1, catchup=False)
def graphquilt_nightly() -> None:
    run_and_export()


graphquilt_nightly()
