"""Which user of this machine is at the other end of a connection. Linux tells that through sock_diag(7)."""

import os
import socket
import struct
from typing import Final

_NETLINK_SOCK_DIAG, _BY_FAMILY, _IS_A_REQUEST, _ALL = 4, 20, 1, 0xFFFFFFFF
_REQUEST: Final = struct.Struct("=IHH8xBB2xI4s16s16s4xII")
"""A netlink header and `inet_diag_req_v2`."""
_REPLY: Final = struct.Struct("=4xH10x4x4s56xII")
"""The kind of message, and from `inet_diag_msg` the ports, the user and the inode."""


def is_our_users(connection: socket.socket) -> bool:
    """False if that cannot be told. A socket that has been closed has no inode, and passes for root's."""
    family = connection.family
    try:
        ends = connection.getpeername(), connection.getsockname()
        ports = struct.pack("!HH", *(end[1] for end in ends))
        hosts = (socket.inet_pton(family, end[0]) for end in ends)
        header = _REQUEST.size, _BY_FAMILY, _IS_A_REQUEST
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
            kernel.send(_REQUEST.pack(*header, family, socket.IPPROTO_TCP, _ALL, ports, *hosts, _ALL, _ALL))
            kind, found, user, inode = _REPLY.unpack_from(kernel.recv(4096, socket.MSG_DONTWAIT))
    except (OSError, struct.error):
        return False
    return bool(inode) and (kind, found, user) == (_BY_FAMILY, ports, os.geteuid())
