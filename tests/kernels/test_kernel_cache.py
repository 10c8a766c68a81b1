"""Compiled kernels are kept wherever that is safe, and are never used once their sources have changed."""

import fcntl
import os
import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

import graphquilt
from graphquilt.kernels import compiling

PROGRAM = """
from graphquilt.kernels.compiling import kernel

@kernel("int64(int64)")
def double(number):
    return 2 * number

assert double(21) == 42
print("loaded" if double.compiled.stats.cache_hits else "compiled")
"""


@pytest.fixture
def fallback(tmp_path):
    (tmp_path / "tmp").mkdir()
    return tmp_path / "tmp" / f"graphquilt-kernels-{os.geteuid()}"


@pytest.fixture
def start(tmp_path, fallback):
    """Permissions do not stop root, so a plain file stands wherever Numba would make a folder."""
    (tmp_path / "program.py").write_text(PROGRAM)
    blocked = tmp_path / "__pycache__"
    blocked.touch()
    places = dict.fromkeys(["HOME", "XDG_CACHE_HOME", "NUMBA_CACHE_DIR"], str(blocked))
    environment = os.environ | places | {"TMPDIR": str(fallback.parent)}
    command = [sys.executable, tmp_path / "program.py"]
    return lambda **more: subprocess.check_output(
        command, env=environment | more, cwd=tmp_path, text=True
    ).strip()


def test_machine_code_is_kept_in_a_private_temporary_folder(start, fallback):
    assert [start(), start()] == ["compiled", "loaded"]
    assert fallback.stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
@pytest.mark.parametrize("left", [b"", bytes(64)])
def test_a_file_that_a_power_cut_has_torn_is_made_again(start, fallback, suffix, left):
    start()
    (file,) = fallback.rglob(f"*.{suffix}")
    file.write_bytes(left)
    assert [start(), start()] == ["compiled", "loaded"]


def test_machine_code_with_a_flipped_bit_is_not_run(start, fallback):
    start()
    (file,) = fallback.rglob("*.nbc")
    data = bytearray(file.read_bytes())
    data[data.index(b"\x7fELF") + 64] ^= 1
    file.write_bytes(data)
    assert [start(), start()] == ["compiled", "loaded"]


def test_a_damaged_index_that_still_unpickles_is_not_believed(start, fallback):
    """It could name the code of another signature."""
    start()
    (index,), (code,) = fallback.rglob("*.nbi"), fallback.rglob("*.nbc")
    shutil.copy(code, str(code).replace(".1.nbc", ".3.nbc"))
    index.write_bytes(index.read_bytes().replace(b".1.nbc", b".3.nbc"))
    assert [start(), start()] == ["compiled", "loaded"]


def test_code_that_another_process_filed_under_the_same_number_is_not_run(start, fallback, tmp_path):
    """A number is entered in the index before its file is written, and processes may number differently."""
    program = PROGRAM.replace('"int64(int64)"', '"int64(int64)", "float64(float64)"')
    (tmp_path / "program.py").write_text(program + "assert repr((double(21), double(0.75))) == '(42, 1.5)'")
    start()
    first, second = sorted(fallback.rglob("*.nbc"))
    shutil.copy(first, second)
    start()
    assert first.read_bytes() != second.read_bytes()


@pytest.mark.parametrize("flaw", ["open to others", "a link", "in an unprotected folder"])
def test_a_folder_that_someone_else_could_fill_is_not_used(start, fallback, tmp_path, flaw):
    if flaw == "a link":
        (tmp_path / "elsewhere").mkdir(mode=0o700)
        fallback.symlink_to(tmp_path / "elsewhere")
    else:
        fallback.mkdir(mode=0o700)
        (fallback if flaw == "open to others" else fallback.parent).chmod(0o777)
    assert start() == "compiled"
    assert not any(fallback.iterdir())


def test_numbas_own_choice_is_not_used_if_someone_else_could_fill_it(start, fallback, tmp_path):
    (shared := tmp_path / "shared").mkdir()
    shared.chmod(0o777)
    assert [start(XDG_CACHE_HOME=str(shared / "cache")) for _ in range(2)] == ["compiled", "loaded"]
    assert not any(shared.rglob("*.nbi"))


def test_a_cache_that_was_named_is_used_in_a_containers_own_temporary_folder(start, fallback):
    fallback.parent.chmod(0o777)  # As Kubernetes makes it.
    assert [start(NUMBA_CACHE_DIR=str(fallback.parent / "kernels")) for _ in range(2)] == [
        "compiled",
        "loaded",
    ]


