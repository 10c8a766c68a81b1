"""Places that are nested, damaged, misspelt, unwilling or without hard links."""

import errno
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from obstore.exceptions import GenericError
from obstore.store import S3Store

import graphquilt
from graphquilt import UnavailableError, UsageError
from graphquilt.published.export import places
from graphquilt.storage.object_stores import locate
from tests.export.looking import contents, exported_run
from tests.published_runs import publish, random_nodes


@pytest.fixture
def run(tmp_path):
    publish(tmp_path / "home", random_nodes(product=[*range(300)]), "night")
    with graphquilt.open(tmp_path / "home") as run:
        yield run


@pytest.mark.parametrize("inside", ["{run}", "a/b"])
def test_no_export_is_made_inside_another(run, place, inside):
    run.export(place)
    before = contents(place)
    with pytest.raises(UsageError, match="is inside the export"):
        run.export(f"{place}/{inside}")
    assert contents(place) == before


def test_an_export_that_was_prepared_first_is_not_made_inside_another_either(run, place, monkeypatch):
    prepare = places.prepare

    def overtaken(*arguments):
        prepare(*arguments)
        monkeypatch.setattr(places, "prepare", prepare)
        run.export(place)

    monkeypatch.setattr(places, "prepare", overtaken)
    with pytest.raises(UsageError, match="is inside the export"):
        run.export(f"{place}/inner")
    assert not contents(f"{place}/inner")


@pytest.mark.parametrize("format", ["parquet", "npy"])
@pytest.mark.parametrize("harm", ["cut short", "zeroed"])
def test_a_damaged_file_is_not_marked_complete(run, place, format, harm):
    run.export(place, format=format)
    name, content = max(contents(place).items(), key=lambda file: len(file[1]))
    store, key = locate(place)
    prefix = f"{key}/" if key else ""
    store.delete(prefix + "_SUCCESS")
    rest = b"" if harm == "cut short" else bytes(100) + content[5100:]
    store.put(prefix + name, content[:5000] + rest)
    with pytest.raises(UsageError, match=f"holds a damaged {name}"):
        run.export(place, format=format)
    assert "_SUCCESS" not in contents(place)
    store.delete(prefix + name)
    run.export(place, format=format)
    assert contents(place)[name] == content


def test_the_same_table_from_another_writer_is_not_taken_for_damaged(run, tmp_path):
    run.export(tmp_path / "out")
    for file in (tmp_path / "out").glob("*.parquet"):
        pq.write_table(pq.read_table(file), file)
    run.export(tmp_path / "out")


def test_a_folder_needs_no_hard_links(run, tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EPERM, os.strerror(errno.EPERM))

    run.export(tmp_path / "linked")
    monkeypatch.setattr(Path, "hardlink_to", refuse)
    run.export(tmp_path / "out")
    places.Folder(str(tmp_path / "out")).write_if_absent(places.CLAIM, b"a rival's")
    assert contents(tmp_path / "out") == contents(tmp_path / "linked")


def test_doubled_slashes_in_a_url_count_as_one_and_dots_are_refused(run, s3_url):
    run.export(f"{s3_url}//night")
    assert exported_run(f"{s3_url}/night") == "night"
    for dots in (".", ".."):
        with pytest.raises(UsageError, match="in its path"):
            run.export(f"{s3_url}/{dots}/night")


