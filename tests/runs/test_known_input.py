"""Data is known by its content, and a path or an ID gives only a guess at its age."""

import shutil

import numpy as np
import pytest

from graphquilt.home import Config
from graphquilt.inputs.tables import canonical
from graphquilt.pipeline.facts import Census, DistinctEdges
from graphquilt.runs.submission import Submission, Submitter
from graphquilt.settings import InputSettings
from graphquilt.tools.synth import Recipe, write_graph
from support.inprocess import prepare, run
from tests.runs.nights import FULL, HALF


def counted(graph, blobs):
    return Census.model_validate(run(*prepare(graph, blobs), until="census").results["census"][0].facts)


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    """The censuses of five real nights in a row."""
    folder = tmp_path_factory.mktemp("market")
    for night in range(5):
        write_graph(str(folder / str(night)), Recipe(edges=20_000, night=night))
    return [counted(folder / str(night), folder / "blobs") for night in range(5)]


def ending(census, day):
    return census.model_copy(update={"end": round(day * 86_400)})


def submit(nights, run_id, source, **reading):
    submitter = Submitter(nights.ledger, nights.blobs, Config(input=InputSettings(**reading)), print)
    with submitter.submitted(Submission(str(source), run_id)) as record:
        return record


@pytest.mark.parametrize("keep", [1, 3])
@pytest.mark.parametrize("fresh", [False, True], ids=["promoted", "fresh"])
def test_new_data_on_an_old_path_is_not_replaced_by_stale_input(nights, fresh, keep):
    nights.publish("a", "b")
    nights.complete(nights.submit("new", data="new", path="a", fresh=fresh))
    nights.ledger.promote("new")
    nights.clean_up(keep)
    assert nights.complete(nights.submit("stale", data="b")) == "held"


def test_paths_may_take_turns(nights, market):
    for night, census in enumerate(market):
        tonight = nights.submit(f"n{night}", data=f"d{night}", path="ab"[night % 2])
        assert nights.complete(tonight, census) == "published"


@pytest.mark.parametrize("late", [0, 1, 2])
def test_the_edges_of_a_corrected_night_do_not_pass_for_a_later_ones(nights, market, late):
    for night in range(4):
        nights.complete(nights.submit(f"n{night}"), market[night])
    assert nights.complete(nights.submit("again", data="corrected", path=f"n{late}"), market[late]) == "held"


@pytest.mark.parametrize("rolled_back", [False, True])
def test_old_files_are_known_under_another_name_and_other_tolerances(nights, rolled_back):
    nights.publish("mon", "tue")
    if rolled_back:
        nights.roll_back()
    copy = shutil.copy(nights.folder / ("tue.csv" if rolled_back else "mon.csv"), nights.folder / "wed.csv")
    assert nights.complete(submit(nights, "wed", copy, max_bad_rows=5)) == "held"


def test_rejected_files_are_new_input_once_other_columns_are_read(nights):
    nights.publish("mon", "tue")
    nights.roll_back()
    turned = submit(nights, "wed", nights.folder / "tue.csv", columns={"src": "dst", "dst": "src"})
    assert nights.complete(turned) == "published"


@pytest.mark.parametrize("spelling", ["mon.csv", "link.csv", "folder/../mon.csv"])
def test_a_night_that_is_completed_in_place_is_known_however_its_path_is_spelled(
    nights, spelling, monkeypatch
):
    nights.publish("sun")
    nights.complete(nights.submit("mon"), HALF)
    nights.publish("tue")
    monkeypatch.chdir(nights.folder)
    (nights.folder / "mon.csv").write_text("src,dst\na,whole\n")
    (nights.folder / "link.csv").symlink_to("mon.csv")
    (nights.folder / "folder").mkdir()
    assert nights.complete(submit(nights, "again", spelling), FULL) == "held"


def test_a_url_has_one_spelling():
    assert canonical("s3a://graphs/monday/") == canonical("s3://graphs/monday")


def test_a_night_that_is_backfilled_does_not_replace_a_later_one(nights, tmp_path):
    states = []
    for night in (5, 6, 1, 7):
        write_graph(str(tmp_path / str(night)), Recipe(edges=20_000, night=night, times=True))
        census = counted(tmp_path / str(night), tmp_path / "blobs")
        states.append(nights.complete(nights.submit(f"n{night}"), census))
    assert states == ["published", "published", "held", "published"]
    assert "its newest edge is older than that of run n6" in nights.ledger.run("n1").reason


def test_a_night_with_wrong_dates_does_not_hold_the_next(nights, market):
    for night, day in enumerate([0, 1, 400, 3, 4]):
        assert nights.complete(nights.submit(f"n{night}"), ending(market[night], day)) == "published"


