"""Keeps the Ray of a test from calling any other machine."""

from pathlib import Path


def offline_ray(folder: Path) -> dict[str, str]:
    """A node's environment. A head that is told of no provider asks the clouds' metadata addresses."""
    (folder / "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
    return {"HOME": str(folder), "RAY_USAGE_STATS_ENABLED": "0"}
