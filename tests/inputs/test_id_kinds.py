"""A few odd values among integer ids never make nodes, and never make the ids strings."""

import re

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from graphquilt import Table
from graphquilt.errors import BadInputError
from graphquilt.inputs import text
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.settings import InputSettings
from tests.inputs.reading import all_rows, write

PAIRS = [(number, number + 1) for number in range(200)]
LINES = "src,dst\n" + "".join(f"{src},{dst}\n" for src, dst in PAIRS)
NULLS = ["NULL", "null", "NaN", "n/a", "NA", "None", "<NA>", "(null)", '""', '"\\N"', "-", "?", " "]
ROUNDED = ["12e2", "7e0", "1.234", "1.23457E+11", "1e+05", "9007199254740994.0", "+7", "inf"]
WORDS = ["guest", "007", "12.5", "1_000", str(2**63)]
TYPED = "src_type,src,relation,dst_type,dst\n"


def test_a_column_that_pandas_wrote_as_floats_has_the_same_ids(graph, pairs_of):
    frame = pd.DataFrame([*PAIRS, (None, 5)], columns=["src", "dst"]).dropna()
    assert pairs_of(write(graph / "a.csv", frame.to_csv(index=False))) == pairs_of(frame) == PAIRS


@pytest.mark.parametrize("csv_ids", ["auto", "int"])
@pytest.mark.parametrize("seven", ["7.0", "7.000000000", "7.", " 7", "7 ", '"7"', "0.7e1", "7.000000e+00"])
def test_an_integer_may_be_spelled_in_any_exact_way(graph, pairs_of, seven, csv_ids):
    file = write(graph / "a.csv", f"src,dst\n7,{seven}\n0,-0\n")
    assert pairs_of(file, csv_ids=csv_ids) == [(7, 7), (0, 0)]


@pytest.mark.parametrize("place", ["the same file", "another file", "another table"])
@pytest.mark.parametrize("odd", NULLS + ROUNDED + WORDS)
def test_an_odd_value_among_integers_is_a_bad_row(graph, pairs_of, odd, place):
    rows = f"5,{odd}\n" * 50
    tables = [write(graph / "a.csv", LINES + rows if place == "the same file" else LINES)]
    if place != "the same file":
        tables.append(write(graph / "b.csv", "src,dst\n" + rows + "0,1\n"))
    given = tables if place == "another table" else graph
    with pytest.raises(BadInputError, match=r"column 'dst': found .*csv.ids.*max.bad.rows"):
        pairs_of(given)
    assert sorted(set(pairs_of(given, max_bad_rows=50))) == PAIRS
    assert ("5", odd.strip('"')) in pairs_of(given, csv_ids="string")


@pytest.mark.parametrize("odd", NULLS + ROUNDED)
def test_a_null_or_a_rounded_number_is_no_id_even_beside_one_integer(graph, pairs_of, odd):
    assert pairs_of(write(graph / "a.csv", f"src,dst\n7,7\n7,{odd}\n"), max_bad_rows=1) == [(7, 7)]


def test_ids_that_numpy_or_spark_wrote_as_floats_are_integers(graph, pairs_of):
    file = write(graph / "a.txt", "1.2e3 1.234567E7\n")
    with file.open("a") as more:
        np.savetxt(more, [(0, 2**53 - 1), *PAIRS])
    assert pairs_of(file, csv_header=False) == [(1200, 12_345_670), (0, 2**53 - 1), *PAIRS]


@pytest.mark.parametrize("form", ["1.{}E+11", '"1,{}"', "1.{}", "1\N{NO-BREAK SPACE}{}"])
def test_a_column_that_a_spreadsheet_has_mangled_is_refused(graph, pairs_of, form):
    ids = [form.format(number) for number in range(101, 999)]
    with pytest.raises(BadInputError, match="must be a plain integer"):
        pairs_of(write(graph / "a.csv", "src,dst\n" + "".join(f"{each},{each}\n" for each in ids)))


@pytest.mark.parametrize("null", ["\\N", "\\\\N"])
@pytest.mark.parametrize(("good", "expected"), [("1", 1), ("ann", "ann")])
def test_a_databases_null_is_null_among_strings_too(graph, pairs_of, null, good, expected):
    file = write(graph / "a.tsv", f"src\tdst\n{good}\t{good}\n{null}\t{good}\n")
    with pytest.raises(BadInputError, match="column 'src': 1 of 2 values are null"):
        pairs_of(file)
    assert pairs_of(file, max_bad_rows=1) == [(expected, expected)]


