"""A step knows a copy of the night's rows by the rows themselves, whatever their times say."""

import shutil

import numpy as np
import pytest

import graphquilt
from graphquilt.following import copies
from graphquilt.storage.bucket import Bucket
from tests.earlier_homes import command
from tests.following.shop import Shop, eventually, hour, purchases, trade

YESTERDAY, TODAY = "date=2027-01-09", "date=2027-01-10"
WRONG_CLOCK = purchases([1, 2, 3], 1, 400 * 1440)


def after_one_step(shop: Shop, how: str = "follow", expected=None):
    if how == "incremental":
        with shop.step() as run:
            assert run.night == "night"
        return shop.degrees()
    with shop.followed() as follower:
        follower.says("step night.1")
        if not shop.dated and expected:  # Rows that happen to repeat others wait for a while.
            eventually(lambda: shop.degrees().total() >= expected.total())
        return shop.degrees()


@pytest.mark.parametrize("dated", [True, False])
@pytest.mark.parametrize("how", ["follow", "incremental"])
def test_a_copy_of_the_nights_rows_is_not_counted_again(tmp_path, dated, how):
    shop = Shop(tmp_path, dated=dated)
    shop.write(f"{YESTERDAY}/wrong-clock", WRONG_CLOCK)
    shop.night()
    shop.write(f"{TODAY}/0", hour(0))
    expected = shop.expected()
    shop.write(f"{YESTERDAY}/compacted", shop.files[f"{YESTERDAY}/a"], WRONG_CLOCK)
    shop.write(f"{YESTERDAY}/piece", shop.files[f"{YESTERDAY}/a"][:50])
    assert after_one_step(shop, how, expected) == expected


@pytest.mark.parametrize("history", ["plain", "rolled back", "restored", "low disk"])
def test_one_fast_clock_in_the_night_hides_no_new_row(tmp_path, history):
    shop = Shop(tmp_path)
    shop.write(f"{YESTERDAY}/fast-clock", purchases(1, 1, minutes=30))
    shop.night(low_disk=history == "low disk")
    if history == "rolled back":
        shop.night("second", forget=True)
        command(shop.home, "rollback")
    if history == "restored":
        command(shop.home, "backup", tmp_path / "backup")
        command(shop.home, "restore", tmp_path / "backup")
    shop.write(f"{TODAY}/0", hour(0))
    shop.write(f"{YESTERDAY}/late", trade(50, -600, -500))
    assert after_one_step(shop) == shop.expected()


@pytest.mark.parametrize("dated", [True, False])
def test_rows_that_first_come_in_a_compaction_count_once_though_the_originals_have_gone(tmp_path, dated):
    shop = Shop(tmp_path, dated=dated)
    shop.write(f"{YESTERDAY}/wrong-clock", WRONG_CLOCK)
    shop.night()
    old = shop.files[f"{YESTERDAY}/a"]
    shop.remove(f"{YESTERDAY}/a", f"{YESTERDAY}/wrong-clock")
    for part in range(2):
        new = purchases(9000 + np.arange(part, 40, 2), 1, np.linspace(-100, 100, 20))
        shop.write(f"{YESTERDAY}/compacted-{part}", old[part::2], WRONG_CLOCK[part::2], new)
    assert after_one_step(shop) == shop.expected()


def test_a_compaction_brings_back_no_row_from_before_the_nights_window(tmp_path):
    shop = Shop(tmp_path)
    shop.night(date="2027-01-09", window="2d")
    shop.write(f"{TODAY}/0", hour(0))
    expected = shop.expected(without=["date=2027-01-07/a"])
    shop.write(f"{TODAY}/all", *shop.files.values())
    assert after_one_step(shop) == expected


def test_a_file_that_is_deleted_from_a_bucket_is_not_doubled_and_its_wrong_clock_hides_nothing(
    tmp_path, s3_url
):
    shop, bucket = Shop(tmp_path), Bucket(s3_url)
    old = shop.files[f"{YESTERDAY}/a"]
    shop.write(f"{YESTERDAY}/a", old, WRONG_CLOCK)
    shop.write(f"{TODAY}/0", hour(0))
    shop.write(f"{YESTERDAY}/compacted", WRONG_CLOCK, old)
    *before, new, compacted = {
        f"edges/{name}.parquet": shop.path(name).read_bytes() for name in shop.files
    }.items()
    shop.lake = s3_url
    for name, data in before:
        bucket.put(name, data)
    shop.night()
    for name, data in new, compacted:
        bucket.put(name, data)
    bucket.delete([f"edges/{YESTERDAY}/a.parquet"])
    assert after_one_step(shop) == shop.expected(without=[f"{YESTERDAY}/a"])


def test_a_night_that_has_lost_its_list_of_files_doubles_no_row(tmp_path):
    shop = Shop(tmp_path)
    shop.write(f"{TODAY}/wrong-clock", WRONG_CLOCK)
    shop.night()
    with graphquilt.open(shop.home) as run:
        shutil.rmtree(shop.home / "blobs" / run.chosen.record.snapshot_space)
    shop.write(f"{TODAY}/0", hour(0))
    assert after_one_step(shop) == shop.expected()


def test_late_rows_wait_if_too_many_of_the_nights_would_have_to_be_read(shop, monkeypatch, capsys):
    monkeypatch.setattr(copies, "MOST_COMPARED", 1000)
    shop.write(f"{TODAY}/0", hour(0))
    expected = shop.expected()
    shop.write(f"{YESTERDAY}/compacted", shop.files[f"{YESTERDAY}/a"], trade(50, -600, -500))
    shop.step(progress=True).close()
    assert shop.degrees() == expected
    assert f"4,050 rows of edges/{YESTERDAY}/compacted.parquet wait" in capsys.readouterr().err


@pytest.mark.parametrize("taken_by", ["the night", "a step"])
@pytest.mark.parametrize("is_cleansed", [False, True])
def test_a_compaction_doubles_no_row_of_a_file_that_is_mostly_erased(tmp_path, taken_by, is_cleansed):
    shop, hub = Shop(tmp_path), 7777
    if taken_by == "a step":
        shop.night()
    shop.write(f"{TODAY}/b", hour(0, 100), purchases(np.arange(400), hub, 30))
    shop.step(run_id="night" if taken_by == "the night" else "step").close()
    (ids := tmp_path / "ids.txt").write_text(f"{hub}\n")
    command(shop.home, "erase", "product", "--ids", ids)
    shop.write(f"{TODAY}/c", hour(0, 100) if is_cleansed else shop.files[f"{TODAY}/b"], hour(1))
    expected = shop.expected(without=[f"{TODAY}/c"]) + shop.degrees_in(hour(1))
    del expected["product", hub]
    assert after_one_step(shop, "incremental") == expected
