"""An upload beside retention, `adopt`, `graphs --remove` and the runs that read it."""

from unittest.mock import Mock

import pytest

from graphquilt.errors import BadInputError, GraphquiltError, OutcomeUnknownError, UsageError
from graphquilt.home import Config
from graphquilt.inputs import sources, stored
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.stored import Part, StoredGraphs
from graphquilt.runs.copies import Inventory
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.request import Submission
from graphquilt.runs.submission import Submitter

URL = "store://g"


@pytest.fixture
def graphs(nights):
    return StoredGraphs(nights.ledger.catalog, nights.blobs)


@pytest.fixture
def upload(nights, graphs):
    """Something can be made to happen between the copying and the commit."""
    (source := nights.folder / "g.csv").write_text("src,dst\na,b\n")

    def upload(meanwhile=lambda: None):
        def produce(copy):
            files = copy(sources.find_files(str(source)))
            meanwhile()
            return files

        graphs.add_part(URL, Part(), produce)

    return upload


def submit(nights):
    with Submitter(nights.ledger, nights.blobs, Config(), print).submitted(Submission(URL, "mon")):
        pass


def test_an_upload_under_way_is_swept_by_nobody(nights, graphs, upload):
    def sweep():
        assert nights.command("adopt", "--delete-unknown").exit_code == 0
        graphs.remove(URL)
        nights.clean_up(keep=1)

    upload(sweep)
    nights.clean_up(keep=1)
    assert all(nights.blobs.audit(graphs.blobs(URL), deep=True))


def test_an_upload_whose_hold_ended_fails_and_retention_frees_its_copies(nights, graphs, upload):
    def stand_still():
        for key in nights.ledger.catalog.scan("holds/") | nights.ledger.catalog.scan("lasting/"):
            nights.ledger.catalog.revoke(int(key.rpartition("/")[2]))

    with pytest.raises(GraphquiltError, match="paused"):
        upload(stand_still)
    assert nights.blobs.spaces()
    nights.clean_up(keep=1)
    assert (graphs.urls(), nights.blobs.spaces()) == ([], set())


@pytest.mark.parametrize("lost", [0, 1], ids=["the listing", "a file"])
def test_repeating_an_upload_puts_lost_blobs_back(nights, graphs, upload, lost):
    upload()
    refs = graphs.blobs(URL)
    nights.blobs.delete([refs[lost]])
    upload()
    assert all(nights.blobs.audit(refs, deep=True))


def test_a_graph_is_not_removed_while_a_run_needs_it(nights, graphs, upload):
    upload()
    submit(nights)
    assert isinstance(nights.command("graphs", "--remove", URL).exception, UsageError)
    nights.ledger.cancel("mon")
    nights.command("graphs", "--remove", URL)
    assert graphs.urls() == []


def test_an_upload_writes_again_what_was_lost_while_it_ran(nights, graphs, upload):
    spaces_to_lose = [nights.blobs.spaces, set]

    def lose_everything_once():
        for space in spaces_to_lose.pop(0)():
            nights.blobs.sweep(space)

    upload(lose_everything_once)
    assert all(nights.blobs.audit(graphs.blobs(URL), deep=True))


def test_a_part_whose_list_is_lost_does_not_stop_the_repair_of_the_others(nights, graphs):
    for index in range(2):
        file = SourceFile.of_bytes(f"{index}.csv", "edges", memoryview(b"src,dst\na,b\n"))
        graphs.add_part(URL, Part(index=index, of=2), lambda copy, file=file: copy([file]))
    refs = graphs.blobs(URL)
    lost = refs[0]
    nights.blobs.delete([lost])
    wanted = {lost, *(ref for ref in refs if ref.space != lost.space)}
    wanted |= {stored._confirmation(space).ref for space in graphs.spaces()}
    assert set(Inventory(nights.ledger, nights.blobs).refs()) == wanted


def test_retention_frees_what_the_removal_of_a_graph_could_not_reach(nights, graphs, upload, monkeypatch):
    upload()
    with monkeypatch.context() as patch:
        patch.setattr(nights.blobs, "spaces", set)
        graphs.remove(URL)
    nights.clean_up(keep=1)
    assert not nights.blobs.spaces()


def test_a_plain_verify_covers_stored_graphs_and_the_snapshots_of_other_runs(nights, graphs, upload):
    upload()
    assert nights.command("verify").exit_code == 0
    nights.publish("mon")
    queued = nights.submit("tue")
    assert nights.command("verify").exit_code == 0
    for lost in (graphs.blobs(URL)[1], queued.spec.snapshot.listing):
        nights.blobs.delete([lost])
        verified = nights.command("verify")
        assert verified.exit_code == 1
        assert lost.digest in verified.stdout
    assert nights.command("verify", "--run", "mon").exit_code == 0


