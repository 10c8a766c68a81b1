"""An Airflow 3 DAG that makes one night a day. The home's graphquilt.toml says what each [[output]] is.

It calls the `graphquilt` command, so graphquilt can have a virtual environment of its own. It reads these
Airflow variables:

    graphquilt_graphs       s3://graphs, which has a folder such as 2027-01-05 for each night
    graphquilt_window       90d; with it, graphquilt_graphs is instead one lake of dated edges
    graphquilt_home         s3://vectors/home
    graphquilt_exports      s3://vectors/exports, which gets a folder for each backfill
    graphquilt_scheduler    tcp://dask:8786; without it, Airflow's worker does the work itself
    graphquilt_command      /opt/graphquilt/bin/graphquilt; without it, the command is found on the PATH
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


def graphquilt(*words: str) -> list[str]:
    program = Variable.get("graphquilt_command", default="graphquilt")
    return [program, *words, f"--home={Variable.get('graphquilt_home')}"]


def is_late(run_id: str, date: str) -> bool:
    """Whether a later night is current. A retry stays what it was."""
    listing = subprocess.run(graphquilt("runs", "--json"), check=False, capture_output=True)
    if listing.returncode == 2:  # There is no home before the first night. `run` reports any other mistake.
        return False
    listing.check_returncode()
    runs = json.loads(listing.stdout)["runs"]
    for run in runs:
        if run["run_id"] == run_id and (run["backfill"] or run["state"] != "held"):
            return bool(run["backfill"])
    return any(run["current"] and (run["date"] or "")[: len(date)] > date for run in runs)


@task(retries=5, retry_delay=timedelta(seconds=10), retry_exponential_backoff=2)
def night() -> str:
    """Returns the run's ID. Every try has the same, so it resumes the run and then its outputs."""
    context = get_current_context()
    dag_run = context["dag_run"]
    run_id = date = (context.get("logical_date") or dag_run.run_after).date().isoformat()
    graphs = Variable.get("graphquilt_graphs").rstrip("/")
    words = [f"{graphs}/{date}"]
    if window := Variable.get("graphquilt_window", default=None):  # Today's rows are still arriving.
        date, words = f"{date}T00:00:00Z", [graphs, f"--window={window}"]
    if dag_run.run_type == "backfill":  # Its rows may have changed since the last backfill.
        run_id += f"-backfill-{dag_run.start_date:%Y%m%dT%H%M%S}"
    if dag_run.run_type == "backfill" or is_late(run_id, date):
        words += ["--backfill", f"--export={Variable.get('graphquilt_exports').rstrip('/')}/{run_id}"]
    if scheduler := Variable.get("graphquilt_scheduler", default=None):
        words.append(f"--scheduler={scheduler}")
    result = subprocess.run(graphquilt("run", *words, f"--run-id={run_id}", f"--date={date}"), check=False)
    if result.returncode in NOT_WORTH_RETRYING:
        raise AirflowFailException(NOT_WORTH_RETRYING[result.returncode])
    result.check_returncode()
    return run_id


# Each night continues the last, so they take turns. Readers gain nothing from a night that was missed.
@dag(schedule="0 1 * * *", start_date=datetime(2027, 1, 1, tzinfo=UTC), max_active_runs=1, catchup=False)
def graphquilt_nightly() -> None:
    night()


graphquilt_nightly()
