"""`erase` understands its file or refuses it. It never exits 0 and leaves someone who was meant."""

import json
import shutil

import pandas as pd
import pytest

import graphquilt
from graphquilt import UsageError
from graphquilt.published import near_ids
from tests.earlier_homes import command

UUID = "0c5e1d7a-9b3f-4c21-8d6e-5a7b9c0d1e2f"
PEOPLE = [
    "C-0017",
    UUID,
    "00042",
    "Zo\N{LATIN SMALL LETTER E WITH DIAERESIS}",
    "McCoy@Shop.example",
    "ann lee",
    "first",
]
MISREAD = {
    "C-0017,2027-01-05": "C-0017",
    "customer_id;asked_on\nC-0017;2027-01-05": "C-0017",
    "2027-01-05\tann lee": "ann lee",
    "C-0017 #12": "C-0017",
    "nobody,C-0017, someone": "C-0017",
    "ticket: c-0017": "C-0017",
    "'C-0017'": "C-0017",
    '="00042"': "00042",
    "42": "00042",
    "42.0": "00042",
    UUID.upper(): UUID,
    UUID.replace("-", ""): UUID,
    f"{{{UUID.upper()}}}": UUID,
    "Zoe\N{COMBINING DIAERESIS}": PEOPLE[3],
    "\N{ZERO WIDTH SPACE}C-0017": "C-0017",
}


@pytest.fixture(scope="module")
def first_night(tmp_path_factory):
    people = [*PEOPLE, *(f"other-{number}" for number in range(200))]
    rows = pd.DataFrame([(who, (at + step) % 30) for at, who in enumerate(people) for step in range(3)])
    table = graphquilt.Table(rows.set_axis(["src", "dst"], axis=1), src_type="shopper", dst_type="product")
    graphquilt.embed(table, home := tmp_path_factory.mktemp("night") / "home", progress=False).close()
    return home


@pytest.fixture
def erase(first_night, tmp_path):
    shutil.copytree(first_night, tmp_path / "home")

    def erase(text: str, *flags: str) -> str:
        (tmp_path / "requests.csv").write_text(text + "\n")
        return command(tmp_path / "home", "erase", "shopper", "--ids", tmp_path / "requests.csv", *flags)

    return erase


@pytest.mark.parametrize("is_huge", [False, True])
def test_a_line_that_probably_means_someone_else_is_refused(erase, tmp_path, monkeypatch, is_huge):
    if is_huge:
        monkeypatch.setattr(near_ids, "_MOST_NODES_COMPARED", 0)
    for text, meant in MISREAD.items():
        for others in ("", "first\nother-1\nother-2\n"):
            with pytest.raises(UsageError, match=f"though '{meant}' is"):
                erase(others + text)
    assert not json.loads(command(tmp_path / "home", "erase", "--status", "--json"))["erasures"]


def test_an_id_of_capitals_and_small_letters_is_found_too(erase):
    with pytest.raises(UsageError, match="though 'McCoy"):
        erase("first\nmccoy@shop.example")


def test_ids_that_the_run_lacks_are_erased_with_a_warning_which_a_repeat_gives_too(erase):
    assert "lacks 1 of them" in erase("first\nlapsed")
    assert "lacks 1 of them" in erase("first\nlapsed")
    assert "1 had been already" in erase("lapsed")


def test_a_flag_says_that_such_ids_are_meant_and_excuses_no_later_file(erase):
    assert "erased 1 node(s)" in erase(UUID.upper(), "--allow-unknown")
    with pytest.raises(UsageError, match="though"):
        erase(UUID.upper())
    erase(UUID)
    assert "1 had been already" in erase(UUID.upper())


def test_a_header_that_was_erased_with_one_file_excuses_no_other(erase):
    erase("customer_id\nfirst")
    with pytest.raises(UsageError, match="no shopper of the run"):
        erase("customer_id\nann@mail.example\nbob@mail.example")


def test_nodes_of_a_step_are_compared_too_and_a_rightly_erased_twin_is_no_doubt(tmp_path):
    def land(name: str, people: list[str], **options) -> None:
        rows = [(who, (at + step) % 30) for at, who in enumerate(people) for step in range(3)]
        pd.DataFrame(rows, columns=["src", "dst"]).to_parquet(lake / f"{name}.parquet")
        table = graphquilt.Table(lake, src_type="shopper", dst_type="product")
        graphquilt.embed(table, tmp_path / "home", progress=False, **options).close()

    def erase(*ids: str) -> str:
        (tmp_path / "ids.txt").write_text("\n".join(ids) + "\n")
        return command(tmp_path / "home", "erase", "shopper", "--ids", tmp_path / "ids.txt")

    (lake := tmp_path / "lake").mkdir()
    land("night", ["xAb", "xAB", *(f"other-{number}" for number in range(200))])
    land("step", ["Ann.Lee"], incremental=True)
    with pytest.raises(UsageError, match="though 'Ann"):
        erase("other-1", "ann.lee")
    erase("xAb")
    land("next", ["late"])
    assert "erased 1 node(s)" in erase("xAb", "other-2")
