"""Promise 5: a partition that does not align is retrained, then re-cut, and then the run is refused."""

import re
from unittest import mock

import numpy as np
import pytest

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.kernels.quantization import decode, encode
from graphquilt.method import gate, starts
from graphquilt.method.subgraph import Anchors
from graphquilt.pipeline.frame import anchors as anchor_steps
from graphquilt.pipeline.frame import recall
from graphquilt.pipeline.frame import vectors as frame_steps
from graphquilt.pipeline.train import alone
from graphquilt.settings import InputSettings, RunSettings
from graphquilt.tools.synth import writing
from graphquilt.tools.synth.recipe import Recipe
from support.damages import DAMAGES, MISHAPS, SPOILS, after_training, first_error, mean_cosine
from support.inprocess import prepare, run
from support.shapes import SHAPES, communities, dense_noise, edge_table, node_table, star, write_graph
from tests.pipeline import probes
from tests.pipeline.embedding import by_id, embed, nearest

THRESHOLD = RunSettings().max_alignment_error
EDGES = edge_table(*communities(3000, degree=10))


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    return embed(tmp_path_factory.mktemp("sound"), EDGES, shards=2, partitions=2)


def next_night(sound, folder, **stop):
    """A tenth of the nodes have gained two edges, so that a continued night has nodes to train."""
    active = np.arange(0, 3000, 10).repeat(2)
    graph = write_graph(folder, EDGES, edge_table(active, active + np.tile([3, 7], 300)))
    spec = RunSpec(
        snapshot=take_snapshot(str(graph), sound.blobs, "input", InputSettings()),
        settings=sound.spec.settings,
        previous=sound.manifest,
    )
    tonight = run(spec, sound.blobs, **stop)
    assert tonight.spec.continues
    return tonight


def without_seals():
    """They would show any wrong frame vector, and so hide what the held-out anchors can."""
    return mock.patch.object(gate, "_has_wrong_anchors", return_value=False)


def test_sound_partitions_pass_at_once_and_by_far(sound):
    assert all(error < THRESHOLD / 2 for [error] in sound.facts("train", "errors"))


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_broken_partition_fails_every_attempt_and_is_never_saved(sound, damage):
    with DAMAGES[damage]():
        last = sound.perform("train", 1)
    assert last.refusal
    assert not last.blobs
    assert min(last.facts["errors"]) > 0.9


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_broken_partition_fails_on_a_continued_night_too(sound, tmp_path, damage):
    tonight = next_night(sound, tmp_path, before="train")
    assert first_error(tonight, 0) < THRESHOLD
    with DAMAGES[damage]():
        assert first_error(tonight, 0) > THRESHOLD


def test_the_held_out_anchors_alone_show_scrambled_anchors(sound, tmp_path):
    continued = next_night(sound, tmp_path, before="train")
    with DAMAGES["scrambled anchors"](), without_seals():
        assert all(first_error(night, 0) > THRESHOLD for night in (sound, continued))


def test_a_partition_fails_if_two_of_its_anchors_were_looked_up_under_each_others_names(sound):
    look_up = anchor_steps.look_up_landmarks

    def swapping(frame, landmarks, sizes):
        return look_up(frame, np.r_[landmarks[1::-1], landmarks[2:]], sizes)

    with mock.patch.object(anchor_steps, "look_up_landmarks", swapping):
        assert run(sound.spec, sound.blobs, until="train").refusal


@pytest.mark.parametrize("spoil", SPOILS)
@pytest.mark.parametrize("recut", [False, True])
def test_a_continued_night_is_refused_if_its_frame_is_wrong_at_the_source(sound, spoil, recut):
    last_codes = recall.last_codes

    def spoiled(*given):
        return encode(SPOILS[spoil](decode(last_codes(*given))))

    spec = sound.spec.model_copy(update={"previous": sound.manifest, "recut": recut})
    with mock.patch.object(recall, "last_codes", spoiled):
        assert "does not align" in run(spec, sound.blobs, until="train").refusal


FRAME_SPOILS = SPOILS | {"two directions": lambda vectors: vectors * (np.arange(vectors.shape[1]) < 2)}


