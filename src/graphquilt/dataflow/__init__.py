"""How a step is declared, and how data gets from one step to the next.

A step is a function. Its parameters are its inputs, and its result is its output:

    class DegreeHistogram(Frozen):
        nodes_by_power_of_two: list[int]

    @step("index", per="shard")
    def count_degrees(task: Task, degrees: Degrees) -> DegreeHistogram: ...

In the plan, calling a step runs nothing. The call returns a placeholder for the step's result, which has the
result's type, and passing that to another step is what makes one depend on the other:

    histogram = total(count_degrees(numbered.degrees))

What a step returns decides how it travels:

    Columns      named arrays, bit-packed in one blob
    Shuffle[T]   columns with a part for each task of the reading step
    Parcel       several shuffles for the same readers, in one blob
    Lookup[T]    columns from which any task can gather single rows
    Frozen       a small document, as JSON in one blob
    Facts        a few numbers, which travel with the task's result and need no blob
    BlobRef      a blob that the step wrote itself, in a format of its own. It may be optional
    Outputs      a record with several of the above

A task gets the output of the task with its own index, or the only one if that step runs once. `every`,
`joined` and `total` give it the outputs of all the tasks. Shuffles and lookups always come from all of them,
unless `own` asks for one part of a lookup.

In place of its output, a step may return `Refused` to stop the run, or `Replan` to start it again under
another plan, or to repeat what follows the saved partitions.
"""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from graphquilt.dataflow.outputs import Cached, Kept, Outputs, Refused
    from graphquilt.dataflow.planning import build, every, joined, own, step, total
    from graphquilt.dataflow.tasks import Facts, Replan, Task
    from graphquilt.dataflow.transport import Lookup, Parcel, Shuffle

__all__ = [
    "Cached",
    "Facts",
    "Kept",
    "Lookup",
    "Outputs",
    "Parcel",
    "Refused",
    "Replan",
    "Shuffle",
    "Task",
    "build",
    "every",
    "joined",
    "own",
    "step",
    "total",
]


if not TYPE_CHECKING:

    def __getattr__(name):
        """Import on demand: the catalog's records use `tasks`, and reading them must not load Numba."""
        for module in ("tasks", "planning", "outputs", "transport") if name in __all__ else ():
            if found := getattr(import_module(f"{__name__}.{module}"), name, None):
                return found
        raise AttributeError(name)
