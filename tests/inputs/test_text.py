import pytest

from graphquilt.errors import BadInputError
from graphquilt.inputs import text
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.settings import InputSettings
from tests.inputs.reading import all_rows, write


def pairs(rows):
    return [(row[1], row[3]) for row in rows]


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.csv", "1,2\n-3,4"),
        ("a.csv", "\ufeffsrc,dst\r\n1,2\r\n\r\n-3,4\r\n"),
        ("a.csv", '"dst",note,"src"\n2,"a, ""b""",1\n4,,-3\n'),
        ("a.tsv", "src\tdst\n1\t2\n-3\t4\n"),
        ("a.txt", "# Directed graph\n# FromNodeId\tToNodeId\n1\t2\n-3\t4\n"),
        ("a.edgelist", "1 2\n-3 4\n"),
    ],
)
def test_plain_edge_lists(graph, read, name, content):
    assert read(write(graph / name, content)) == [
        ("node", 1, "node", 2, "edge"),
        ("node", -3, "node", 4, "edge"),
    ]


def test_a_typed_graph_with_weights_and_nodes(graph, read):
    write(graph / "edges/a.csv", 'src_type,src,relation,dst_type,dst,weight\nuser,NA,likes,item,"null",0.5\n')
    write(graph / "edges/none.csv", "src_type,src,relation,dst_type,dst")
    write(graph / "nodes/a.tsv", "type\tid\nuser\té\n")
    assert read(graph) == [("user", "NA", "item", "null", "likes", 0.5), ("user", "é")]


@pytest.mark.parametrize("odd", ["007", "0x7", "7.5", "٧", str(2**63)])  # noqa: RUF001
def test_a_word_beside_only_a_few_integers_makes_all_ids_strings(graph, read, odd):
    write(graph / "edges/a.csv", "src,dst\n7,0\n")
    write(graph / "edges/b.csv", f"src,dst\n7,{odd}\n")
    assert pairs(read(graph)) == [("7", "0"), ("7", odd)]


def test_ids_are_what_the_user_says(graph, read):
    assert pairs(read(write(graph / "a.csv", "007,7\n"), csv_ids="int")) == [(7, 7)]
    assert pairs(read(write(graph / "a.csv", "1,2\n"), csv_ids="string")) == [("1", "2")]
    with pytest.raises(BadInputError, match=r"a\.csv: column 'dst'"):
        read(write(graph / "a.csv", "src,dst\n1,x\n"), csv_ids="int")


def test_a_doubtful_first_line_is_never_guessed_at(graph, read):
    path = write(graph / "a.csv", "from,to\nann,bob\n")
    with pytest.raises(BadInputError, match="--no-csv-header"):
        read(path)
    assert pairs(read(path, columns={"src": "from", "dst": "to"})) == [("ann", "bob")]
    assert pairs(read(path, csv_header=False)) == [("from", "to"), ("ann", "bob")]


def test_more_than_two_unnamed_columns_must_be_named_by_position(graph, read):
    path = write(graph / "a.csv", "1;2;0.25\n")
    with pytest.raises(BadInputError, match="--column src="):
        read(path, csv_delimiter=";")
    columns = {"src": "2", "dst": "1", "weight": "3"}
    assert read(path, csv_delimiter=";", columns=columns) == [("node", 2, "node", 1, "edge", 0.25)]


@pytest.mark.parametrize(
    ("lines", "complaint"),
    [
        (b"1,,1\n", "column 'dst'"),
        (b"1,\xff,1\n", "column 'dst'"),
        (b"1,2,heavy\n", "column 'weight'"),
        (b"1,2,nan\n", "column 'weight'"),
        (b"1,2\n", "Expected 3 columns"),
        (b'1,"2,1\n3,4",1\n', "column 'dst': a quote"),
    ],
)
def test_bad_text_is_named(graph, read, lines, complaint):
    with pytest.raises(BadInputError, match=f"^a.csv: .*{complaint}"):
        read(write(graph / "a.csv", b"src,dst,weight\n" + lines))


