"""Run one benchmark: `python -m benchmarks NAME [OPTIONS]`. With no name, list them all.

Every module of this package that defines `main` is a benchmark, and its docstring begins with its question.
"""

import ast
import importlib
import sys
from pathlib import Path


def questions() -> dict[str, str]:
    """The question of each benchmark, by its name.

    The modules are parsed and not imported, because most of them need this version of graphquilt, whereas
    `nightly` must also run when an older one is installed.
    """
    found = {}
    for path in sorted(Path(__file__).parent.glob("[!_]*.py")):
        module = ast.parse(path.read_text())
        if any(isinstance(node, ast.FunctionDef) and node.name == "main" for node in module.body):
            found[path.stem] = (ast.get_docstring(module) or "").partition("\n")[0]
    return found


def main() -> None:
    known, name = questions(), sys.argv[1] if sys.argv[1:] else "--help"
    if name in known:
        sys.argv[:2] = [f"python -m benchmarks {name}"]
        importlib.import_module(f"benchmarks.{name}").main()
        return
    listing = "\n".join(f"  {each:14}{question}" for each, question in known.items())
    if name not in ("-h", "--help"):
        print(f"There is no benchmark named {name!r}. Choose one of these:\n\n{listing}", file=sys.stderr)
        sys.exit(2)
    print(f"usage: python -m benchmarks NAME [OPTIONS]\n\n{listing}\n\nEach of them takes --help.")


if __name__ == "__main__":
    main()
