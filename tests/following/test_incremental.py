"""`run --incremental` takes one step, or makes a night where a step would be wrong."""

import json
import shutil
import time

import numpy as np
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.errors import UsageError
from graphquilt.following import follower
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.formats import FOR_NEXT_RUN
from tests.earlier_homes import command
from tests.following.shop import MARKETS, PRODUCTS, QUIETLY, SHOPPERS, Shop, hour, nodes_of, purchases, trade

TODAY = "date=2027-01-10"


def cosine(run, shopper: int, *products: int) -> float:
    return float((run.vectors("product", list(products)) @ run.vectors("shopper", [f"s{shopper}"])[0]).mean())


@pytest.mark.parametrize("dated", [True, False])
def test_a_step_counts_each_new_row_once_and_leaves_every_other_vector_to_the_last_bit(tmp_path, dated):
    shop = Shop(tmp_path, dated=dated)
    shop.night()
    for number in range(3):
        with graphquilt.open(shop.home) as run:
            before = nodes_of(run)
        shop.write(f"{TODAY}/{number}", rows := hour(number))
        with shop.step(run_id=f"hour-{number}") as run:
            assert (run.id, run.night) == (f"hour-{number}", "night")
            after = nodes_of(run)
        assert shop.degrees() == shop.expected()
        touched = {("shopper", id) for id in rows.src} | {("product", id) for id in rows.dst}
        assert {node for node in after if after[node] != before.get(node)} == touched


@pytest.mark.parametrize("slides", [False, True])
def test_a_small_step_reads_none_of_the_nights_edges(tmp_path, s3_url, bucket_proxy, slides):
    shop, bucket = Shop(tmp_path, f"{s3_url}/home"), Bucket(f"{s3_url}/lake")
    shop.lake = f"{s3_url}/lake"

    def upload(name: str, rows) -> None:
        shop.files[name] = rows
        bucket.put(f"edges/{name}.parquet", rows.to_parquet(index=False))

    def reads() -> list[str]:
        return [path for method, path in bucket_proxy.requests if method == "GET"]

    for name, rows in shop.files.items():
        upload(name, rows)
    shop.night()
    assert all(any(name in path for path in reads()) for name in shop.files)
    assert any(FOR_NEXT_RUN in path for _, path in bucket_proxy.requests)
    if slides:
        bucket.delete(["edges/date=2027-01-07/a.parquet"])
    for number in range(3):
        upload(f"{TODAY}/{number}", hour(number, 20))
        bucket_proxy.requests.clear()
        with shop.step() as run:
            assert run.night == "night" != run.id
        files = [path for path in reads() if "/lake/" in path]
        assert files and all(TODAY in path for path in files)
        assert not [path for path in reads() if FOR_NEXT_RUN in path]
        assert shop.degrees() == shop.expected()


def test_a_step_with_no_new_row_changes_nothing_and_its_id_is_spent(shop):
    with graphquilt.open(shop.home) as night, shop.step(run_id="idle") as run:
        assert run.night == "night" and nodes_of(run) == nodes_of(night)
    shop.write(f"{TODAY}/0", hour(0))
    shop.step(run_id="idle").close()
    assert shop.degrees() == shop.expected(without=[f"{TODAY}/0"])
    with pytest.raises(UsageError, match="is incremental"):
        shop.night("idle")


def test_new_nodes_types_and_relations_are_placed_and_recommended_at_once(shop):
    ours = np.arange(3, 200, MARKETS)
    liked = purchases(9000, ours[:3], 3, "liked").assign(src_type="critic")
    shop.write(f"{TODAY}/0", purchases(9000, ours[:4], 1), purchases(ours, 9001, 2), liked)
    with shop.step() as run:
        assert run.night == "night"
        for kind in "shopper", "critic":
            [found] = run.recommend(kind, ["s9000"], among="product", k=10)
            assert all(each.id % MARKETS == 3 or each.id == 9001 for each in found)
        assert 9001 in [each.id for each in run.recommend("shopper", ["s203"], among="product", k=20)[0]]
        assert run.degrees("critic", ["s9000"], "liked").tolist() == [3]
    assert shop.degrees() == shop.expected()


