"""The steps that score the trained vectors, and publish them."""

from typing import NamedTuple

from graphquilt.dataflow import every, joined, total
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.method.bias import Ranking
from graphquilt.pipeline.facts import Holdout
from graphquilt.pipeline.plan.graph import Partitioned
from graphquilt.pipeline.plan.training import Embedded
from graphquilt.pipeline.publish.contests import Described
from graphquilt.pipeline.publish.edges import SetAside
from graphquilt.pipeline.publish.exams import draft_questions
from graphquilt.pipeline.publish.inspection import inspect
from graphquilt.pipeline.publish.judges import choose_judges, slice_judges
from graphquilt.pipeline.publish.manifest import Concluded, write_manifest
from graphquilt.pipeline.publish.posing import pose_questions
from graphquilt.pipeline.publish.rivals import Ranked, rank_targets
from graphquilt.pipeline.publish.scoring import score
from graphquilt.pipeline.publish.turning import turn_back
from graphquilt.pipeline.publish.unsold import hear_judges
from graphquilt.pipeline.publish.vectors import publish, write_directory, write_queries


class Examined(NamedTuple):
    aside: SetAside
    described: Described
    ranked: Ranked
    ranking: Ranking
    holdout: Holdout


def examine(spec: RunSpec, graph: Partitioned, embedded: Embedded) -> Examined:
    """Fit the bias on some of the held-out edges, and measure the recall of the others."""
    labels, night = graph.listed.labels, graph.listed.night
    addresses = graph.introduced.addresses
    finished, proposals = embedded.finished, embedded.proposals

    aside, chosen, described = graph.aside, graph.chosen, graph.neighbours

    drafted = draft_questions(
        edges=chosen.edges,
        ends=joined(described.ends),
        totals=joined(described.totals),
        spread=joined(described.spread),
        earlier=joined(aside.latest_before),
        last_night=joined(graph.recalled.for_forecast),
        addresses=addresses,
        labels=labels,
        proposals=proposals,
        night=night,
    )
    questions = pose_questions(
        edges=chosen.edges,
        exams=drafted.exams,
        traits=drafted.traits,
        draft=drafted.draft,
        earlier=drafted.earlier,
        last_night=drafted.last_night,
        finished=finished,
    )
    ranked = rank_targets(
        exams=drafted.exams,
        questions=joined(questions),
        entrants=described.entrants,
        ties=described.ties,
        finished=finished,
        own=described.members,
        recent=described.popularity,
        labels=labels,
    )
    scored = score(
        exams=drafted.exams,
        edges=chosen.edges,
        traits=drafted.traits,
        questions=joined(questions),
        rivals=joined(ranked.rivals),
        size=chosen.size,
        labels=labels,
    )
    return Examined(aside, described, ranked, scored.ranking, scored.holdout)


def conclude(spec: RunSpec, graph: Partitioned, embedded: Embedded, examined: Examined) -> Concluded:
    """Each partition writes its vectors, each shard says where they are, and a manifest names it all."""
    listed, numbered, stamps, compared, counts = graph[:5]
    packed, introduced, last_night = graph.packed, graph.introduced, graph.last_night
    addresses = introduced.addresses
    labels, night = listed.labels, listed.night
    finished, proposals = embedded.finished, embedded.proposals
    aside, described, ranked, ranking, holdout = examined

    turn = None
    if spec.is_turned:
        turn = turn_back(joined(graph.recalled.for_turning), addresses, finished)
    judges = choose_judges(
        volunteers=joined(numbered.volunteers),
        catalogues=joined(numbered.catalogues),
        past=joined(aside.past_of_volunteers),
        latest=joined(aside.latest_of_volunteers),
        addresses=addresses,
        finished=finished,
        labels=labels,
    )
    sliced = slice_judges(judges)
    published = publish(
        own=described.members,
        keys=described.keys,
        finished=finished,
        placed=ranked.placed,
        cells=ranked.cells,
        turn=turn,
        recent=described.popularity,
        drift=last_night.drift if last_night else None,
        judges=joined(sliced),
        ranking=ranking,
        labels=labels,
    )
    queries = None
    if embedded.leanings:
        queries = write_queries(finished, ranked.placed, ranked.cells, turn, embedded.leanings, addresses)
    directory = write_directory(
        listings=ranked.listings,
        owners=introduced.owners,
        keys=numbered.keys,
        degrees=numbered.degrees,
        signed=numbered.signed,
        imprints=numbered.imprints,
        labels=labels,
    )
    vectors = every(published.vectors)
    inspected = inspect(
        everyones=every(packed.probes),
        addresses=addresses,
        places=ranked.places,
        vectors=vectors,
    )
    return write_manifest(
        keys=every(directory.keys),
        nodes=every(published.nodes),
        vectors=vectors,
        degrees=every(directory.degrees),
        signatures=every(directory.signatures),
        stamps=every(stamps),
        queries=every(queries) if queries else None,
        memories=every(embedded.memory),
        memory_rows=every(published.memory_rows),
        turn=turn,
        popularity=every(directory.popularity),
        ranking=ranking,
        judges=judges,
        needs=joined(hear_judges(tried=published.tried)),
        catalogues=joined(numbered.catalogues),
        likeness=total(published.likeness),
        trained=total(embedded.facts),
        census=counts,
        row_sample=compared.counts if compared else None,
        holdout=holdout,
        labels=labels,
        times=listed.times,
        statistics=total(packed.size),
        inspected=total(inspected),
        damage=total(published.damage),
        proposals=proposals,
        night=night,
        last_axes=listed.last_axes if spec.previous else None,
    )
