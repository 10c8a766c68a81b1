"""What a command says while it follows a run."""

from graphquilt import progress


def test_a_run_that_ends_between_two_reads_is_not_said_to_be_waiting(nights, monkeypatch, capsys):
    run = nights.submit("a")
    why_queued = progress.why_queued

    def after_it_has_ended(ledger, record):
        nights.complete(run)
        return why_queued(ledger, record)

    monkeypatch.setattr(progress, "QUIET_SECONDS", -1)
    monkeypatch.setattr(progress, "why_queued", after_it_has_ended)
    with progress.showing_progress(nights.ledger, run) as watcher:
        watcher.join()
    assert "waiting" not in capsys.readouterr().err