def test_a_removal_that_arrives_again_later_spares_the_next_graph_of_that_name(nights, graphs, upload):
    catalog = nights.ledger.catalog
    upload()
    StoredGraphs(spy := Mock(wraps=catalog), nights.blobs).remove(URL)
    assert graphs.urls() == []
    upload()
    for method, arguments, keywords in spy.method_calls:
        getattr(catalog, method)(*arguments, **keywords)
    nights.clean_up(keep=1)
    assert graphs.urls() == [URL] and all(nights.blobs.audit(graphs.blobs(URL), deep=True))


def test_a_graph_of_many_parts_is_removed_whole(graphs):
    for index in range(stored._PARTS_DELETED_AT_ONCE + 1):
        graphs.add_part(URL, Part(index=index, of=1000), lambda copy: copy([]))
    graphs.remove(URL)
    assert graphs.urls() == []


@pytest.mark.parametrize("applied", [True, False])
def test_a_removal_that_gets_no_answer_ends_the_old_graph_and_not_the_next(nights, graphs, upload, applied):
    catalog, held_back = nights.ledger.catalog, []

    def commit(**request):
        if held_back or not request.get("delete"):
            return catalog.commit(**request)
        held_back.append(request)
        if applied:
            catalog.commit(**request)
            upload()
        raise OutcomeUnknownError("no answer")

    upload()
    StoredGraphs(Mock(wraps=catalog, commit=commit), nights.blobs).remove(URL)
    if not applied:
        assert graphs.urls() == []
        upload()
    catalog.commit(**held_back[0])
    nights.clean_up(keep=1)
    assert graphs.urls() == [URL] and all(nights.blobs.audit(graphs.blobs(URL), deep=True))


def just_before(monkeypatch, kind, method, action):
    """Have something happen once, when a method is next called."""
    original = getattr(kind, method)

    def overtaken(*arguments, **keywords):
        monkeypatch.setattr(kind, method, original)
        action()
        return original(*arguments, **keywords)

    monkeypatch.setattr(kind, method, overtaken)


@pytest.mark.parametrize("moment", [(Submitter, "_queue"), (Ledger, "change")])
def test_no_run_is_queued_on_a_graph_that_was_removed_meanwhile(nights, upload, monkeypatch, moment):
    upload()
    just_before(monkeypatch, *moment, lambda: nights.command("graphs", "--remove", URL))
    with pytest.raises(BadInputError, match="no such stored graph"):
        submit(nights)
    assert nights.ledger.runs() == []


def test_a_removal_is_refused_if_a_run_is_queued_after_it_has_looked(nights, graphs, upload, monkeypatch):
    kind = type(nights.ledger.catalog)
    commit = kind.commit

    def overtaken(catalog, **request):
        if "graphs/g/0" in request.get("delete", ()):
            submit(nights)
        return commit(catalog, **request)

    upload()
    monkeypatch.setattr(kind, "commit", overtaken)
    assert isinstance(nights.command("graphs", "--remove", URL).exception, UsageError)
    nights.clean_up(keep=1)
    assert graphs.urls() == [URL] and all(nights.blobs.audit(graphs.blobs(URL), deep=True))


def test_a_removal_that_is_repeated_after_a_lost_answer_spares_a_new_graph(nights, graphs, monkeypatch):
    other = StoredGraphs(nights.ledger.catalog, nights.blobs)
    (source := nights.folder / "g.csv").write_text("src,dst\na,b\n")
    other.upload(str(source), URL)
    with monkeypatch.context() as patch, pytest.raises(OutcomeUnknownError):
        patch.setattr(nights.blobs, "sweep", Mock(side_effect=OutcomeUnknownError("no answer")))
        graphs.remove(URL)
    assert not other.urls()
    other.upload(str(source), URL)
    graphs.remove(URL)
    assert other.urls() == [URL] and nights.blobs.spaces() == other.spaces()


def test_a_removal_that_is_repeated_across_a_restore_takes_the_record_with_the_blobs(
    nights, graphs, upload, monkeypatch
):
    catalog = nights.ledger.catalog
    upload()
    just_before(monkeypatch, type(catalog), "commit", Mock(side_effect=OutcomeUnknownError("no answer")))
    with pytest.raises(OutcomeUnknownError):
        graphs.remove(URL)
    with_new_revisions = {key: entry.value for key, entry in catalog.scan("graphs/").items()}
    catalog.commit(expect={}, put=with_new_revisions)
    graphs.remove(URL)
    assert (graphs.urls(), nights.blobs.spaces()) == ([], set())
