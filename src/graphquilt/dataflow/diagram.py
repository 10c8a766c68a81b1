"""Drawing a plan, as a Mermaid flowchart."""

from collections.abc import Sequence
from itertools import groupby
from typing import get_args

from graphquilt.dataflow.outputs import is_a
from graphquilt.dataflow.planning import Call, Placeholder
from graphquilt.dataflow.tasks import Step
from graphquilt.dataflow.transport import Shuffle, Table
from graphquilt.settings import Frozen


def mermaid(steps: Sequence[Step]) -> str:
    """Thick arrows are shuffles, dotted ones are gathers, and thin ones are whole outputs.

    Small documents go nearly everywhere, so they are drawn only into steps that read nothing else.
    """
    calls = [step.work for step in steps if isinstance(step.work, Call)]
    lines = ["flowchart TD"]
    for stage, members in groupby(calls, key=lambda call: call.step.stage):
        boxes = [f'    {_id(call)}["{call.name}<br><i>per {call.step.per}</i>"]' for call in members]
        lines += [f"  subgraph stage_{stage} [{stage}]", *boxes, "  end"]
    for call in calls:
        inputs = list(call.inputs())
        large = [each for each in inputs if not is_a(each.field.kind, Frozen)]
        lines += dict.fromkeys(f"  {_id(each.call)} {_arrow(each)} {_id(call)}" for each in large or inputs)
    return "\n".join(lines)


def _id(call: Call) -> str:
    return "step_" + call.name.replace("-", "_")


def _arrow(read: Placeholder) -> str:
    kind = read.field.kind
    if is_a(kind, Shuffle):
        return f"==>|{get_args(kind)[0].__name__}|"
    if is_a(kind, Table):
        return f"{'-->' if read.reading == 'own' else '-.->'}|{get_args(kind)[0].__name__}|"
    return f"-->|{kind.__name__}|"
