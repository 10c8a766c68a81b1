"""Makes room when etcd has filled its quota, after which it refuses all writes until its alarm is cleared."""

import logging
from contextlib import suppress
from typing import Final

from graphquilt.cluster.membership.admin import Admin
from graphquilt.errors import UnavailableError

log = logging.getLogger(__name__)

_FULL_SHARE: Final = 0.9


def make_room(member: Admin, quota_bytes: int) -> bool:
    """False if the catalog is still too full to be written."""
    if not (alarms := member.space_alarms()):
        return True
    with suppress(UnavailableError):  # Another member may have compacted this far already.
        member.compact()
    usage = member.usage()
    if usage.live_bytes > _FULL_SHARE * quota_bytes:
        return False
    if usage.file_bytes > _FULL_SHARE * quota_bytes:
        member.defragment()
    # Other members' alarms too, since they may have left the cluster. One that is still full raises it again.
    for alarm in alarms:
        member.clear_alarm(alarm)
    log.warning("the catalog was full, and dropping its old revisions has made room")
    return True
