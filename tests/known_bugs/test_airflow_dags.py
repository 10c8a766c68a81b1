"""Open bugs of the DAGs in deploy/airflow."""

from tests.deploy.test_airflow_backfill import AirflowFailError, airflow, shoppers, write
from tests.known_bugs.expected import open_bug, where_it_shows

__all__ = ["airflow"]


@open_bug("qe5")
def test_a_night_may_be_backfilled_again_once_late_rows_have_come(airflow, tmp_path):
    write(tmp_path / "graphs/2026-01-01", [1])
    assert shoppers(airflow.night(1, "backfill")) == [1]
    write(tmp_path / "graphs/2026-01-01/late", [2])
    with where_it_shows(AirflowFailError):
        assert shoppers(airflow.night(1, "backfill")) == [1, 2]