def test_no_cache_in_the_current_folder_is_used(start, tmp_path):
    start(XDG_CACHE_HOME="")
    assert not any((tmp_path / "numba").rglob("*.nbi"))


def test_nobody_else_can_take_the_lock_for_compiling_and_a_paused_holder_is_passed(tmp_path, monkeypatch):
    monkeypatch.setattr(compiling, "_LOCK_SECONDS", 0.2)
    with (
        compiling._turn_to_compile(str(tmp_path)) as first,
        compiling._turn_to_compile(str(tmp_path)) as second,
    ):
        assert (first, second) == (True, False)
    assert [file.stat().st_mode & 0o077 for file in tmp_path.iterdir()] == [0]


def test_whoever_holds_the_readable_lock_of_an_older_version_keeps_nobody_waiting(tmp_path, monkeypatch):
    monkeypatch.setattr(compiling, "_LOCK_SECONDS", 0.2)
    with (tmp_path / "compiling.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_SH)
        with compiling._turn_to_compile(str(tmp_path)) as has_turn:
            assert has_turn


def test_kernels_are_loaded_although_a_paused_process_has_the_lock(tmp_path, monkeypatch):
    assert compiling._LOCK_SECONDS <= 180
    monkeypatch.setattr(compiling, "_LOCK_SECONDS", 0.2)
    monkeypatch.setattr(compiling, "_compile_in_helpers", helpers := Mock())
    loaded = []

    class Missing:
        @property
        def compiled(self):
            loaded.append(self)
            return Mock(stats=Mock(cache_misses=1, cache_path=str(tmp_path)))

    monkeypatch.setattr(compiling, "_kernels", [Missing(), Missing(), Missing()])
    umask = os.umask(0)
    try:
        with compiling._turn_to_compile(str(tmp_path)):
            compiling.load_kernels()
    finally:
        os.umask(umask)
    assert (len(loaded), helpers.called) == (3, False)
    assert [file.stat().st_mode & 0o077 for file in tmp_path.iterdir()] == [0]


def test_whoever_takes_that_folders_name_does_not_make_every_process_compile(start, fallback):
    fallback.touch()
    assert [start(), start()] == ["compiled", "loaded"]


MODULES = {
    "constant": "FACTOR = 2",
    "derived": "from graphquilt.constant import FACTOR\nSQUARE = FACTOR**2",
    "helper": """
from graphquilt import derived
from graphquilt.kernels.compiling import inline

@inline
def scaled(number):
    return derived.SQUARE * number
""",
    "unrelated": "",
    "program": """
from graphquilt.helper import scaled
from graphquilt.kernels.compiling import kernel

@kernel("int64(int64)")
def compute(number):
    return scaled(number)

print(compute(10), "loaded" if compute.compiled.stats.cache_hits else "compiled")
""",
}


def test_a_kernel_is_compiled_again_only_after_an_edit_that_can_reach_it(tmp_path):
    package = tmp_path / "graphquilt"
    shutil.copytree(Path(graphquilt.__file__).parent, package, ignore=shutil.ignore_patterns("__pycache__"))

    def run_after_writing(**modules):
        for name, source in modules.items():
            (package / f"{name}.py").write_text(source)
        command = [sys.executable, "-B", "-m", "graphquilt.program"]
        return subprocess.check_output(command, cwd=tmp_path, text=True).strip()

    assert run_after_writing(**MODULES) == "40 compiled"
    assert run_after_writing(unrelated="OTHER = 1") == "40 loaded"
    assert run_after_writing(constant="FACTOR = 3") == "90 compiled"


def test_the_first_start_says_that_it_is_compiling_and_shares_the_work(tmp_path):
    program = """
from graphquilt.kernels import compiling, grouping
compiling.load_kernels()
print(sum(bool(kernel.compiled.stats.cache_misses) for kernel in compiling._kernels))
"""
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    command = [sys.executable, "-c", program]
    first = subprocess.run(command, env=environment, text=True, capture_output=True, check=True)
    second = subprocess.run(command, env=environment, text=True, capture_output=True, check=True)
    assert first.stderr.count("compiling") == 1
    assert first.stdout == "2\n", "it compiles two to learn that the cache is cold, and helpers do the rest"
    assert (second.stdout, second.stderr) == ("0\n", "")
