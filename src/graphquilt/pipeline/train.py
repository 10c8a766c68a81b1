"""Train and align: one partition, alone, until it passes the gate or the run is refused."""


from graphquilt.numerics import codes
from graphquilt.numerics import patch as patches
from graphquilt.numerics.chance import derive
from graphquilt.numerics.training import train as run
from graphquilt.pipeline import exchange
from graphquilt.pipeline.pack import unpack
from graphquilt.pipeline.tasks import PartitionFacts, Result, Task
from graphquilt.tune import T


def train(task: Task) -> Result:
    patch, last_night = unpack(task)
    settings, facts = task.spec.settings, task.own["pack"].facts
    seed, graph = derive(settings.seed, "train", task.index), patches.graph_of(patch)
    if settings.start == "frame":
        model = patches.frame_start(patch, graph, last_night, seed)
    else:
        model = patches.random_start(patch, seed)
    pairs = int(
        (facts["arcs"] + 4 * patch.owned)
        * T("epochs", 4)
        * settings.effort
        * (1 if last_night is None else 0.25)
    )
    run(model, patches.course_of(patch, graph), seed, pairs, task.threads, T("two", 0.125), T("bias", 0))
    vectors, error = patches.align(patch, model.vectors)
    some = slice(-32, None)
    preview = exchange.save(
        task, codes.encode(model.vectors[: patch.owned][some]), codes.encode(vectors[some])
    )
    return Result(
        blobs={"vectors": exchange.put_rows(task, codes.encode(vectors)), "preview": preview},
        facts=PartitionFacts(
            nodes=patch.owned,
            edges=facts["arcs"] // 2,
            halo=facts["halo"],
            anchors=len(patch.anchors.rows),
            judges=int(patch.anchors.judges.sum()),
            work=pairs,
            errors=(round(error, 4),),
        ).model_dump(mode="json"),
    )
