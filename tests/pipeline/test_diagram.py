"""The docs' picture of a run is drawn from the plan."""

import runpy
from pathlib import Path


def test_the_picture_is_up_to_date():
    script = runpy.run_path(str(Path(__file__).parents[2] / "scripts/draw-plan"))
    assert script["PAGE"].read_text() == script["redrawn"](), "run .venv/bin/python scripts/draw-plan"
