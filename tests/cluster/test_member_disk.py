"""What a member learns from its witnesses as it starts."""

import pytest

from graphquilt.cluster import reports
from tests.cluster.members import MEMBERS, A, B, C, members
from tests.local_cluster import LocalCluster, eventually

__all__ = ["members"]


@pytest.mark.parametrize("host", ["999.0.0.1", "a..b"])
def test_nobody_answers_at_a_host_that_cannot_exist(idle_cluster: LocalCluster, host: str) -> None:
    node = idle_cluster.description.node(A).model_copy(update={"host": host})
    assert not reports.ask(idle_cluster.home, [node])


def test_a_member_that_has_rejoined_is_ready_only_once_its_witnesses_could_vouch_for_it(
    members: LocalCluster,
) -> None:
    members.kill(A)
    members.wipe(A)
    members.start(A)
    eventually(lambda: (report := members.report(A)) and not report.waiting)
    members.kill(*MEMBERS)
    members.start(A, B, C)
    members.wait_until_ready(A, B, C)
