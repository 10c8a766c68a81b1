"""The steps that turn tonight's rows into partitions: the index, the frame, the cut and the pack."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from graphquilt.dataflow import Lookup, every, joined, own, total
from graphquilt.dataflow.planning import in_runs
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.method import tuning
from graphquilt.pipeline import kept_cut
from graphquilt.pipeline.common import FrameVectors, Nodes, Owners
from graphquilt.pipeline.cut.assignment import Assigned, assign
from graphquilt.pipeline.cut.votes import Voted, first_vote, last_vote, price, vote, weigh
from graphquilt.pipeline.facts import Census
from graphquilt.pipeline.frame.recall import Recalled, recall
from graphquilt.pipeline.frame.seeds import apply_planes, fit_planes, settle_seeds, vote_on_seeds
from graphquilt.pipeline.frame.vectors import Linked, Round, blur, diffuse, link, settle, start_piece
from graphquilt.pipeline.held import keeps_holders
from graphquilt.pipeline.index.approval import approve
from graphquilt.pipeline.index.census import census
from graphquilt.pipeline.index.collect import Collected, collect_by_shard, forward
from graphquilt.pipeline.index.dated import Compared, compare_days, count_erased, merge_days
from graphquilt.pipeline.index.kept import survey_kept, take_stock
from graphquilt.pipeline.index.labels import Labels, Listed, list_labels
from graphquilt.pipeline.index.numbering import NodeCounts, Numbered, number
from graphquilt.pipeline.index.parse import parse
from graphquilt.pipeline.index.roll import identify
from graphquilt.pipeline.index.route import route
from graphquilt.pipeline.index.stale import drop_stale, find_erased, trace_erased
from graphquilt.pipeline.index.stamps import check_stamps, find_losses
from graphquilt.pipeline.meeting import Met, meet
from graphquilt.pipeline.pack.subgraphs import Packed, pack
from graphquilt.pipeline.publish.edges import SetAside, set_aside_by_shard
from graphquilt.pipeline.publish.exams import Chosen, set_exams
from graphquilt.pipeline.publish.members import Introduced, LastNight, introduce, read_last_night
from graphquilt.storage.blobs import BlobRef


class Partitioned(NamedTuple):
    """What training and publishing know of the graph."""

    listed: Listed
    numbered: Numbered
    stamps: BlobRef
    compared: Compared | None
    census: Census
    recalled: Recalled
    aside: SetAside
    packed: Packed
    chosen: Chosen
    neighbours: Met
    introduced: Introduced
    last_night: LastNight | None


def partition(spec: RunSpec) -> Partitioned:
    # Index: give every node a number, and bring its edges to its holder.
    listed, numbered, stamps, compared, held, recalled, take_census = _index(spec)

    # Cut and pack: give every node to one partition, with its arcs and all that is to be published of it.
    on_workers = spec.cache is not None and spec.cache.on_workers
    labels, sizes = listed.labels, every(numbered.size)
    packed: Packed
    aside: SetAside
    if isinstance(held, kept_cut.Revised):
        prices = price(sample=joined(held.sample))
        moved = kept_cut.assign(held.nodes, held.whereabouts, in_runs(held.arcs), held.bids, prices, labels)
        counts = take_census()  # All that follows waits for it.
        packed = aside = repacked = kept_cut.pack.stashing(on_workers)(
            sent=moved.moving,
            nodes=held.nodes,
            whereabouts=held.whereabouts,
            raw=held.arcs,
            owners=moved.owners,
            frame=recalled.frame,
            drawn=recalled.drawn,
            sizes=sizes,
            labels=labels,
        )
        carried = repacked.carried
    else:
        counts, carried = take_census(), None
        assigned, packed = _cut_anew(spec, numbered, held, recalled, labels)
        aside = set_aside_by_shard(nodes=held.nodes, raw=held.arcs, owners=assigned.owners, labels=labels)
    last_night = read_last_night.stashing(on_workers)(packed.whereabouts, carried) if spec.previous else None
    steady = last_night.told if last_night and spec.keeps_halo else None
    chosen = set_exams(found=joined(aside.tests), labels=labels)
    about = numbered.keys, numbered.degrees, numbered.history, numbered.last_ranks
    introduced = introduce(packed.enquiries, *about, steady, aside.ties)
    own_dated = aside.own_dated if spec.keeps_cut else None
    neighbours = meet(
        packed.enquired, introduced.told, aside.for_exams, own_dated, chosen.edges, chosen.held_out, labels
    )
    return Partitioned(
        listed,
        numbered,
        stamps,
        compared,
        counts,
        recalled,
        aside,
        packed,
        chosen,
        neighbours,
        introduced,
        last_night,
    )


def _index(
    spec: RunSpec,
) -> tuple[Listed, Numbered, BlobRef, Compared | None, Collected, Recalled, Callable[[], Census]]:
    """The new splits are read, and the cache has the edges of the others. Without it, every split is new."""
    has_times, has_new_erasures = spec.snapshot.has_times, spec.snapshot.has_new_erasures
    unaffected = None
    if has_new_erasures and spec.cache and not spec.cache.stale:
        erasures = joined(find_erased())
        unaffected = drop_stale(erasures, joined(trace_erased(erasures)))  # All that follows waits for it.
    parsed = parse()
    identities = identify() if spec.cache and not spec.cache.has_hashes else None
    stock = take_stock() if spec.cache else None
    kept = survey_kept(identities=identities, stock=stock) if stock else None
    listed = list_labels(new=every(parsed.labels))
    labels = listed.labels
    losses = find_losses(new=parsed.stamps, stock=stock) if spec.continues else None
    stamps = check_stamps(new=parsed.stamps, stock=stock)
    numbered = number(
        sent=parsed.keys,
        kept=kept.summaries if kept else None,
        losses=losses,
        rolls=kept.roll if kept else None,
        labels=labels,
        codes=listed.codes,
    )
    renumbered = numbered.renumbered if kept else None
    routed = route(edges=parsed.edges, replies=numbered.replies, own=parsed.labels, labels=labels)
    to_keep = identities if spec.keeps_hashes else None
    forwarded = forward(renumbered, to_keep, labels) if renumbered else None
    compared = excused = None
    if spec.snapshot.is_counted:
        merged = joined(merge_days(new=parsed.counts, stock=stock).by_table)
        compared = compare_days(labels=labels, merged=merged) if has_times else None
        excused = count_erased(labels=labels, merged=merged) if has_new_erasures or not has_times else None
    new_rows = compared.new_rows if compared and spec.follows else None
    approved = approve(labels, total(numbered.counts), excused, unaffected)
    held = (kept_cut.collect if spec.keeps_cut else collect_by_shard)(
        announced=numbered.announced,
        routed=routed.arcs,
        forwarded=forwarded,
        renumbered=renumbered if keeps_holders(spec) else None,
        identities=to_keep if keeps_holders(spec) else None,
        labels=labels,
    )
    recalled = recall(
        numbered.marked,
        numbered.keys,
        numbered.signed,
        numbered.history,
        every(numbered.size),
        new_rows,
        labels,
    )
    take_census = partial(
        census,
        approved,
        every(stamps),
        labels=labels,
        counts=total(numbered.counts),
        tonight=joined(numbered.imprints),
        last_night=joined(numbered.last_imprints),
        dated=compared.findings if compared else None,
        excused=excused,
        new_rows=new_rows,
        their_ends=joined(recalled.ends) if new_rows else None,
        new_edges=every(routed.fingerprints),
        kept_edges=every(kept.fingerprints) if kept else (),
    )
    return listed, numbered, stamps, compared, held, recalled, take_census


def _cut_anew(
    spec: RunSpec, numbered: Numbered, held: Collected, recalled: Recalled, labels: Labels
) -> tuple[Assigned, Packed]:
    sizes = every(numbered.size)
    weighed = weigh(nodes=held.nodes, raw=held.arcs, labels=labels, sizes=sizes)
    adjacency = weighed.adjacency
    terms = weighed.terms

    # Frame: embed the landmarks. Their vectors are the space into which every partition is rotated.
    linked = link(
        pairs=weighed.cooccurrences, before=own(recalled.frame), history=numbered.history, size=numbered.size
    )
    frame = _embed_landmarks(spec, linked, recalled.offered, counts=total(numbered.counts))

    # Cut: give every node to one partition.
    first = first_vote(
        nodes=held.nodes,
        adjacency=adjacency,
        terms=terms,
        wanted=weighed.wanted,
        seeds=frame.seeds,
        sizes=sizes,
    )
    voted: Voted = first
    for turn in range(2, tuning.VOTES):
        voted = vote(
            turn=turn,
            adjacency=adjacency,
            terms=terms,
            wanted=weighed.wanted,
            roles=first.roles,
            last=voted.own,
            others=voted.answers,
        )
    last = last_vote(
        adjacency=adjacency, terms=terms, roles=first.roles, last=voted.own, others=voted.answers
    )
    prices = price(sample=joined(last.sample))
    assigned = assign(held.nodes, held.whereabouts, adjacency, last.bids, prices)
    packed = pack(
        sent=assigned.members, frame=frame.vectors, drawn=recalled.drawn, links=linked.links, sizes=sizes
    )
    return assigned, packed


class _Frame(NamedTuple):
    """Both tables have a row for each landmark, which `look_up_landmarks` finds."""

    vectors: Lookup[FrameVectors]
    seeds: Lookup[Owners]
    """The partition in which each landmark starts."""


def _embed_landmarks(spec: RunSpec, linked: Linked, offered: Lookup[Nodes], counts: NodeCounts) -> _Frame:
    started = start_piece(links=linked.links, offered=offered, last_night=linked.last_night)
    piece = started.piece
    frame: Round = started
    if spec.continues:
        for _ in range(tuning.DIFFUSIONS_OF_NEWCOMERS):
            frame = settle(
                piece=piece, newcomers=started.newcomers, first=own(started.vectors), last=frame.coarse
            )
    else:
        for turn in range(2, tuning.DIFFUSIONS + 1):
            frame = diffuse(turn=turn, piece=piece, last=frame.coarse)

    # Divide the landmarks among the partitions, by a blurred copy of their vectors.
    blurred = frame
    for _ in range(tuning.BLURS):
        blurred = blur(piece=piece, last=blurred.coarse)
    planes = fit_planes(
        nodes=started.nodes, blurred=blurred.vectors, agreement=total(started.agreement), counts=counts
    )
    ballot = apply_planes(piece=piece, blurred=blurred.coarse, planes=planes)
    for turn in range(2, tuning.LANDMARK_VOTES + 1):
        ballot = vote_on_seeds(turn=turn, piece=piece, bids=ballot.bids, sample=joined(ballot.sample))
    seeds = settle_seeds(bids=own(ballot.bids), sample=joined(ballot.sample))
    return _Frame(frame.vectors, seeds)
