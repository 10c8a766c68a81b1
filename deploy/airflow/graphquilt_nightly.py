"""Two Airflow 3 DAGs, each of which makes one full run and one export a night. Turn on only one.

Each calls the `graphquilt` command, so graphquilt can have a virtual environment of its own. They read
these Airflow variables:

    graphquilt_graphs       s3://graphs, which has a folder such as 2027-01-05 for each night
    graphquilt_window       90d; with it, graphquilt_graphs is instead one lake of dated edges
    graphquilt_home         s3://vectors/home
    graphquilt_exports      s3://vectors/exports, which gets a folder for each run
    graphquilt_scheduler    tcp://dask:8786; without it, Airflow's worker does the work itself
    graphquilt_command      /opt/graphquilt/bin/graphquilt; without it, the command is found on the PATH

In `graphquilt_nightly`, a night that is made after a later one is a backfill: it is exported, and readers
keep the current run. `airflow backfill create` makes any nights again, in folders like 2027-01-05-backfill.

`graphquilt_hourly` also takes a step every hour, and needs graphquilt_window. The first run of each day
in UTC is the night, and is exported to a folder such as 2027-01-05T0000.
"""

import json
import subprocess
from datetime import UTC, datetime, timedelta
from typing import Any

from airflow.sdk import Variable, dag, get_current_context, task
from airflow.sdk.exceptions import AirflowFailException

NOT_WORTH_RETRYING = {
    2: "The input or a setting is wrong.",
    3: "The run was refused, held or rolled back, and readers get another.",
}


def graphquilt(command: str, *words: str) -> list[str]:
    program = Variable.get("graphquilt_command", default="graphquilt")
    return [program, command, *words, f"--home={Variable.get('graphquilt_home')}"]


def all_runs() -> dict[str, dict[str, Any]]:
    listing = subprocess.run(graphquilt("runs", "--json"), check=False, capture_output=True)
    if listing.returncode == 2:  # There is no home before the first night. `run` reports any other mistake.
        return {}
    listing.check_returncode()
    return {run["run_id"]: run for run in json.loads(listing.stdout)["runs"]}


def status(run_id: str) -> Any:
    return json.loads(subprocess.check_output(graphquilt("status", "--json", f"--run={run_id}")))


def latest_run(runs: dict[str, dict[str, Any]], *states: str) -> dict[str, Any]:
    """By date. One that was rolled back does not count, and nor does one whose date is still to come."""
    now = f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ}"
    dated = [run for run in runs.values() if run["date"] and run["state"] in states and not run["backfill"]]
    for run in sorted(dated, key=lambda run: run["date"], reverse=True):
        if run["date"] <= now and (run["current"] or not status(run["run_id"])["rolled_back"]):
            return run
    return {"date": ""}


def lacks_its_export(run_id: str) -> bool:
    own = [export["state"] for export in status(run_id)["exports"] if export["with_run"]]
    return bool(own) and "complete" not in own


def reach(run: dict[str, Any]) -> str:
    """How far a run without a date has read a lake. Until it is complete, only its start tells."""
    last = datetime.fromisoformat(status(run["run_id"])["newest_edge"] or run["started"])
    return f"{last + timedelta(seconds=1):%Y-%m-%dT%H:%M:%SZ}"


def logical_time() -> datetime:
    context = get_current_context()
    return context.get("logical_date") or context["dag_run"].run_after


def export_of(run_id: str) -> str:
    return f"{Variable.get('graphquilt_exports').rstrip('/')}/{run_id}"


def make(run_id: str, *words: str) -> None:
    """Every try has the same ID, so it resumes the run and then the export."""
    command = graphquilt("run", *words, f"--run-id={run_id}")
    if scheduler := Variable.get("graphquilt_scheduler", default=None):
        command.append(f"--scheduler={scheduler}")
    result = subprocess.run(command, check=False)
    if result.returncode in NOT_WORTH_RETRYING:
        raise AirflowFailException(NOT_WORTH_RETRYING[result.returncode])
    result.check_returncode()


with_retries = task(retries=5, retry_delay=timedelta(seconds=10), retry_exponential_backoff=2)


@with_retries
def run_and_export() -> str:
    """Returns the place of the export, for the tasks that load it."""
    night = logical_time().date().isoformat()
    is_made_again = get_current_context()["dag_run"].run_type == "backfill"
    run_id = f"{night}-backfill" if is_made_again else night
    graphs = Variable.get("graphquilt_graphs").rstrip("/")
    runs = all_runs()
    latest = latest_run(runs, "running", "published")["date"]
    if window := Variable.get("graphquilt_window", default=None):
        for run in runs.values():
            if (run["current"] or run["state"] == "running") and not (run["date"] or run["backfill"]):
                latest = max(latest, reach(run))
        # A lake is read up to midnight, since today's rows are still arriving, or as far as any other night.
        date = latest if latest.startswith(f"{night}T") and not is_made_again else f"{night}T00:00:00Z"
        date = runs[run_id]["date"] if run_id in runs else date
        words = [graphs, f"--window={window}"]
    else:
        date, words = night, [f"{graphs}/{night}"]
    if is_made_again or latest[: len(date)] > date:
        words.append("--backfill")
    make(run_id, *words, f"--date={date}", f"--export={export_of(run_id)}")
    return export_of(run_id)


@with_retries
def night_or_refresh() -> str | None:
    """Returns the place of the export, if this was the night."""
    run_id, date = f"{logical_time():%Y-%m-%dT%H00}", f"{logical_time():%Y-%m-%dT%H:00:00Z}"
    lake = [Variable.get("graphquilt_graphs"), f"--window={Variable.get('graphquilt_window')}"]
    runs = all_runs()
    if run_id in runs:
        is_night = any(export["with_run"] for export in status(run_id)["exports"])
    elif latest_run(runs, "running", "published")["date"] > date:
        return None
    else:  # So the next hour makes up for a night that was skipped, has failed, was held or was rolled back.
        last = latest_run(runs, "published")
        is_night = last["date"] < f"{logical_time():%Y-%m-%dT}" or lacks_its_export(last["run_id"])
    if not is_night:
        make(run_id, *lake, "--incremental")
        return None
    make(run_id, *lake, f"--export={export_of(run_id)}")
    return export_of(run_id)


# Each night continues the last, so they take turns. Readers gain nothing from a night that was missed.
@dag(schedule="0 1 * * *", start_date=datetime(2027, 1, 1, tzinfo=UTC), max_active_runs=1, catchup=False)
def graphquilt_nightly() -> None:
    run_and_export()


# A step may become a night, so one DAG makes both. An hour's rows have 15 minutes to arrive.
@dag(
    schedule="15 * * * *",
    start_date=datetime(2027, 1, 1, tzinfo=UTC),
    max_active_runs=1,
    catchup=False,
    is_paused_upon_creation=True,
)
def graphquilt_hourly() -> None:
    night_or_refresh()


graphquilt_nightly()
graphquilt_hourly()
