"""Loads the module that defines the plan.

Tests substitute a toy pipeline by naming it in an environment variable, which every process inherits.
"""

import importlib
import os
from typing import Final, Protocol, cast

from graphquilt.dataflow.tasks import RunSpec, Step

PIPELINE_VARIABLE: Final = "GRAPHQUILT_PIPELINE"


class Layout(Protocol):
    @property
    def partitions(self) -> int: ...

    @property
    def shards(self) -> int: ...


class Pipeline(Protocol):
    CODE_VERSION: int | str

    def plan(self, spec: RunSpec) -> list[Step]: ...

    def layout(self, spec: RunSpec) -> Layout: ...


def load_pipeline() -> Pipeline:
    """Import it. Its kernels are loaded when they are first called, or by `load_kernels`."""
    name = os.environ.get(PIPELINE_VARIABLE, "graphquilt.pipeline.plan")
    return cast(Pipeline, importlib.import_module(name))