def test_queries_and_biases_follow_the_new_rows_as_the_next_nights_do(shop):
    shop.write(f"{TODAY}/0", rows := hour(0, 1000), purchases(np.arange(1, 400, MARKETS), 1, 1))
    shoppers, products = list(rows.src), list(range(PRODUCTS))
    with graphquilt.open(shop.home) as before, shop.step() as step:
        shop.night("next")
        with graphquilt.open(shop.home) as after:
            runs = before, step, after
            queries = [run.queries("shopper", shoppers) for run in runs]
            biases = [run.biases("product", products) for run in runs]
            assert not np.allclose(queries[1], step.vectors("shopper", shoppers), atol=0.01)
    errors = [np.square(each - queries[2]).sum() for each in queries]
    assert errors[1] < errors[0]
    assert (biases[1] - biases[0]).argmax() == 1


@pytest.mark.parametrize("steps", [1, 6])
def test_accounts_that_are_taken_over_become_each_others_nearest(shop, steps):
    random = np.random.default_rng(0)
    members = random.choice(SHOPPERS, (6, 20), replace=False)
    ring, who, what = np.nonzero(random.random((6, 20, 10)) < 0.7)
    rows = purchases(members[ring, who], random.choice(PRODUCTS, (6, 10), replace=False)[ring, what], 1)
    for number in range(steps):
        shop.write(f"{TODAY}/{number}", rows[number::steps])
        shop.step().close()
    with graphquilt.open(shop.home) as run:
        assert run.night == "night"
        for fellows in ([f"s{each}" for each in row] for row in members):
            found = run.similar("shopper", fellows, k=10)
            assert np.mean([each.id in fellows for row in found for each in row]) > 0.8


def test_shuffled_rows_are_set_aside_and_reported_and_the_others_go_on(shop, capsys):
    wrong = hour(0, 1000)
    shop.write(f"{TODAY}/wrong", wrong.assign(dst=np.roll(wrong.dst, 1)))
    for number in 1, 2:
        shop.write(f"{TODAY}/{number}", hour(number, 1000))
        with shop.step() as run:
            assert run.night == "night"
        assert shop.degrees() == shop.expected(without=[f"{TODAY}/wrong"])
    assert capsys.readouterr().err.count("1,000 rows wait for the next night") == 1


@pytest.mark.parametrize("by", ["relation", "weight"])
def test_the_heavier_edges_pull_harder(tmp_path, by):
    shop = Shop(tmp_path)
    for name, rows in list(shop.files.items()):
        weights = np.resize([1.0, 2.0, 4.0], len(rows)) if by == "weight" else 1.0
        shop.write(name, rows.assign(relation=np.resize(["bought", "viewed"], len(rows)), weight=weights))
    shop.write("date=2027-01-09/b", purchases(1, 1, -5, "spam", weight=1.0))
    settings = {"relation_weights": {"viewed": 0.1, "spam": 0}} if by == "relation" else {}
    shop.night(**settings)
    heavy = purchases([9000, 9001], [1, 2], 1, weight=4.0)
    light = purchases(
        [9000, 9001], [2, 1], 1, *["viewed"] * (by == "relation"), weight=1.0 if by == "weight" else 4.0
    )
    useless = purchases(9002, 1, 1, "spam", weight=float(by == "relation"))
    shop.write(f"{TODAY}/0", heavy, light, useless)
    with shop.step(**settings) as run:
        assert run.night == "night"
        assert cosine(run, 9000, 9, 17) > cosine(run, 9000, 10, 18) + 0.1
        assert cosine(run, 9001, 10, 18) > cosine(run, 9001, 9, 17) + 0.1
        assert ("shopper", "s9002") not in nodes_of(run)


def test_a_file_is_taken_up_to_each_date_and_late_rows_too(tmp_path):
    shop = Shop(tmp_path)
    shop.write("date=2027-01-09/b", trade(100, -60, 0), *map(hour, range(3)))
    shop.night("2027-01-09", window="3d")
    shop.write(f"{TODAY}/late", trade(50, -600, -500))
    rows = shop.files["date=2027-01-09/b"]
    for number in 1, 1, 2, 3:
        with shop.step(date=f"2027-01-10T0{number}:00", window="3d") as run:
            assert run.night == "2027-01-09"
        shop.files["date=2027-01-09/b"] = rows[: 100 + 300 * number]
        assert shop.degrees() == shop.expected()


