"""NumPy pads every id of an array to the longest."""

import numpy as np
import pyarrow as pa
import pytest

import graphquilt


@pytest.mark.parametrize(("usual", "is_refused"), [(10, True), (1000, False)])
def test_one_pasted_text_does_not_make_an_array_of_ids_huge(tmp_path, usual, is_refused):
    terms = ["pasted " * 1000, *(f"{number:{usual}d}." for number in range(199))]
    edges = pa.table({"src": [f"s{number % 7}" for number in range(200)], "dst": terms})
    with graphquilt.embed(edges, tmp_path / "home", workers=1) as run:
        if is_refused:
            with pytest.raises(graphquilt.UsageError, match=r"7,000 characters .*pasted.*use Parquet"):
                run.export(tmp_path / "out", format="npy")
        else:
            run.export(tmp_path / "out", format="npy")
            assert set(terms) <= set(np.load(tmp_path / "out/node/ids.npy"))
