"""What a server should answer, worked out by a reader of its own, one node at a time."""

from functools import lru_cache

from graphquilt.reader import Run


def _typed(run: Run, type: str, texts) -> list:
    return list(map(str if run.kind(type).textual else int, texts))


@lru_cache(8)
def _stock(run: Run, type: str, ids: tuple):
    return run.stock(type, _typed(run, type, ids))


def items(neighbours) -> list[dict]:
    fields = "score", "cosine", "bias", "degree"
    return [{"id": str(each.id)} | {name: getattr(each, name) for name in fields} for each in neighbours]


def expected_answer(run: Run, path: str, body: dict, stock: tuple | None = None) -> dict:
    """For `lookup`, `recommend` or `similar`. `stock` has ids of the type that is searched."""
    type, k, relation = body["type"], body.get("k", 10), body.get("relation")
    among = body.get("among", type)
    results = []
    for at, id in enumerate(_typed(run, type, body["ids"])):
        found = run.find(type, [id], relation)
        result = {"id": str(id), "known": bool(found.known[0])}
        if path == "lookup":
            columns = {"vector": found.vectors, "bias": found.biases, "degree": found.degrees}
            result |= {name: rows[0].tolist() if len(rows) else None for name, rows in columns.items()}
        elif not result["known"]:
            result["items"] = []
        elif path == "similar":
            result["items"] = items(run.similar(type, id, among, k, only=stock and _stock(run, among, stock)))
        else:
            exclude = [_typed(run, among, body["exclude"][at])] if "exclude" in body else None
            only = stock and _stock(run, among, stock)
            context = [_typed(run, among, body["context"][at])] if "context" in body else None
            [ranking] = run.recommend(
                type, [id], among, k, exclude=exclude, context=context, only=only, relation=relation
            )
            result["items"] = items(ranking)
        results.append(result)
    return {"run": run.id, "results": results}
