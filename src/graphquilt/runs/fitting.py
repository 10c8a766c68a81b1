"""Whether a run's settings and its export fit its graph, which is known once the edges have been counted."""

from collections.abc import Iterable

from graphquilt.errors import BadInputError
from graphquilt.pipeline.facts import Census, short_name
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord


def check_fit(ledger: Ledger, run: RunRecord, census: Census) -> None:
    """A setting that cannot take effect counts as bad input, so the run's ID is free for the correction."""
    settings = run.spec.settings
    if settings.as_of and not run.spec.snapshot.has_times:
        raise BadInputError("as_of is set, but the graph's edges have no times")
    _check_relations("relation_weights", settings.relation_weights, ledger, census)
    _check_relations("max_turnover", run.terms.checks.max_turnover, ledger, census)
    Exports(ledger).check_relation(run, census.edges)


def _check_relations(setting: str, named: Iterable[str], ledger: Ledger, census: Census) -> None:
    unknown = _lacking(census, named)
    # If earlier nights had the relation, its feed has failed, and that is for the checks to judge.
    for night in ledger.nights().values() if unknown else ():
        unknown = _lacking(night.census, unknown) if night.census else unknown
    if unknown:
        raise BadInputError(
            f"{setting} names {min(unknown)!r}, which the graph lacks; it has {list(census.edges)}"
        )


def _lacking(census: Census, relations: Iterable[str]) -> list[str]:
    return [name for name in relations if census.edges.keys().isdisjoint({name, short_name(name)})]