@pytest.mark.parametrize("window", ["2d", None])
def test_files_that_expire_need_no_night(shop, window):
    shop.remove("date=2027-01-07/a")
    with shop.step(date="2027-01-10T01:00", window=window) as run:
        assert run.night == "night"


@pytest.mark.parametrize("name", ["date=2027-01-08/a", f"{TODAY}/0"])
@pytest.mark.parametrize("how", ["rewritten", "removed"])
def test_an_erasure_makes_a_night(shop, name, how):
    shop.write(f"{TODAY}/0", hour(0), purchases(9000, [1, 9], 5))
    shop.write("date=2027-01-08/b", purchases(9001, [1, 9], -2000))
    shop.night("second")
    shop.write(f"{TODAY}/1", hour(1), purchases(9002, [1, 9], 65))
    shop.step().close()
    name = f"{TODAY}/1" if name.startswith(TODAY) else "date=2027-01-08/b"
    shop.write(name, shop.files[name][:-1]) if how == "rewritten" else shop.remove(name)
    with shop.step(run_id="erasing") as run:
        assert run.night == "erasing" and shop.degrees() == shop.expected()


@pytest.mark.parametrize("name", ["a", "rewritten"])
def test_a_rewrite_of_the_oldest_file_is_no_expiry(tmp_path, name):
    shop, oldest = Shop(tmp_path), "date=2027-01-07/a"
    others = shop.files[oldest]
    shop.write(oldest, others, purchases(9000, [1, 9], -4000))
    shop.night()
    shop.remove(oldest)
    shop.write(f"date=2027-01-07/{name}", others)
    with shop.step(run_id="erasing") as run:
        assert run.night == "erasing" and shop.degrees() == shop.expected()


def test_a_night_is_made_if_there_is_none_or_it_is_old_or_has_other_weights(tmp_path, monkeypatch):
    shop = Shop(tmp_path)
    cases = {
        "first": {},
        "dated": {"date": "2027-01-12T01:00"},
        "weighed": {"relation_weights": {"bought": 2}},
    }
    for name, options in cases.items():
        with shop.step(run_id=name, **options | {"promote": name != "dated"}) as run:
            assert run.night == name
    later = time.time() + 49 * 3600
    monkeypatch.setattr("graphquilt.following.jobs.time", type("Clock", (), {"time": lambda: later}))
    with shop.step(run_id="old", **cases["weighed"]) as run:
        assert run.night == "old"


@pytest.mark.parametrize("cause", ["tight disks", "low_disk", "rollback", "restore"])
def test_a_night_that_has_lost_its_cache_still_takes_steps(tmp_path, monkeypatch, cause):
    shop = Shop(tmp_path)
    shop.night(low_disk=cause == "low_disk")
    if cause == "tight disks":  # The next night frees it in mid-run, long before that night is current.
        monkeypatch.setattr("graphquilt.driver.driver.ROOM_IN_CACHES", 10**12)
        shop.night("next", promote=False)
    if cause == "rollback":
        shop.night("next")
        command(shop.home, "rollback")
    if cause == "restore":
        command(shop.home, "backup", tmp_path / "backup")
        shop.home = str(tmp_path / "restored")
        command(shop.home, "restore", tmp_path / "backup")
    shop.write(f"{TODAY}/0", hour(0))
    with shop.step(run_id="hour") as run:
        assert (run.id, run.night) == ("hour", "night")
    assert shop.degrees() == shop.expected()

    shop.write(f"{TODAY}/0", hour(0)[1:])
    with shop.step(run_id="erasing") as run:
        assert run.night == "erasing"


def test_ids_of_another_kind_are_refused_as_a_night_refuses_them(shop):
    shop.write(f"{TODAY}/0", hour(0).assign(src=7))
    with pytest.raises(graphquilt.BadInputError, match="shopper"):
        shop.step()
    assert shop.degrees() == shop.expected(without=[f"{TODAY}/0"])


def test_many_rows_take_several_steps(shop, monkeypatch):
    monkeypatch.setattr(follower, "ROWS_OF_A_STEP", 600)
    for number in range(5):
        shop.write(f"{TODAY}/{number}", hour(number))
    with shop.step(run_id="all") as run:
        assert (run.id, run.chosen.record.step.number) == ("all", 3)
    assert shop.degrees() == shop.expected()


