"""Copies rows out of a mapped file without touching its pages.

If we touched a page that the disk cannot read, SIGBUS would end the process. The kernel gets only
an error. So it does the copying, as a write to a file in memory.
"""

import ctypes
import errno
import os
from typing import Final

import numpy as np
from numpy.typing import NDArray

from graphquilt.paths import memory_file

_ROWS_PER_CALL: Final = os.sysconf("SC_IOV_MAX")
# `os.pwritev` would need a Python object for each row.
_pwritev: Final = ctypes.CDLL(None, use_errno=True).pwritev
_pwritev.argtypes = ctypes.c_int, ctypes.c_void_p, ctypes.c_int, ctypes.c_int64
_pwritev.restype = ctypes.c_ssize_t


def take(table: NDArray[np.uint8], indices: NDArray[np.uint32]) -> memoryview:
    """Raises `OSError` if one of the rows cannot be read, and `IndexError` if the table lacks one."""
    count, stride = table.shape
    if indices.max() >= count:
        raise IndexError(f"the table has only {count} rows")
    spans = np.full((len(indices), 2), stride, np.int64)  # C's `struct iovec`: an address and a length.
    spans[:, 0] = table.ctypes.data + spans[:, 1] * indices
    rows = np.empty(len(indices) * stride, np.uint8).data
    sink = memory_file("rows")
    try:
        for start in range(0, len(indices), _ROWS_PER_CALL):
            some = spans[start : start + _ROWS_PER_CALL]
            room = rows[start * stride : (start + len(some)) * stride]
            if (written := _pwritev(sink, some.ctypes.data, len(some), 0)) != len(room):
                raise OSError(ctypes.get_errno() if written < 0 else errno.EIO, "a row cannot be read")
            os.preadv(sink, [room], 0)
    finally:
        os.close(sink)
    return rows
