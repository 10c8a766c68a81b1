"""How hot loops are compiled, and the array types that they take.

Nothing here uses `fastmath`, BLAS or the C library's `exp`: each lets the processor decide the last bit,
and a retry lands on another processor.
"""

from collections.abc import Callable
from typing import TypeAlias, TypeVar, cast

import numba
import numpy as np
from numpy.typing import NDArray

F32: TypeAlias = NDArray[np.float32]
F64: TypeAlias = NDArray[np.float64]
I32: TypeAlias = NDArray[np.int32]
I64: TypeAlias = NDArray[np.int64]
U8: TypeAlias = NDArray[np.uint8]
Mask: TypeAlias = NDArray[np.bool_]

Function = TypeVar("Function", bound=Callable[..., object])


def kernel(*signatures: str) -> Callable[[Function], Function]:
    """Compile on import for exactly these types, and keep the machine code on disk."""
    decorator = numba.njit(list(signatures), cache=True, nogil=True, error_model="numpy")
    return cast("Callable[[Function], Function]", decorator)


def inline(function: Function) -> Function:
    """A part of a kernel. It borrows its arrays, which saves counting references in inner loops."""
    return cast("Function", numba.njit(function, forceinline=True, error_model="numpy", _nrt=False))