@pytest.mark.parametrize("spoil", FRAME_SPOILS)
@pytest.mark.parametrize("step", ["start_piece", "diffuse-2", "diffuse-5"])
def test_a_fresh_night_is_refused_if_its_frame_is_wrong_at_the_source(sound, spoil, step):
    write = frame_steps._write_round

    def spoiled(task, piece, vectors):
        return write(task, piece, FRAME_SPOILS[spoil](vectors))

    with mock.patch.object(frame_steps, "_write_round", spoiled):
        night = sound.again(step, until=step)
    assert "the frame does not follow the landmarks' links" in night.finish().refusal


def test_a_frame_that_goes_wrong_once_is_made_again(sound, monkeypatch):
    write = frame_steps._write_round

    def spoiled(task, piece, vectors):
        monkeypatch.undo()
        return write(task, piece, FRAME_SPOILS["two directions"](vectors))

    monkeypatch.setattr(frame_steps, "_write_round", spoiled)
    assert not sound.again("diffuse-5", until="pack").refusal
    assert frame_steps._write_round is write


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(("nodes", "nodes_per_landmark"), [(12, None), (1000, None), (3000, 1000)])
def test_the_frame_of_a_graph_of_any_shape_passes(tmp_path, shape, nodes, nodes_per_landmark):
    edges = edge_table(*SHAPES[shape](nodes))
    assert embed(tmp_path, edges, nodes_per_landmark=nodes_per_landmark, until="diffuse-5").refusal is None


@pytest.mark.parametrize("shape", ["pairs", "chain", "islands", "stars"])
def test_the_gate_is_not_blind_where_landmarks_seldom_meet(tmp_path, shape):
    packed = embed(tmp_path, edge_table(*SHAPES[shape](5000)), partitions=4, before="train")
    for damage in DAMAGES.values():
        with damage():
            assert first_error(packed, 0) > THRESHOLD


def test_a_partition_that_has_turned_away_from_its_neighbours_fails_though_its_own_anchors_agree(sound):
    with MISHAPS["own nodes rotated"]():
        assert first_error(sound, 0) > THRESHOLD


@pytest.mark.parametrize("shape", ["pairs", "chain", "grid"])
def test_noise_fails_in_a_graph_with_so_few_anchors_that_a_rotation_fits_it_to_the_frame(tmp_path, shape):
    packed = embed(tmp_path, edge_table(*SHAPES[shape](100)), partitions=1, before="train")
    assert first_error(packed, 0) < THRESHOLD
    with DAMAGES["noise"]():
        assert first_error(packed, 0) > THRESHOLD


def test_a_dense_partition_whose_cut_edges_are_all_noise_passes_a_continued_night_by_far(tmp_path):
    first = embed(tmp_path, edge_table(*communities(10_000, degree=100, mixing=0.05)), partitions=2)
    tonight = run(first.spec.model_copy(update={"previous": first.manifest}), first.blobs, until="train")
    assert all(error < 0.6 for [error] in tonight.facts("train", "errors"))


def test_a_partition_that_has_turned_as_a_whole_is_saved_the_right_way_round(sound):
    def turn(_, vectors):
        vectors[:] = SPOILS["rotated"](vectors)

    with after_training(turn)():
        turned = sound.perform("train", 0)
    assert mean_cosine(sound, turned, sound.results["train"][0]) > 0.95


def test_the_targets_of_held_out_anchors_decide_the_error_and_not_one_bit_of_the_vectors(sound):
    def with_wrong_targets(anchors):
        frame = decode(anchors.codes)
        frame[anchors.held_out] = SPOILS["noise"](frame[anchors.held_out])
        return frame

    with mock.patch.object(Anchors, "frame", property(with_wrong_targets)), without_seals():
        [misled, _] = sound.again("train", until="train", max_alignment_error=100).results["train"]
    assert misled.facts["errors"][0] > THRESHOLD
    assert misled.blobs["vectors"].digest == sound.results["train"][0].blobs["vectors"].digest


