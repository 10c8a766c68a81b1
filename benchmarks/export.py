"""How long does an export take, and is that the time of the processors or of the disk?

    python -m benchmarks export --home DIR --to FOLDER...

It exports the current run into each folder, and then has as many threads write and sync as many bytes there.
A folder in /dev/shm shows what the export would take on a disk without limits.
"""

import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import graphquilt
from benchmarks.common import make_parser, print_table
from graphquilt.cores import usable_cores
from graphquilt.reader import Run

BLOCK = os.urandom(1 << 20)


def write_plainly(path: Path, size: int) -> None:
    with path.open("wb") as file:
        file.writelines([BLOCK] * round(size / len(BLOCK)))
        os.fsync(file.fileno())


def measure(run: Run, folder: Path, precision: str) -> dict[str, object]:
    began = os.times()
    vectors = run.export(folder / "export", precision=precision, here=True)
    user, system, _, _, seconds = (after - before for before, after in zip(began, os.times(), strict=True))
    sizes = {folder / file.name: file.stat().st_size for file in (folder / "export").iterdir()}
    shutil.rmtree(folder / "export")
    began = time.perf_counter()
    with ThreadPoolExecutor(usable_cores()) as pool:
        list(pool.map(write_plainly, sizes, sizes.values()))
    return {
        "precision": precision,
        "bytes a node": round(sum(sizes.values()) / vectors),
        "seconds": round(seconds, 2),
        "plain writes": round(time.perf_counter() - began, 2),
        "user s": round(user, 1),
        "system s": round(system, 1),
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--home", required=True)
    parser.add_argument("--to", required=True, nargs="+", metavar="FOLDER")
    parser.add_argument("--precision", nargs="+", default=["float32"])
    options = parser.parse_args()
    rows = []
    with graphquilt.open(options.home) as run:
        next(run.scan())  # This loads the kernels.
        for parent in options.to:
            for precision in options.precision:
                with tempfile.TemporaryDirectory(dir=parent) as folder:
                    rows.append({"to": parent, **measure(run, Path(folder), precision)})
    print_table(rows)
