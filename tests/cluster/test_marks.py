"""Heads, marks, and a witness's record of them."""

import json
from pathlib import Path

import pytest

from graphquilt.cluster.marks import Head, Mark, highest_head
from graphquilt.cluster.membership.witnesses import Witness


def test_no_flipped_bit_makes_a_head_pass_for_another() -> None:
    """A number that had grown would be marked, and the member could then never be replaced."""
    value = (head := Head(1234, "00ff")).encode()
    assert Head.parse(value) == head
    for place in range(8 * len(value)):
        flipped = (int.from_bytes(value) ^ 1 << place).to_bytes(len(value))
        assert Head.parse(flipped) == Head()


@pytest.mark.parametrize(
    ("head", "serial", "is_taken"),
    [
        ((5, "a"), 8, True),
        ((6, "b"), 0, True),
        ((5, "a"), 6, False),
        ((5, "b"), 9, False),
        ((4, "b"), 9, False),
    ],
)
def test_a_witness_keeps_its_record_if_a_mark_goes_back(tmp_path: Path, head, serial, is_taken) -> None:
    first, second = Mark("m0", "epoch", Head(5, "a"), 7), Mark("m0", "epoch", Head(*head), serial)
    Witness(tmp_path, {}, list).hear(json.dumps(first).encode())
    reply = Witness(tmp_path, {}, list).hear(json.dumps(second).encode())
    kept = second if is_taken else first
    assert (json.loads(reply), Witness(tmp_path, {}, list).marks()) == (json.loads(json.dumps(kept)), [kept])


def test_of_rival_heads_the_highest_is_that_which_more_members_have_marked_or_else_neither() -> None:
    ours, theirs = Head(5, "a"), Head(5, "b")
    marks = [Mark("m0", "epoch", ours), Mark("m0", "epoch", theirs), Mark("m1", "epoch", ours)]
    assert highest_head([*marks, Mark("m2", "epoch", Head(4, "c"))]) == ours
    disputed = highest_head([*marks, Mark("m2", "epoch", theirs)])
    assert not ours.includes(disputed)
    assert not theirs.includes(disputed)
    assert highest_head([]) == Head()


@pytest.mark.parametrize(
    ("own", "heard_from", "epoch"),
    [("c-2-b", "", "c-2-b"), ("", "ours:1", "c-2-b"), ("", "a-copy:1", "c-1-a")],
)
def test_a_witness_refuses_an_earlier_epoch_unless_only_a_copy_has_left_it(
    tmp_path: Path, own: str, heard_from: str, epoch: str
) -> None:
    witness = Witness(tmp_path, {"m1": "ours:1"}, lambda: [own])
    witness.hear(json.dumps(Mark("m1", "c-2-b", address=heard_from)).encode())
    assert Mark(*json.loads(witness.hear(json.dumps(Mark("m0", "c-1-a")).encode()))).epoch == epoch


def test_a_mark_names_no_file_outside_the_witnesses_folder(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="expected the names"):
        Witness(tmp_path / "node", {}, list).hear(json.dumps(Mark("m0", "../..")).encode())
    assert not any(tmp_path.iterdir())