def test_a_continued_nights_controls_do_not_know_their_targets_and_fail_a_bad_trainer(sound, tmp_path):
    tonight = next_night(sound, tmp_path, until="train")
    assert min(tonight.facts("train", "held_out_anchors")) == 64
    start, cosines = starts.from_frame, []

    def watching(subgraph, *given, **named):
        trainee, anchors = start(subgraph, *given, **named), subgraph.anchors
        cosines.extend(
            (trainee.model.vectors(anchors.held_out_rows) * anchors.frame[anchors.held_out]).sum(1)
        )
        return trainee

    def spoil_held_out(piece, vectors):
        vectors[piece.anchors.held_out_rows] = SPOILS["noise"](vectors[piece.anchors.held_out_rows])

    with mock.patch.object(starts, "from_frame", watching), after_training(spoil_held_out)():
        assert first_error(tonight, 0) > THRESHOLD
    assert max(cosines) < 0.95


def test_a_recut_partition_fails_if_only_one_half_is_broken(sound):
    def spoil_one_half(half, vectors):
        if 0 in half.owned:
            vectors[:] = SPOILS["noise"](vectors)

    with mock.patch.object(alone, "ATTEMPTS", alone.ATTEMPTS[-1:]):
        assert not sound.perform("train", 0).refusal
        with after_training(spoil_one_half)():
            assert sound.perform("train", 0).refusal


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_one_number_that_is_not_finite_fails_a_partition(sound, value):
    def spoil(piece, vectors):
        vectors[np.setdiff1d(piece.owned, piece.anchors.rows)[-1], 5] = value

    with after_training(spoil)():
        assert first_error(sound, 0) > THRESHOLD


def test_a_refusal_gives_the_partition_its_errors_the_threshold_and_what_was_tried(sound):
    refused = sound.again("train", effort=0)
    assert re.fullmatch(
        r"partition 0 does not align: its alignment error was [\d.]+ after training, "
        rf"[\d.]+ after retraining, [\d.]+ after re-cutting, and the threshold is {THRESHOLD}",
        refused.refusal,
    )
    assert "write_manifest" not in refused.results


