"""The decorators that compile hot loops with Numba.

No kernel uses `fastmath`, BLAS or the C library's `exp`. With any of those the last bit of a result depends
on the processor, and a task that is retried on another machine must give the same bits.
"""

import ast
import fcntl
import hashlib
import importlib
import io
import logging
import os
import re
import stat
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import cache, cached_property
from pathlib import Path
from typing import Any, Final, TypeVar, cast

import graphquilt.kernels.unconfigured  # noqa: F401

# isort: split
import numba
import xxhash
from numba.core.caching import IndexDataCacheFile
from numba.extending import typeof_impl

from graphquilt.cores import usable_cores
from graphquilt.errors import UsageError
from graphquilt.hangs import lock_within, wait_or_kill
from graphquilt.paths import PYTHON, is_safe_from_others, private_folder, with_our_imports

Function = TypeVar("Function", bound=Callable[..., object])

log = logging.getLogger(__name__)

_IMPORT: Final = re.compile(
    r"^(?:from graphquilt[\w.]* import |import (?=graphquilt))(?:\([^)]*\)|[\w., ]+)", re.M
)
"""Parsing the whole of each module would add a sixth of a second to every start."""
_LOCK_SECONDS = 180
_MOST_HELPERS: Final = 8
"""The slowest kernel takes a tenth of the whole, so more processes would gain little."""
_HELPER: Final = (
    "import sys, graphquilt.kernels.compiling as it; it._compile_unclaimed(sys.argv[1], sys.argv[2:])"
)


class _CheckedFiles(IndexDataCacheFile):  # type: ignore[misc]
    """Numba neither syncs nor checks its cache, and would run damaged code. Here it counts as absent."""

    def save(self, key: object, data: object) -> None:
        """Processes that fill the cache at once may give one file to different signatures or processors."""
        super().save(key, ((self._version, key), data))

    def load(self, key: object) -> object:
        made_for, data = super().load(key) or (None, None)
        return data if made_for == (self._version, key) else None

    @contextmanager
    def _open_for_write(self, path: str) -> Iterator[io.BytesIO]:
        yield (buffer := io.BytesIO())
        data = buffer.getvalue()
        with super()._open_for_write(path) as file:
            file.write(data + xxhash.xxh3_64_digest(data))  # Unpickling stops before the checksum.

    def _load_data(self, name: str) -> object:
        return super()._load_data(name) if _is_sound(self._data_path(name)) else None

    def _load_index(self) -> object:
        return super()._load_index() if _is_sound(self._index_path) else {}


def _is_sound(path: str) -> bool:
    with suppress(OSError):
        data = Path(path).read_bytes()
        return xxhash.xxh3_64_digest(data[:-8]) == data[-8:]
    return False


class Kernel:
    """A function that is compiled, or loaded from the disk, when Python or another kernel first calls it."""

    def __init__(self, function: Callable[..., object], signatures: Sequence[str]) -> None:
        self.function = function
        self.signatures = signatures
        # Numba notices only edits to a kernel's own file, but it names the cached code after the function.
        function.__qualname__ += f"_{_digest_of_sources(function.__module__)}"

    @cached_property
    def compiled(self) -> Any:
        can_cache = _arrange_cache(self.function)
        compiled: Any = numba.njit(self.function, cache=can_cache, nogil=True, error_model="numpy")
        if can_cache:
            compiled._cache._cache_file.__class__ = _CheckedFiles
        for signature in self.signatures:
            compiled.compile(signature)
        compiled.disable_compile()
        if compiled.stats.cache_misses:
            _say_once("compiling for this machine, which happens once and takes up to a minute")
        return compiled

    def __call__(self, *arguments: object, **keywords: object) -> object:
        return self.compiled(*arguments, **keywords)


typeof_impl.register(Kernel, lambda kernel, _: numba.typeof(kernel.compiled))
_kernels: list[Kernel] = []
_say_once = cache(log.warning)