@pytest.fixture
def half_taken(shop, monkeypatch) -> str:
    def fail_at_the_second(name, reached=[]):  # noqa: B006
        reached.append(name)
        assert len(reached) != 2

    monkeypatch.setattr(follower, "ROWS_OF_A_STEP", 400)
    monkeypatch.setattr(follower, "crash_point", fail_at_the_second)
    shop.write(f"{TODAY}/0", hour(0, 1300))
    with pytest.raises(AssertionError), shop.looking() as look:
        look()
    assert shop.degrees().total() == shop.expected().total() - 2 * 500
    return f"{TODAY}/0"


def test_a_file_that_was_half_taken_is_finished_and_its_compaction_adds_nothing(shop, half_taken):
    shop.step().close()
    assert shop.degrees() == shop.expected()
    shop.write(f"{TODAY}/compacted", shop.files[half_taken], hour(1))
    shop.step().close()
    assert shop.degrees() == shop.expected(without=[half_taken])


def test_an_erasure_in_a_file_that_was_half_taken_makes_a_night(shop, half_taken):
    shop.write(half_taken, shop.files[half_taken][1:])
    with shop.step(run_id="erasing") as run:
        assert run.night == "erasing" and shop.degrees() == shop.expected()


def test_a_follower_doubles_no_row_of_a_half_taken_file_that_was_compacted(shop, half_taken):
    rows = shop.files[half_taken]
    shop.remove(half_taken)
    for part in range(4):
        shop.write(f"{TODAY}/compacted-{part}", rows[part::4], hour(1 + part, 400))
    with shop.followed() as running:
        running.says("step night.3")
        assert shop.degrees() == shop.expected()


def test_the_next_night_takes_nothing_from_the_steps(shop, tmp_path):
    shutil.copytree(shop.home, tmp_path / "calm")
    shop.write(f"{TODAY}/0", hour(0))
    shop.step().close()
    digests = set()
    for home in shop.home, tmp_path / "calm":
        graphquilt.embed(shop.lake, home, run_id="next", **QUIETLY).close()
        digests.add(json.loads(command(home, "status", "--json"))["digest"])
    assert len(digests) == 1


def test_a_table_in_memory_is_added_to_by_another(tmp_path):
    old, new = trade(8000, -4000, 0), hour(0)
    graphquilt.embed([old], tmp_path, run_id="night", **QUIETLY).close()
    with graphquilt.embed([old, new], tmp_path, incremental=True, **QUIETLY) as run:
        assert run.night == "night"
        assert run.degrees("product", [1]).tolist() == [(old.dst == 1).sum() + (new.dst == 1).sum()]


def test_text_whose_new_ids_look_like_integers_keeps_the_nights_strings(tmp_path):
    (tmp_path / "graph").mkdir()
    old = trade(4000, -4000, 0).assign(dst=lambda rows: "p" + rows.dst.astype(str))
    old.to_csv(tmp_path / "graph/old.csv", index=False)
    graphquilt.embed(tmp_path / "graph", tmp_path / "home", run_id="night", **QUIETLY).close()
    purchases([1, 9], 77, 1).to_csv(tmp_path / "graph/new.csv", index=False)
    with graphquilt.embed(tmp_path / "graph", tmp_path / "home", incremental=True, **QUIETLY) as run:
        assert run.night == "night" and run.degrees("product", ["77"]).tolist() == [2]


def test_the_command_exports_its_step(shop, tmp_path):
    shop.write(f"{TODAY}/0", hour(0))
    for _ in range(2):
        said = command(
            shop.home, "run", shop.lake, "--incremental", "--run-id=one", "--export", tmp_path / "{run}"
        )
        assert "one" in said
    files = (tmp_path / "one").rglob("*.parquet")
    assert sum(pq.read_table(file)["degree"].to_numpy().sum() for file in files) == shop.expected().total()


def test_a_night_whose_drivers_clock_was_days_behind_takes_steps(tmp_path, monkeypatch):
    shop = Shop(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr("graphquilt.runs.ledger._now", lambda: time.time() - 3 * 86_400)
        shop.night()
    shop.write(f"{TODAY}/0", hour(0))
    with shop.step() as run:
        assert run.night == "night" and run.chosen.record.ended < time.time() - 2 * 86_400
