"""Options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from graphquilt.export.options import Precision

HomeOption = Annotated[Path, typer.Option("--home", envvar="GRAPHQUILT_HOME", help="The installation.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
PrecisionOption = Annotated[Precision, typer.Option(help="Of the exported vectors.")]
RunOption = Annotated[str | None, typer.Option("--run", help="By default, the current run.")]