def test_later_dates_show_that_an_old_path_has_a_new_night(nights):
    for day, path in enumerate("aba"):
        tonight = nights.submit(f"n{day}", data=f"d{day}", path=path)
        assert nights.complete(tonight, ending(FULL, day)) == "published"
    assert nights.complete(nights.submit("corrected"), ending(FULL, 1.99)) == "published"


def having(edges, day=None):
    """A census with the same counts as `FULL`, and the sketch that these edges would have."""
    hashes = np.random.default_rng(0).integers(0, 1 << 40, (256, 10_000))[:, list(edges)]
    sketch = hashes.min(axis=1).astype(np.uint8).tobytes().hex()
    distinct = DistinctEdges(by_relation={"bought": 1000}, sampled_share=1, sketch=sketch)
    census = FULL.model_copy(update={"distinct": distinct})
    return census if day is None else ending(census, day)


def week_until(day):
    return range(100 * (day - 7), 100 * day)


@pytest.mark.parametrize("timed", [True, False])
def test_a_night_from_within_a_long_gap_does_not_replace_the_one_after_it(nights, timed):
    def night(day):
        return having(week_until(day), day if timed else None)

    nights.complete(nights.submit("before"), night(10))
    assert nights.complete(nights.submit("missed"), HALF) == "held"
    nights.complete(nights.submit("after"), night(20))
    assert nights.complete(nights.submit("again", data="whole", path="missed"), night(19)) == "held"


def test_a_night_is_not_taken_for_a_later_one_because_the_first_was_a_small_trial(nights):
    nights.complete(nights.submit("trial"), having(week_until(10)[::10]))
    assert nights.complete(nights.submit("mon"), HALF) == "held"
    nights.complete(nights.submit("tue"), having(week_until(12)))
    assert nights.complete(nights.submit("again", data="whole", path="mon"), having(week_until(11))) == "held"


@pytest.mark.parametrize(
    "days", [[(10, 10), (11, 400), (11, 11)], [(10, 10), (11, 400), (12, 401), (13, 402), (14, 14)]], ids=str
)
def test_nights_with_wrong_dates_hold_neither_their_correction_nor_a_later_night(nights, days):
    for number, (day, dated) in enumerate(days):
        assert nights.complete(nights.submit(f"n{number}"), having(week_until(day), dated)) == "published"


def test_the_same_edges_with_older_dates_are_a_backfill(nights):
    for day, state in [(10, "published"), (16, "published"), (11, "held")]:
        assert nights.complete(nights.submit(f"n{day}"), having(week_until(10), day)) == state


def test_a_night_that_is_completed_in_place_is_known_though_every_night_is_typed_alike(nights, monkeypatch):
    def night(run_id, day, census):
        (folder := nights.folder / day).mkdir(exist_ok=True)
        (folder / "edges.csv").write_text(f"src,dst\na,{run_id}\n")
        monkeypatch.chdir(folder)
        return nights.complete(submit(nights, run_id, "edges.csv"), census)

    states = [night("sun", "sun", FULL), night("mon", "mon", HALF), night("tue", "tue", FULL)]
    assert [*states, night("again", "mon", FULL)] == ["published", "held", "published", "held"]
    assert night("wed", "wed", FULL) == "published"


def test_a_link_may_point_to_two_folders_in_turn(nights):
    for night in range(5):
        (file := nights.folder / f"{night % 2}.csv").write_text(f"src,dst\na,n{night}\n")
        (latest := nights.folder / "latest.csv").unlink(missing_ok=True)
        latest.symlink_to(file)
        assert nights.complete(submit(nights, f"n{night}", latest)) == "published"


def test_a_rollback_rejects_the_input_of_a_run_that_retention_has_removed(nights):
    nights.publish("mon")
    reader = nights.ledger.hold("mon")
    nights.publish("tue", "wed")
    assert nights.clean_up(keep=1) == ["mon", "wed"]
    assert nights.roll_back() == "mon"
    reader.release()
    assert nights.complete(nights.submit("again", data="tue")) == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="input is known only by its files' bytes")
def test_rejected_rows_are_known_in_files_that_were_written_again(nights):
    nights.publish("mon", "tue")
    nights.roll_back()
    (again := nights.folder / "again.csv").write_text("dst,src\ntue,a\n")
    assert nights.complete(submit(nights, "again", again)) == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without times, only a known path tells of age")
def test_a_backfill_without_times_does_not_replace_a_later_night(nights, market):
    for night in (0, 1, 3, 4):
        nights.complete(nights.submit(f"n{night}"), market[night])
    assert nights.complete(nights.submit("n2"), market[2]) == "held"