@pytest.mark.usefixtures("small_splits")
@pytest.mark.parametrize("block_bytes", [777, 1 << 20])
def test_a_long_file_is_cut_between_lines(graph, read, monkeypatch, block_bytes):
    monkeypatch.setattr(text, "BLOCK_BYTES", block_bytes)
    expected = [(number, number**2) for number in range(5000)]
    assert pairs(read(write(graph / "a.csv", "".join(f"{a},{b}\n" for a, b in expected)))) == expected


@pytest.mark.parametrize(
    ("content", "settings"),
    [
        ("# From\tTo\n1\t2\n# From\tTo\n3\t4\n", {}),
        ("1\t2\n%From\tTo\r\n3\t4\n", {"max_bad_rows": 5}),
        ("ann\tbob\n# From\tTo\ncy\tdi\n", {"csv_header": False}),
        ("1\t2\n\ufeff3\t4\n", {}),
        ("ann\tbob\n\ufeffcy\tdi\n", {"csv_header": False}),
        ("ann\tbob\n#From\tTo\ncy\tdi\n", {"csv_header": False}),
        ("src\tdst\n1\t2\n# From\tTo\n3\t4\n", {}),
        ("src\tdst\n1\t2\n\ufeff3\t4\n", {}),
        ("# Monday\nsrc\tdst\nann\tbob\n# From\tTo\ncy\tdi\n", {}),
        ("# Monday\nn\tsrc\tdst\n1\t2\t3\n#2\t4\t5\n", {}),
        ("n\tsrc\tdst\n1\t2\t3\n#N\tFrom\tTo\n", {}),
        ("n\tsrc\tdst\n1\t2\t3\n# Size\t4\t5\n", {}),
        ("src\tdst\n1\t2\n#3\t4\n", {}),
    ],
)
@pytest.mark.parametrize("block_bytes", [13, 1000])
def test_the_top_of_a_second_file_is_no_row(graph, read, monkeypatch, content, settings, block_bytes):
    monkeypatch.setattr(text, "BLOCK_BYTES", block_bytes)
    with pytest.raises(BadInputError, match=r"a\.tsv: .* as if files were joined"):
        read(write(graph / "a.tsv", content), **settings)


@pytest.mark.parametrize(
    ("content", "settings", "expected"),
    [
        ('ann,bob\n"#cats",di\n', {"csv_header": False}, [("ann", "bob"), ("#cats", "di")]),
        ("src,dst\nann,bob\n#cats,di\n", {}, [("ann", "bob"), ("#cats", "di")]),
        ("order,src,dst\n#1,a,b\n2,c,d\n#3,e,f\n", {}, [("a", "b"), ("c", "d"), ("e", "f")]),
        ("order,src,dst\n1,2,3\n#N/A,4,5\n3,6,7\n", {}, [(2, 3), (4, 5), (6, 7)]),
        ("src,dst\n7,bob\n#cats,di\nann,cy\n", {}, [("7", "bob"), ("#cats", "di"), ("ann", "cy")]),
        ('ann,bob\n"# 1",di\n', {"csv_header": False}, [("ann", "bob"), ("# 1", "di")]),
        ("src,dst\n\ufeffa,b\n% off,di\n", {}, [("\ufeffa", "b"), ("% off", "di")]),
    ],
)
def test_a_marked_line_that_has_one_reading_is_read_so(graph, read, content, settings, expected):
    assert pairs(read(write(graph / "a.csv", content), **settings)) == expected


@pytest.mark.parametrize(("comment", "ids"), [("# Part two", "auto"), ("# From,To", "int")])
def test_a_comment_that_makes_a_bad_row_can_still_be_skipped(graph, blobs, comment, ids):
    path = write(graph / "a.csv", f"1,2\n{comment}\n3,4\n")
    snapshot = take_snapshot(str(path), blobs, "run", InputSettings(max_bad_rows=1, csv_ids=ids))
    assert pairs(all_rows(blobs, snapshot)) == [(1, 2), (3, 4)]
