"""Options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from graphquilt.published.export.options import Precision

HomeOption = Annotated[
    str, typer.Option("--home", envvar="GRAPHQUILT_HOME", help="A folder, or an s3:// URL.")
]
ClusterHomeOption = Annotated[
    Path, typer.Option("--home", envvar="GRAPHQUILT_HOME", help="The cluster's folder.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
PrecisionOption = Annotated[Precision, typer.Option(help="Of the exported vectors.")]
RunOption = Annotated[str | None, typer.Option("--run", "--run-id", help="By default, the current run.")]
RelationOption = Annotated[str | None, typer.Option(help="Export biases and degrees for this relation only.")]