@pytest.mark.parametrize("block_bytes", [50, 1 << 20])
@pytest.mark.parametrize(
    "ids",
    [
        [f"{number:02}" for number in range(1, 57)],
        [f"{number:05}" for number in range(0, 100_000, 37)],
        [f"{number}A" if number % 10 == 0 else str(number) for number in range(3000)],
        [f"+49{number}" for number in range(100)],
        [f"{major}.{minor}" for major in range(20) for minor in range(3)],
        ["NA", "none", "1e5", "12.0", "12", "ann"],
    ],
    ids=lambda ids: ids[0],
)
def test_codes_that_resemble_numbers_come_back_as_given(graph, pairs_of, monkeypatch, ids, block_bytes):
    monkeypatch.setattr(text, "BLOCK_BYTES", block_bytes)
    file = write(graph / "a.csv", "src,dst\n" + "".join(f"{each},{each}\n" for each in ids))
    assert pairs_of(file) == [(each, each) for each in ids]


def test_ids_in_the_names_of_folders_follow_the_same_rule(graph, pairs_of):
    for dst in ("1", "2.0", "nan"):
        write(graph / f"dst={dst}/a.parquet", pa.table({"src": [1]}))
    with pytest.raises(BadInputError, match="found 'nan'"):
        pairs_of(graph)
    assert pairs_of(graph, max_bad_rows=1) == [(1, 1), (1, 2)]


def test_a_type_with_few_names_is_not_taken_for_odd_values_of_another(graph, pairs_of):
    rows = "".join(f"shopper,{src},saw,item,{dst}\n" for src, dst in PAIRS) + "shopper,1,saw,aisle,dairy\n"
    expected = [(src, str(dst)) for src, dst in PAIRS] + [(1, "dairy")]
    assert pairs_of(write(graph / "a.csv", TYPED + rows), max_bad_rows=5) == expected


@pytest.mark.parametrize("odd", ["None", "12.0"])
def test_an_odd_integer_does_not_slip_in_among_strings_from_elsewhere(graph, pairs_of, odd):
    file = write(graph / "a.csv", f"{LINES}1,{odd}\n")
    with pytest.raises(BadInputError, match=f"'{odd}' is among integers.*csv_ids="):
        pairs_of([file, pa.table({"src": ["12"], "dst": ["ann"]})])


@pytest.mark.parametrize("form", ["csv", "parquet", "parquet without statistics"])
@pytest.mark.parametrize(("other", "expected"), [("page", (1, 2)), ("item", (1, "2"))])
def test_strings_in_a_table_of_many_types_reach_only_those_types(graph, pairs_of, form, other, expected):
    rows = [["term", "a", "on", "site", "b"], ["term", "a", "on", other, "c"], ["term", "a", "on", "ad", "d"]]
    frame = pd.DataFrame(rows, columns=TYPED.strip().split(","))
    if form == "csv":
        terms = write(graph / "terms.csv", frame.to_csv(index=False))
    else:
        terms = write(graph / "terms.parquet", pa.table(frame), write_statistics=form == "parquet")
    orders = Table(write(graph / "a.csv", "1,2\n"), src_type="shopper", relation="bought", dst_type="item")
    assert pairs_of([orders, terms])[0] == expected


@pytest.mark.parametrize("name", ["a.parquet", "a.csv"])
@pytest.mark.parametrize(("other", "expected"), [("page", 2), ("item", "2")])
def test_strings_reach_the_ids_in_a_folders_name_only_by_its_types(graph, pairs_of, name, other, expected):
    row = pd.DataFrame([{"src_type": "shopper", "src": 1, "relation": "saw", "dst_type": "item"}])
    write(graph / "dst=2" / name, row.to_csv(index=False) if name == "a.csv" else pa.table(row))
    terms = Table(pa.table({"src": ["a"], "dst": ["b"]}), src_type="term", relation="on", dst_type=other)
    assert pairs_of([graph, terms]) == [(1, expected), ("a", "b")]


