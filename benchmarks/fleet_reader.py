"""Looks nodes up for as long as a fleet's nights last, and checks each answer. See `fleet`."""

import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import graphquilt
from graphquilt.errors import GraphquiltError

TYPE = "shopper"
_IDS = 4000
_AT_ONCE = 16
_LOOKUPS_PER_OPENING = 50
_PAUSE_SECONDS = 0.1


def read_until(done: Path, home: Path, rows: pa.Table) -> list[dict[str, object]]:
    """Every run must have the sources of these rows, and always give the same unit vectors for them."""
    ids = np.array(pc.unique(rows["src"].filter(pc.equal(rows["src_type"], TYPE)))[:_IDS].to_pylist())
    random = np.random.default_rng(0)
    seen: dict[tuple[str, int], bytes] = {}
    seconds = defaultdict[str, list[float]](list)
    troubles = defaultdict[str, Counter[str]](Counter)
    name = ""
    while not done.exists():
        try:
            with graphquilt.open(home) as run:
                name = run.id
                taken = seconds[name]
                for _ in range(_LOOKUPS_PER_OPENING):
                    chosen = random.choice(len(ids), _AT_ONCE)
                    began = time.monotonic()
                    vectors = run.vectors(TYPE, ids[chosen].tolist())
                    taken.append(time.monotonic() - began)
                    for at, vector in zip(chosen.tolist(), vectors, strict=True):
                        is_same = seen.setdefault((name, at), vector.tobytes()) == vector.tobytes()
                        if not (is_same and abs(np.linalg.norm(vector) - 1) < 1e-3):
                            troubles[name]["a wrong vector"] += 1
                    time.sleep(_PAUSE_SECONDS)
        except GraphquiltError as error:
            if name:  # Until then no run is published.
                troubles[name][str(error)[:60]] += 1
            time.sleep(1)
    return [
        {
            "read while current": run_id,
            "lookups": len(taken),
            "ms: median, 99%, most": ", ".join(
                f"{ms:.0f}" for ms in np.percentile(taken or [np.nan], [50, 99, 100]) * 1e3
            ),
            "troubles": ", ".join(f"{what} ({count})" for what, count in troubles[run_id].items()) or "none",
        }
        for run_id, taken in seconds.items()
    ]