def test_retraining_rescues_a_partition_that_was_trained_too_briefly(tmp_path):
    done = embed(tmp_path, EDGES, partitions=1, effort=0.04)
    [(trained, retrained)] = done.facts("train", "errors")
    assert trained > THRESHOLD > retrained
    asking = np.arange(0, 3000, 11)
    assert np.mean(nearest(by_id(done)[0], asking) // 100 == asking // 100) > 0.9


@pytest.mark.parametrize(
    ("edges", "nodes", "threshold"), [(dense_noise(20_000), 2000, 0.3), (dense_noise(10_000), 1000, 0.3)]
)
def test_only_recutting_rescues_a_partition_whose_edges_are_noise_that_scatters_its_anchors(
    tmp_path, edges, nodes, threshold
):
    with mock.patch.object(gate, "align", wraps=gate.align) as align:
        done = embed(tmp_path, edge_table(*edges), partitions=1, max_alignment_error=threshold)
    [(trained, retrained, recut)] = done.facts("train", "errors")
    assert min(trained, retrained) > threshold > recut
    assert len(np.unique(by_id(done)[0], axis=0)) == nodes

    # Fixing the anchors would lower the error even without a cut, so check that there were two pieces.
    _, _, one_half, other_half = (call.args[0].owned for call in align.call_args_list)
    assert sorted([*one_half, *other_half]) == list(range(nodes))
    assert min(len(one_half), len(other_half)) > nodes / 3


def test_a_recut_on_a_continued_night_saves_both_halves_where_training_would_have(sound, tmp_path):
    tonight = next_night(sound, tmp_path, until="train")
    with mock.patch.object(alone, "ATTEMPTS", alone.ATTEMPTS[-1:]):
        recut = tonight.perform("train", 0)
    assert mean_cosine(tonight, recut, tonight.results["train"][0]) > 0.9


def test_a_large_star_is_not_refused_though_nothing_tells_its_leaves_apart(tmp_path):
    done = embed(tmp_path, edge_table(*star(150_000)), partitions=2, until="train", effort=0.3)
    assert all(error < THRESHOLD for [error] in done.facts("train", "errors"))


def around_hubs(hubs, edges_each=16):
    """Small communities, whose members also have edges to a few hubs that belong nowhere."""
    members = np.arange(4000).repeat(edges_each)
    to_hubs = np.stack([members, 4000 + np.random.default_rng(0).integers(hubs, size=len(members))])
    return np.hstack([communities(4000, size=50), to_hubs])


@pytest.mark.parametrize("shape", ["hubs", "few_stars", "biclique"])
def test_a_turned_partition_fails_though_its_few_anchors_are_all_hubs(tmp_path, shape):
    edges = around_hubs(16) if shape == "hubs" else SHAPES[shape](4000)
    packed = embed(tmp_path, edge_table(*edges), partitions=4, nodes_per_landmark=250, until="train")
    assert packed.refusal is None
    with DAMAGES["rotated but for anchors"]():
        assert all(packed.perform("train", partition).refusal for partition in range(4))


@pytest.mark.parametrize("seed", [0, 1, 2])
def test_hubs_that_belong_nowhere_fail_no_sound_partition_and_still_show_a_turned_one(tmp_path, seed):
    """A node has one edge in ten to a hub, and is hardly nearer to it than to any other."""
    members = np.arange(6000).repeat(3)
    to_hubs = np.stack([members, 6000 + np.random.default_rng(0).integers(12, size=len(members))])
    edges = np.hstack([communities(6000, size=200, degree=30, mixing=0.02), to_hubs])
    done = embed(tmp_path, edge_table(*edges), partitions=4, nodes_per_landmark=500, seed=seed, until="train")
    assert all(len(errors) == 1 for errors in done.facts("train", "errors"))
    with MISHAPS["own nodes rotated"]():
        assert all(first_error(done, partition) > THRESHOLD for partition in range(4))


def test_hubs_that_the_frame_itself_cannot_place_do_not_get_a_night_refused(tmp_path):
    first = embed(tmp_path, edge_table(*around_hubs(56)), partitions=4, nodes_per_landmark=70)
    second = run(first.spec.model_copy(update={"previous": first.manifest}), first.blobs, until="train")
    assert second.refusal is None


@pytest.mark.parametrize(("hubs", "nodes_per_landmark"), [(8, 70), (56, 20)])
def test_landmarks_that_are_linked_by_chance_fail_no_continued_night_and_still_show_damage(
    tmp_path, hubs, nodes_per_landmark
):
    edges = edge_table(*around_hubs(hubs))
    first = embed(tmp_path, edges, partitions=2, nodes_per_landmark=nodes_per_landmark)
    second = run(first.spec.model_copy(update={"previous": first.manifest}), first.blobs, until="train")
    assert all(errors[0] < THRESHOLD / 2 for errors in second.facts("train", "errors"))
    for damage in DAMAGES.values():
        with damage():
            assert first_error(second, 0) > THRESHOLD


def test_a_crowd_that_shares_a_few_hubs_is_not_refused_for_a_few_edges_within_it(tmp_path):
    edges = edge_table(*SHAPES["biclique"](1500), dst_type="b"), edge_table(*SHAPES["tree"](60))
    first = embed(tmp_path, *edges, partitions=3)
    second = run(first.spec.model_copy(update={"previous": first.manifest}), first.blobs, until="train")
    assert all(errors[0] < THRESHOLD / 2 for errors in second.facts("train", "errors"))
    for damage in ("untrained", "noise", "noise but for anchors", "rotated but for anchors"):
        with DAMAGES[damage]():
            assert all(first_error(second, partition) > THRESHOLD for partition in range(3))


def crowd(nodes, edges_within, seed):
    within = np.random.default_rng(seed).integers(nodes, size=(2, edges_within))
    return edge_table(*SHAPES["biclique"](nodes), dst_type="b"), edge_table(*within)


def test_a_crowd_that_is_only_a_loose_clump_is_not_refused_and_still_shows_damage(tmp_path):
    first = embed(tmp_path, *crowd(1500, 150, seed=0), partitions=3)
    second = run(first.spec.model_copy(update={"previous": first.manifest}), first.blobs, until="train")
    assert all(errors[0] < 0.6 for errors in second.facts("train", "errors"))
    for damage in DAMAGES.values():
        with damage():
            assert all(first_error(second, partition) > THRESHOLD for partition in range(3))


@pytest.mark.parametrize("seed", [6, 11])
def test_the_first_night_of_a_small_crowd_is_not_refused_and_still_shows_damage(tmp_path, seed):
    done = embed(tmp_path, *crowd(300, 20, seed), partitions=4, until="train")
    assert done.refusal is None
    with DAMAGES["scrambled anchors"]():
        assert done.again("train", until="train").refusal


def test_a_clump_is_no_excuse_for_scrambled_anchors_if_arcs_tie_them_to_each_other(tmp_path):
    first = embed(tmp_path, *crowd(6000, 100, seed=1), partitions=3)
    second = run(first.spec.model_copy(update={"previous": first.manifest}), first.blobs, until="train")
    assert second.refusal is None
    with DAMAGES["scrambled anchors"]():
        assert any(first_error(second, partition) > THRESHOLD for partition in range(3))


def test_every_partition_of_a_crowds_continued_night_fails_if_its_anchors_are_scrambled(tmp_path):
    first = embed(tmp_path, *crowd(1500, 150, seed=0), partitions=3)
    second = run(first.spec.model_copy(update={"previous": first.manifest}), first.blobs, until="train")
    with DAMAGES["scrambled anchors"]():
        assert all(first_error(second, partition) > THRESHOLD for partition in range(3))


def test_a_crowd_is_published_though_few_of_its_held_out_anchors_have_arcs_to_others(tmp_path):
    rng = np.random.default_rng(2)
    within = edge_table(rng.integers(0, 1500, 200), rng.integers(0, 1500, 200))
    to_hubs = np.stack([np.arange(1500).repeat(12), np.tile(np.arange(12), 1500)])
    previous = None
    for night in range(2):
        some = edge_table(*to_hubs[:, rng.choice(18_000, 12_600, replace=False)], dst_type="b")
        graph = write_graph(tmp_path / f"night-{night}", some, within)
        done = run(*prepare(graph, tmp_path / "blobs", previous, "full", partitions=3, seed=2))
        assert done.refusal is None
        previous = done.manifest


def test_a_night_is_published_though_many_leaves_of_a_few_hubs_form_communities(tmp_path):
    leaves = np.arange(6000, 10_000)
    before = edge_table(*communities(6000, degree=20)), edge_table(leaves, leaves % 3 * 100)
    last = run(*prepare(write_graph(tmp_path / "before", *before), tmp_path / "blobs"))
    members = leaves.repeat(16)
    fellows = members // 100 * 100 + np.random.default_rng(0).integers(100, size=len(members))
    graph = write_graph(tmp_path / "tonight", *before, edge_table(members, fellows))
    if last.refusal or run(*prepare(graph, tmp_path / "blobs")).refusal:
        pytest.fail("a fresh night was refused")
    tonight = run(*prepare(graph, tmp_path / "blobs", last.manifest))
    assert tonight.refusal is None
    asking = leaves[::11]
    assert np.mean(nearest(by_id(tonight)[0], asking) // 100 == asking // 100) > 0.95


def test_a_frame_of_one_or_two_directions_fails_no_sound_partition_and_still_shows_a_turned_one(tmp_path):
    edges = edge_table(*SHAPES["noise"](1000))
    done = embed(tmp_path, edges, partitions=1, nodes_per_landmark=200, seed=7, until="train")
    assert done.facts("train", "errors")[0][0] < THRESHOLD
    with DAMAGES["rotated but for anchors"]():
        assert first_error(done, 0) > THRESHOLD


def test_a_sound_graph_is_published_though_its_only_landmarks_are_a_few_hubs(tmp_path):
    edges = edge_table(*around_hubs(56))
    assert embed(tmp_path, edges, partitions=4, nodes_per_landmark=1000, until="train").refusal is None


def test_a_partition_fails_if_its_few_anchors_are_scrambled(tmp_path):
    packed = embed(
        tmp_path, edge_table(*communities(3000)), partitions=4, nodes_per_landmark=200, before="train"
    )
    with DAMAGES["scrambled anchors"]():
        assert first_error(packed, 1) > THRESHOLD


@pytest.mark.parametrize("nodes_per_landmark", [100, 400, 1000])
@pytest.mark.parametrize("hubs", [False, True])
def test_every_damage_shows_on_either_night_however_few_the_landmarks(tmp_path, hubs, nodes_per_landmark):
    edges = edge_table(*(around_hubs(100, edges_each=4) if hubs else communities(4000)))
    first = embed(tmp_path, edges, partitions=2, nodes_per_landmark=nodes_per_landmark)
    second = run(first.spec.model_copy(update={"previous": first.manifest}), first.blobs, until="train")
    for night in (first, second):
        assert all(error < THRESHOLD for [error] in night.facts("train", "errors"))
        frame = probes.anchors_of(night, 0).frame
        for name, damage in DAMAGES.items():
            if name == "scrambled anchors" and (frame @ frame.T).min() > 0.99:
                continue  # They all have one vector, so a scramble changes nothing.
            with damage():
                assert first_error(night, 0) > THRESHOLD, name


@pytest.mark.parametrize("shape", ["tree", "grid", "few_stars"])
@pytest.mark.parametrize("seed", range(3))
def test_a_partition_passes_at_once_though_the_frame_reaches_few_of_its_nodes(tmp_path, shape, seed):
    edges = edge_table(*SHAPES[shape](3000))
    done = embed(tmp_path, edges, partitions=2, nodes_per_landmark=1000, seed=seed, until="train")
    assert all(len(errors) == 1 for errors in done.facts("train", "errors"))


def test_a_recut_rescues_a_partition_with_few_anchors_that_was_trained_until_it_forgot_its_start(tmp_path):
    edges = edge_table(*around_hubs(56))
    done = embed(tmp_path, edges, partitions=1, nodes_per_landmark=1000, effort=176 / 6, until="train")
    [(trained, retrained, recut)] = done.facts("train", "errors")
    assert min(trained, retrained) > THRESHOLD > recut


def test_a_recut_does_not_pass_because_its_halves_are_too_small_to_probe(tmp_path):
    packed = embed(tmp_path, edge_table(*SHAPES["pairs"](40)), partitions=1, before="train")
    assert not packed.perform("train", 0).refusal
    with DAMAGES["noise"]():
        assert packed.perform("train", 0).refusal


def three_nights(folder, graphs, **settings):
    previous = None
    for graph in graphs:
        done = run(*prepare(graph, folder / "blobs", previous, **settings))
        assert done.refusal is None
        previous = done.manifest


@pytest.mark.parametrize("shape", ["star", "biclique"])
@pytest.mark.parametrize(("nodes", "unsold", "seed"), [(1000, 3000, 1), (2000, 4000, 0)])
def test_nodes_without_edges_do_not_get_a_star_refused(tmp_path, shape, nodes, unsold, seed):
    graph = write_graph(tmp_path, edge_table(*SHAPES[shape](nodes)), node_table(10**7 + np.arange(unsold)))
    first = run(*prepare(graph, tmp_path / "blobs", partitions=4, seed=seed))
    second = run(*prepare(graph, tmp_path / "blobs", first.manifest, partitions=4, seed=seed))
    assert second.refusal is None


@pytest.mark.parametrize("seed", [0, 1])
def test_a_catalogue_of_unsold_products_does_not_get_a_market_refused(tmp_path, seed):
    graph = tmp_path / "market"
    writing.write_graph(graph, Recipe(edges=50_000, seed=1), 1)
    write_graph(graph, node_table(10**7 + np.arange(40_000), "product"))
    three_nights(tmp_path, [graph] * 3, partitions=16, seed=seed)


def test_a_tiny_market_whose_vectors_are_all_alike_is_not_refused(tmp_path):
    graphs = [tmp_path / f"night-{night}" for night in range(3)]
    for night, graph in enumerate(graphs):
        writing.write_graph(graph, Recipe(edges=2000, night=night), 1)
    three_nights(tmp_path, graphs)
