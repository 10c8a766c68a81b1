"""A large repair is shared among the workers, and the leader does whatever they leave undone."""

import asyncio
from unittest.mock import Mock

from graphquilt.errors import UnavailableError
from graphquilt.runs.maintenance import repair
from graphquilt.runs.maintenance.repair import BYTES_PER_WORKER, REPAIR_REQUEST, Repairer
from tests.runs.bench import ref


class Fleet:
    """Its workers are named after what they do."""

    def __init__(self, *names):
        self.slots, self.blobs = lambda: dict.fromkeys(names, 1), Mock()

    async def call(self, worker, request):
        if worker == "dies":
            raise UnavailableError("it went down")
        if worker == "hangs":
            await asyncio.Event().wait()
        return repair.answer(self.blobs, request.removeprefix(REPAIR_REQUEST))

    def shares(self):
        return [call.args[0] for call in self.blobs.repair.call_args_list]


def repaired_by_leader(fleet, refs):
    async def lead():
        leader = Mock(repair=lambda refs, deep: refs)
        return await asyncio.to_thread(Repairer(leader, fleet).repair, refs)

    return asyncio.run(lead())


def large_blobs(count):
    return [ref("train", number)._replace(size=BYTES_PER_WORKER) for number in range(count)]


def test_each_blob_of_a_large_repair_goes_to_one_worker_and_a_small_one_needs_none():
    fleet, refs = Fleet("a", "b", "c"), large_blobs(6)
    repaired_by_leader(fleet, refs)
    repaired_by_leader(fleet, [ref("train")])
    assert [len(share) for share in fleet.shares()] == [2, 2, 2]
    assert sorted(ref for share in fleet.shares() for ref in share) == refs


def test_the_leader_checks_every_blob_whatever_becomes_of_the_workers(monkeypatch):
    monkeypatch.setattr(repair, "SETUP_SECONDS", 0)
    monkeypatch.setattr(repair, "SLOWEST_BYTES_PER_SECOND", 1e12)
    for fleet in (Fleet(), Fleet("dies", "hangs")):
        assert repaired_by_leader(fleet, large_blobs(2)) == large_blobs(2)
