"""Finding the pipeline. Tests name another module in the environment, which reaches every process."""

import importlib
import os
from typing import Final, Protocol, cast

from graphquilt.dataflow.tasks import RunSpec, Step

PIPELINE_VARIABLE: Final = "GRAPHQUILT_PIPELINE"


class Layout(Protocol):
    @property
    def partitions(self) -> int: ...


class Pipeline(Protocol):
    CODE_VERSION: int | str

    def plan(self, spec: RunSpec) -> list[Step]: ...

    def layout(self, spec: RunSpec) -> Layout: ...


def load_pipeline() -> Pipeline:
    name = os.environ.get(PIPELINE_VARIABLE, "graphquilt.pipeline.plan")
    return cast(Pipeline, importlib.import_module(name))
