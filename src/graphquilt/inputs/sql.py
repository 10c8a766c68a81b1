"""DuckDB, sealed off from all but the rows that it is given, and the trees into which it parses SQL."""

import json
import os
from collections.abc import Iterator, Sequence
from functools import cache
from typing import TYPE_CHECKING, Any, Final, TypeAlias

if TYPE_CHECKING:
    from duckdb import DuckDBPyConnection

Node: TypeAlias = dict[str, Any]
"""An expression."""

_SEALED: Final[dict[str, Any]] = {
    "threads": 1,
    "async_threads": 0,
    "enable_external_access": False,
    "autoinstall_known_extensions": False,
    "autoload_known_extensions": False,
}


def cursor() -> "DuckDBPyConnection":
    return _database(os.getpid()).cursor()


@cache
def _database(_process: int) -> "DuckDBPyConnection":
    """A forked process gets its own."""
    import duckdb

    database = duckdb.connect(config=_SEALED)
    return database.execute("set global TimeZone = 'UTC'; set global Calendar = 'gregorian'")


def enclosed(expression: str) -> str:
    """A comment at its end must not take the bracket with it."""
    return f"({expression}\n)" if "--" in expression else f"({expression})"


def parsed(expression: str) -> Node:
    """Only one expression is sound both bare and in brackets. A select list would let an alias follow it."""
    _statement(f"select 1 where {expression}")
    found: Node = _statement(f"select 1 where {enclosed(expression)}")["statements"][0]["node"][
        "where_clause"
    ]
    return found


def written(nodes: Sequence[Node]) -> str:
    """As a select list."""
    statement = _statement("select 1")
    statement["statements"][0]["node"]["select_list"] = nodes
    [(text,)] = cursor().execute("select json_deserialize_sql(?)", [json.dumps(statement)]).fetchall()
    return str(text).removeprefix("SELECT ")


def _statement(text: str) -> Any:
    [(tree,)] = cursor().execute("select json_serialize_sql(?)", [text]).fetchall()
    if (statement := json.loads(tree))["error"]:
        raise ValueError(statement["error_message"])
    return statement


def operands(node: Node) -> list[Node]:
    def nearest(tree: object) -> Iterator[Node]:
        for branch in tree.values() if isinstance(tree, dict) else tree if isinstance(tree, list) else ():
            yield from [branch] if isinstance(branch, dict) and "class" in branch else nearest(branch)

    return list(nearest(node))


def parts(node: Node) -> Iterator[Node]:
    """Itself, and all the expressions in it."""
    yield node
    for operand in operands(node):
        yield from parts(operand)


def text_of(node: Node) -> str | None:
    """If it is a string in quotes."""
    literal = node.get("literal", {})
    return str(literal["text"]) if literal.get("kind") == "STRING" else None
