"""Writing each [[output]] of the home for a night that has become current, and deleting the old ones."""

import time
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Final

from graphquilt.children import has_ended
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.home import Home
from graphquilt.home.outputs import NightlyOutput
from graphquilt.pin import connected
from graphquilt.published.export import removal
from graphquilt.published.export.options import place_named
from graphquilt.runs.exporting import nightly
from graphquilt.runs.exporting.outputs import Output, Outputs, latest_of
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.patience import patiently
from graphquilt.runs.records import RunRecord
from graphquilt.settings import InputSettings

if TYPE_CHECKING:
    from graphquilt.tabulating import How

_LAPSE_SECONDS: Final = 60


def deliver(home: Home, night: RunRecord, say: Callable[[str], None], how: "How") -> None:
    """It is safe to repeat. An output that fails stops no other, and its error is raised at the end."""
    if not home.config.output or night.step or not night.is_accepted:
        return
    failures: list[tuple[str, GraphquiltError]] = []
    with connected(Home(home.location)) as (ledger, _):
        records = patiently(partial(nightly.Nightly, home, ledger))
        for output in home.config.output:
            fault = f"its output {output.name} is unfinished"
            try:
                place = place_named(output.to, night.id)
                if not _is_done(home, ledger, output, night, place):
                    write = partial(_write, home, output, night, place, say, how)
                    _begin(records, output, night, place, write, partial(_stop_deposed, home, ledger, place))
                    say(f"wrote the output {output.name} to {place}")
                fault = f"the old outputs {output.name} are not all deleted"
                if output.keep:
                    pruned = patiently(partial(records.prune, output.name, output.keep))
                    for old in pruned.deleted:
                        say(f"deleted the output {output.name} in {old}")
                    for old, reason in pruned.spared.items():
                        say(f"warning: `keep` leaves the output {output.name} in {old}, because {reason}")
            except GraphquiltError as error:
                failures.append((f"{fault}: {error}", error))
    if failures:
        faults, (first, *_) = zip(*failures, strict=True)
        failure = GraphquiltError(
            f"run {night.id} is published, but {'; and '.join(faults)}. Repeat the command"
        )
        failure.exit_code = first.exit_code
        raise failure from first


def warn_of_missing(home: Home, ledger: Ledger, say: Callable[[str], None]) -> None:
    """After a rollback, which must not wait for any to be written."""
    if not (night := ledger.current()):
        return
    listed = nightly.listed(home, ledger)
    for output, _ in listed:
        if (output.space, output.state) == (night.space, "outdated") and not latest_of(
            listed, output.name, night
        ):
            say(f"warning: {why_outdated(home, output)}")
    for name in (each.name for each in home.config.output if not latest_of(listed, each.name, night)):
        say(f"warning: run {night.id} has no output {name}; `graphquilt promote {night.id}` writes it")


def why_outdated(home: Home, output: Output) -> str:
    again = f"`graphquilt promote {output.night}` writes it again"
    if not any(each.name == output.name for each in home.config.output):
        again = f"delete it, and {again if output.with_run and not output.step else 'repeat its command'}"
    return (
        f"{output.place} is no longer offered, as it may have erased nodes that a later output lacks: {again}"
    )


def _is_done(home: Home, ledger: Ledger, output: NightlyOutput, night: RunRecord, place: str) -> bool:
    """What is deleted or outdated is written again only if its night is current again."""
    listed = patiently(partial(nightly.listed, home, ledger))
    own = {
        each.output.state
        for each in listed
        if (each.output.name, each.output.space, each.output.place) == (output.name, night.space, place)
    }
    if own & {"deleted", "outdated"} and (current := patiently(ledger.current)) and current.id != night.id:
        return True
    return "complete" in own and removal.is_complete(place)


def _begin(
    records: nightly.Nightly,
    output: NightlyOutput,
    night: RunRecord,
    place: str,
    write: Callable[[], None],
    stop_deposed: Callable[[], None],
) -> None:
    """An earlier try cannot be finished if its exclusions, its options or the erased nodes have changed."""
    work = place_named(output.work, night.id) if output.kind == "groups" and output.work else ""
    begin = partial(patiently, partial(records.begin, output.name, output.kind, place, night, work))
    if output.keep:
        patiently(partial(records.make_room, place, night))
    begin()
    try:
        write()
    except UsageError:  # A worker's refusal does not say of what kind it is.
        patiently(stop_deposed)
        if not patiently(partial(records.clear, place, night)):
            raise
        begin()
        write()


def _stop_deposed(home: Home, ledger: Ledger, place: str) -> None:
    """A table is written in its command's turn. Once that has lapsed, any machine can tell it is dead."""
    from graphquilt.driver.election import leader

    def leads(writer: str) -> bool:
        return bool((found := leader(ledger.catalog)) and found.name == writer and not has_ended(writer))

    outputs, deadline = Outputs(ledger), time.monotonic() + _LAPSE_SECONDS
    for each in [] if home.cluster else outputs.recorded(place):
        output = each.output
        if (
            output.kind in ("recommend", "similar")
            and output.state == "writing"
            and not output.is_unstoppable
        ):
            while leads(output.writer) and time.monotonic() < deadline:
                time.sleep(1)
            if not leads(output.writer):
                outputs.change(each, state="stopped")


def _write(
    home: Home, output: NightlyOutput, night: RunRecord, place: str, say: Callable[[str], None], how: "How"
) -> None:
    from graphquilt.reader import Run  # Numba must not delay a night's task processes.

    with Run(home.location, night.id) as run:
        if output.kind == "vectors":
            options = output.model_dump(include={"relation", "format", "precision", "dimensions"})
            run.export(place, types=output.type or tuple(run.types), say=say, **options)
            return
        # The night's flags do not count, since `promote` has none.
        reading = Home(home.location).config.input.amended(
            output.column,
            getattr(output, "default", {}),
            **output.model_dump(include=set(InputSettings.model_fields)),
        )
        how = {**how, "approximate": output.approximate, "exact": output.exact or None, "reading": reading}
        if output.kind == "groups":
            options = output.model_dump(include={"seeds", "min_score", "min_degree", "work"})
            run.groups(output.type, out=place, **options, **how)
        else:
            table = run.recommend_all if output.kind == "recommend" else run.similar_all
            keys = {"among", "k", "only", "relation", "exclude_edges", "exclude_relation"}
            table(output.type, out=place, **output.model_dump(include=keys), **how)
