"""The decorators that compile hot loops with Numba.

No kernel uses `fastmath`, BLAS or the C library's `exp`. With any of those the last bit of a result depends
on the processor, and a task that is retried on another machine must give the same bits.
"""

import ast
import hashlib
import os
import stat
import sys
import tempfile
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import TypeVar, cast

import numba

Function = TypeVar("Function", bound=Callable[..., object])


def kernel(*signatures: str) -> Callable[[Function], Function]:
    """Compile on import for exactly these types, and keep the machine code on disk where that is possible."""

    def compiled(function: Function) -> Function:
        # Numba notices only edits to a kernel's own file, but it names the cached code after the function.
        function.__qualname__ += f"_{_digest_of_sources(function.__module__)}"
        options = {"cache": _arrange_cache(function), "nogil": True, "error_model": "numpy"}
        return cast("Function", numba.njit(list(signatures), **options)(function))

    return compiled


def inline(function: Function) -> Function:
    """Compile a helper into the kernels that call it. It counts no references, so it cannot allocate."""
    return cast("Function", numba.njit(function, forceinline=True, error_model="numpy", _nrt=False))


@cache
def _digest_of_sources(module: str) -> str:
    """Of the module, and of every module of ours whose code or constants can reach it through imports."""
    reached = [module]
    for name in reached:
        reached += [imported for imported in _imports(name) if imported not in reached]
    return hashlib.sha256("".join(map(_source, reached)).encode()).hexdigest()[:16]


@cache
def _imports(module: str) -> list[str]:
    """Our modules that this one imports at its top."""
    names = []
    for statement in ast.parse(_source(module)).body:
        if isinstance(statement, ast.Import):
            names += [alias.name for alias in statement.names]
        elif isinstance(statement, ast.ImportFrom):
            names.append(str(statement.module))
            names += [f"{statement.module}.{alias.name}" for alias in statement.names]
    return [name for name in names if name.startswith("graphquilt") and name in sys.modules]


@cache
def _source(module: str) -> str:
    return Path(str(sys.modules[module].__file__)).read_text(encoding="utf-8")


def _arrange_cache(function: Callable[..., object]) -> bool:
    """Whether the function's machine code can be kept on disk.

    Numba tries NUMBA_CACHE_DIR, the installation and the user's home directory. In a hardened container
    all of them are read-only, so we then offer it a temporary folder.
    """
    if _numba_can_cache(function):
        return True
    if folder := _private_temporary_folder():
        numba.config.CACHE_DIR = str(folder)
    return _numba_can_cache(function)


def _numba_can_cache(function: Callable[..., object]) -> bool:
    try:
        numba.njit(function, cache=True)  # Without a signature, this looks for a folder and compiles nothing.
    except RuntimeError:
        return False
    return True


def _private_temporary_folder() -> Path | None:
    """The same folder for all of this user's processes, or None if anyone else could change what it holds.

    Numba executes what it finds in its cache, so a folder that another user prepared must not be used.
    """
    try:
        folder = Path(tempfile.gettempdir(), f"graphquilt-kernels-{os.geteuid()}")
        folder.mkdir(mode=0o700, exist_ok=True)
        found, parent = folder.lstat(), folder.parent.stat()
    except OSError:
        return None
    is_ours = stat.S_ISDIR(found.st_mode) and found.st_uid == os.geteuid() and not found.st_mode & 0o077
    can_be_swapped = parent.st_mode & stat.S_IWOTH and not parent.st_mode & stat.S_ISVTX
    return folder if is_ours and not can_be_swapped else None