@pytest.mark.parametrize("size", [10, 40 << 20], ids=["whole", "in parts"])
@pytest.mark.parametrize(
    ("status", "error"), [(403, places.OutOfReachError), (503, UnavailableError), (507, UnavailableError)]
)
def test_a_refused_upload_is_an_error_of_ours_that_does_not_quote_the_reply(monkeypatch, status, error, size):
    class Handler(BaseHTTPRequestHandler):
        def do_PUT(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response_only(status)
            self.end_headers()
            self.wfile.write(b"<Error>the key SECRET</Error>")

        do_POST = do_PUT

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        for name in ("AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "x")
        try:
            with pytest.raises(error) as raised:
                places.Bucket("s3://vectors/night").write("file", [bytes(size)])
        finally:
            server.shutdown()
    assert "SECRET" not in str(raised.value)


@pytest.mark.parametrize("written", [0, 20])
def test_without_hard_links_a_claim_that_was_broken_off_is_finished_by_its_own_export_alone(
    run, tmp_path, monkeypatch, written
):
    def refuse(*_):
        raise OSError(errno.EPERM, "no links here")

    def killed(path, mode="r", *more, open=Path.open, **options):
        if mode == "xb":
            with open(path, mode) as file:
                file.write(b'{\n "run_id": "night",\n'[:written])
            raise SystemExit
        return open(path, mode, *more, **options)

    monkeypatch.setattr(Path, "hardlink_to", refuse)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(Path, "open", killed)
        run.export(tmp_path / "out")
    with pytest.raises(UsageError, match="precision='float32'"):
        run.export(tmp_path / "out", precision="float16")
    assert run.export(tmp_path / "out") == 300
    assert exported_run(tmp_path / "out") == "night"


def test_a_folder_that_is_named_like_a_claim_makes_no_export_of_its_parent(run, tmp_path):
    assert run.export(tmp_path / "_EXPORT" / "night") == 300


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
def test_a_strangers_claim_in_a_shared_temporary_folder_stops_no_export(run, tmp_path):
    (shared := tmp_path / "tmp").mkdir()
    shared.chmod(0o1777)
    (shared / "_EXPORT").touch()
    os.chown(shared / "_EXPORT", 65534, 65534)
    assert run.export(shared / "night") == 300


@pytest.mark.parametrize("name", ["x" * 300, "loop", "~nobody-at-all/out"], ids=["long", "loop", "user"])
def test_a_path_that_cannot_exist_is_refused(run, tmp_path, monkeypatch, name):
    monkeypatch.chdir(tmp_path)
    Path("loop").symlink_to("loop")
    with pytest.raises(UsageError, match="cannot export"):
        run.export(name)


@pytest.mark.parametrize(
    "answer", ["400 Bad Request", "403 Forbidden", "405 Method Not Allowed", "501 Not Implemented"]
)
@pytest.mark.parametrize("method", ["copy", "delete"])
def test_a_bucket_need_neither_copy_nor_delete(run, s3_url, monkeypatch, method, answer):
    def refuse(*_, **__):
        raise GenericError(f"Server returned non-2xx status code: {answer}")

    monkeypatch.setattr(S3Store, method, refuse)
    assert run.export(s3_url) == 300
    assert "_SUCCESS" in contents(s3_url)


@pytest.mark.parametrize(
    "answer",
    [
        "400 Bad Request: <Code>RequestTimeout</Code>",
        "408 Request Timeout",
        "429 Too Many Requests",
        "503 Service Unavailable",
    ],
)
def test_a_bucket_that_is_only_busy_gets_no_mark_that_a_rollback_could_not_stop(s3_url, monkeypatch, answer):
    def refuse(*_, **__):
        raise GenericError(f"Server returned non-2xx status code: {answer}")

    place = places.open_place(s3_url)
    monkeypatch.setattr(S3Store, "copy", refuse)
    with pytest.raises(UnavailableError):
        place.mark(places.draft_mark(place))
    assert not place.has("_SUCCESS")


@pytest.mark.parametrize("wrong", [{"format": "csv"}, {"precision": "float64"}])
def test_an_unknown_format_or_precision_is_refused_by_name(run, tmp_path, wrong):
    with pytest.raises(UsageError, match=next(iter(wrong))):
        run.export(tmp_path / "out", **wrong)
    assert not (tmp_path / "out").exists()


def test_finished_groups_can_be_repeated_beside_another_file(run, tmp_path):
    run.groups("product", seeds=[1], out=tmp_path / "out")
    (tmp_path / "out/notes.txt").touch()
    before = contents(tmp_path / "out")
    run.groups("product", seeds=[1], out=tmp_path / "out")
    assert contents(tmp_path / "out") == before