def kernel(*signatures: str) -> Callable[[Function], Function]:
    """Compile for exactly these types, and keep the machine code on disk where that is possible."""

    def declare(function: Function) -> Function:
        _kernels.append(Kernel(function, signatures))
        return cast("Function", _kernels[-1])

    return declare


def inline(function: Function) -> Function:
    """Compile a helper into the kernels that call it. It counts no references, so it cannot allocate."""
    return cast("Function", numba.njit(function, forceinline=True, error_model="numpy", _nrt=False))


def load_kernels() -> None:
    """Load every kernel that has been imported. If the disk lacks them, compile them on several cores."""
    stats = (kernel.compiled.stats for kernel in _kernels if "compiled" not in vars(kernel))
    misses = (each for each in stats if each.cache_misses)
    if (first := next(misses, None)) and first.cache_path:
        with _turn_to_compile(first.cache_path) as is_our_turn:
            if is_our_turn and any(misses):  # Another process may have compiled the rest while we waited.
                _compile_in_helpers()
    list(misses)


@contextmanager
def _turn_to_compile(folder: str) -> Iterator[bool]:
    """False if another process takes too long. It may be paused."""
    lock = os.open(Path(folder, f"compiling-{os.geteuid()}.lock"), os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        yield lock_within(lock, _LOCK_SECONDS)
    finally:
        os.close(lock)


def _compile_in_helpers() -> None:
    """Numba compiles on one thread, so other processes fill the cache. Whatever they miss is left to us."""
    modules = {kernel.function.__module__ for kernel in _kernels} - {"__main__"}
    command = [*PYTHON, "-c", _HELPER, str(os.getpid()), *sorted(modules)]
    with tempfile.TemporaryFile() as claims, ExitStack() as helpers:
        for _ in range(min(usable_cores(), _MOST_HELPERS)):
            helper = subprocess.Popen(
                command, stdin=claims, stderr=subprocess.DEVNULL, env=with_our_imports()
            )
            helpers.callback(wait_or_kill, helper)


def _compile_unclaimed(parent: str, modules: Sequence[str]) -> None:
    """A helper claims a kernel by locking one byte of its standard input, which all of them share."""
    for module in modules:
        importlib.import_module(module)
    # The long ones go first, so that the helpers end together.
    for number, kernel in enumerate(sorted(_kernels, key=lambda each: -len(each.function.__code__.co_code))):
        if os.getppid() != int(parent):
            break
        with suppress(BlockingIOError):
            fcntl.lockf(sys.stdin, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, number)
            _ = kernel.compiled
    os._exit(0)  # Unloading the compiler is slow.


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
    for statement in ast.parse("\n".join(_IMPORT.findall(_source(module)))).body:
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
    all of them are read-only, so we then offer it a temporary folder. So we do if its choice is not safe.
    """
    if _numba_can_cache(function):
        return True
    if folder := _private_temporary_folder():
        numba.config.CACHE_DIR = str(folder)
    return _numba_can_cache(function)


def _numba_can_cache(function: Callable[..., object]) -> bool:
    try:
        # Without a signature, this looks for a folder and compiles nothing.
        folder = Path(numba.njit(function, cache=True).stats.cache_path)
    except RuntimeError:
        return False
    # Python itself runs what lies beside the source, and the other folder was named on purpose.
    if folder.parent in (
        Path(function.__code__.co_filename).parent,
        Path(numba.config.CACHE_DIR or os.devnull),
    ):
        return True
    # An empty XDG_CACHE_HOME gives a relative one.
    return folder.is_absolute() and is_safe_from_others(folder)


def _private_temporary_folder() -> Path | None:
    """The same folder for all of this user's processes, or None if anyone else could change what it holds.

    Numba executes what it finds in its cache, so a folder that another user prepared must not be used.
    """
    try:
        name = f"graphquilt-kernels-{os.geteuid()}"
        folder = private_folder(Path(tempfile.gettempdir()), name, must_last=True)
        parent = folder.parent.stat()
    except (OSError, UsageError):
        return None
    can_be_swapped = parent.st_mode & stat.S_IWOTH and not parent.st_mode & stat.S_ISVTX
    return None if can_be_swapped else folder