@pytest.mark.parametrize(("published", "expected"), [(set(), 1), ({"term"}, 1), ({"shopper", "term"}, "1")])
def test_a_home_keeps_the_strings_that_types_in_a_column_once_gave_it(graph, blobs, published, expected):
    file = write(graph / "a.csv", TYPED + "shopper,1,searched,term,tea\n")
    snapshot = take_snapshot(file, blobs, "run", InputSettings(), published_strings=lambda: published)
    assert all_rows(blobs, snapshot) == [("shopper", expected, "term", "tea", "searched")]


GUESTS = "".join(f"1,guest{number}\n" for number in range(150))


def remarks_on(graph, blobs, published=(), **settings):
    snapshot = take_snapshot(graph, blobs, "run", InputSettings(**settings), None, lambda: set(published))
    return snapshot.remarks


@pytest.mark.parametrize("block_bytes", [50, 1 << 20])
@pytest.mark.parametrize(
    ("lines", "word"),
    [
        ("src,dst\n1,2\n" + "3,guest\n" * 9, "guest"),
        (LINES + GUESTS, "guest0"),
        ("src,dst\n" + GUESTS + LINES.removeprefix("src,dst\n"), "guest0"),
        (TYPED + "shopper,a,saw,item,1\nshopper,a,saw,aisle,dairy\n", "dairy"),
    ],
    ids=["few integers", "many words", "the words first", "another type's word"],
)
def test_the_value_is_named_that_makes_strings_of_what_are_mostly_integers(
    graph, blobs, monkeypatch, lines, word, block_bytes
):
    monkeypatch.setattr(text, "BLOCK_BYTES", block_bytes)
    file = write(graph / "a.csv", lines)
    [remark] = remarks_on(file, blobs)
    assert f"a.csv: column 'dst': '{word}'" in remark
    assert not remarks_on(file, blobs, csv_ids="string")


@pytest.mark.parametrize("lines", [LINES, "src,dst\nann,2027\n" + GUESTS.replace("1,", "ann,")])
def test_plain_integers_and_plain_strings_need_no_remark(graph, blobs, lines):
    assert not remarks_on(write(graph / "a.csv", lines), blobs)


@pytest.mark.parametrize("block_bytes", [50, 1 << 20])
@pytest.mark.parametrize("rest", ["1,2\n2,guest\n", LINES.removeprefix("src,dst\n") + GUESTS], ids=len)
def test_words_do_not_let_a_float_split_a_node(graph, pairs_of, monkeypatch, rest, block_bytes):
    monkeypatch.setattr(text, "BLOCK_BYTES", block_bytes)
    with pytest.raises(BadInputError, match=r"'1\.0' is among integers"):
        pairs_of(write(graph / "a.csv", f"src,dst\n{rest}1.0,2\n"))


@pytest.mark.parametrize("one", ["1.00", "1.", " 1", "1 ", "1.0 ", "1.000000e+00"])
@pytest.mark.parametrize("rest", ["1,2\n2,guest\n", LINES.removeprefix("src,dst\n") + GUESTS], ids=len)
def test_words_do_not_let_another_spelling_split_a_node(graph, pairs_of, rest, one):
    file = write(graph / "a.csv", f"src,dst\n{rest}2,{one}\n")
    with pytest.raises(BadInputError, match=f"'{re.escape(one)}' is among integers.*csv.ids"):
        pairs_of(file)
    assert pairs_of(file, csv_ids="string")[-1] == ("2", one)


def test_ratings_may_be_ids(graph, pairs_of):
    assert pairs_of(write(graph / "a.csv", "4.0,4.5\n5.0,3.0\n")) == [("4.0", "4.5"), ("5.0", "3.0")]


def test_floats_with_a_decimal_comma_do_not_split_a_node(graph, pairs_of):
    with pytest.raises(BadInputError, match="found '1,0'"):
        pairs_of(write(graph / "a.csv", "src;dst\n" + "".join(f"{dst},0;{src}\n" for src, dst in PAIRS)))


def test_a_home_keeps_the_strings_that_a_few_words_once_gave_it(graph, blobs):
    file = write(graph / "a.csv", LINES + "1,POST\n")
    snapshot = take_snapshot(file, blobs, "run", InputSettings(), published_strings=lambda: {"node"})
    assert all_rows(blobs, snapshot)[-1] == ("node", "1", "node", "POST", "edge")
    assert "'POST'" in snapshot.remarks[0]
