"""Sound input that is refused."""

from graphquilt.errors import BadInputError
from tests.inputs.conftest import blobs, graph, rows_of
from tests.inputs.test_outside_the_window import rows_of_day, write
from tests.known_bugs.expected import open_bug, where_it_shows

__all__ = ["blobs", "graph", "rows_of"]


@open_bug("ze2")
def test_the_next_hours_unfinished_write_stops_no_run(graph, rows_of):
    write(graph / "day=2027-01-03/hour=06/a.parquet", rows_of_day(3)[1:2])
    write(graph / "day=2027-01-03/hour=12/a-00001-of-00003.parquet", rows_of_day(3)[2:3])
    with where_it_shows(BadInputError, "one of 3 parts"):
        assert len(rows_of(graph, until="2027-01-03T12:00Z")) == 1
