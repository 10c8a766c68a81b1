"""The settings in graphquilt.toml."""

from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Self

from pydantic import Field, ModelWrapValidatorHandler, field_validator, model_validator

from graphquilt.home.outputs import NightlyOutput
from graphquilt.settings import CheckSettings, Frozen, InputSettings, RunSettings, Seconds, validated
from graphquilt.storage.catalog.holds import HOLD_HOURS

_Port = Annotated[int, Field(ge=0, le=65_535)]
_RETIRED = ("checkpoint_pairs", "refresh_nights", "start", "stitches")
"""Earlier versions had these settings in [run]. They get a warning, so that an upgrade stops no night."""


class ScratchSettings(Frozen):
    """Where the workers of a Dask or Ray cluster keep scratch, and serve it to each other."""

    folder: Path | None = Field(default=None, description="On each worker's own disk.")
    ports: _Port | tuple[_Port, _Port] = Field(default=0, description="One, or the first and last. 0 is any.")
    checkpoints: bool = Field(default=True, description="Whether the home keeps the checkpoints.")

    @field_validator("ports")
    @classmethod
    def _run_forwards(cls, ports: int | tuple[int, int]) -> int | tuple[int, int]:
        if isinstance(ports, tuple) and ports[0] > ports[1]:
            raise ValueError("the range runs backwards")
        return ports

    @property
    def port_range(self) -> range:
        first, last = self.ports if isinstance(self.ports, tuple) else (self.ports, self.ports)
        return range(first, last + 1)


class Config(Frozen):
    """The defaults of an installation. A command's flags override them."""

    run: RunSettings = Field(default_factory=RunSettings.model_construct)
    input: InputSettings = Field(default_factory=InputSettings.model_construct)
    output: tuple[NightlyOutput, ...] = ()
    keep_runs: int = Field(default=3, ge=1, description="Published runs that retention keeps.")
    # Keeps a replaced run for a reader that may not write, and so cannot hold it; the gain was not measured.
    # Off, except in a bucket whose `keep_runs` is not lowered, because the runs take room. Set it if such
    # readers outlast `keep_runs`. See journal/bugs/g21-a-reader-that-cannot-write.md.
    keep_hours: float | None = Field(default=None, ge=0, description="How long a replaced run stays as well.")
    hold_hours: float = Field(
        default=HOLD_HOURS, ge=0, le=HOLD_HOURS, description="How long a run stays for a silent reader."
    )
    catalog_quota_mib: int = Field(default=8192, ge=1, description="The most that etcd may hold.")
    checks: CheckSettings = Field(default_factory=CheckSettings.model_construct)
    scratch: ScratchSettings = Field(default_factory=ScratchSettings.model_construct)
    # Fails a run that is stuck, so that later ones get their turn; the gain was not measured. Off, because no
    # limit suits every graph and fleet. Set it for a nightly job. See journal/which-run-becomes-current.md.
    deadline: Seconds | None = Field(default=None, description="How long a run may take before it fails.")

    _retired: tuple[str, ...] = ()

    @model_validator(mode="wrap")
    @classmethod
    def _without_retired(cls, given: object, validate: ModelWrapValidatorHandler[Self]) -> Self:
        if not (isinstance(given, dict) and isinstance(run := given.get("run"), dict)):
            return validate(given)
        config = validate({**given, "run": {name: run[name] for name in run if name not in _RETIRED}})
        config._retired = tuple(name for name in run if name in _RETIRED)
        return config

    @field_validator("output")
    @classmethod
    def _distinct(cls, outputs: tuple[NightlyOutput, ...]) -> tuple[NightlyOutput, ...]:
        if len({each.name for each in outputs}) + len({each.to for each in outputs}) < 2 * len(outputs):
            raise ValueError("each needs a name and a place of its own")
        return outputs

    @property
    def retired(self) -> tuple[str, ...]:
        """The settings of earlier versions that were given."""
        return self._retired

    def deadline_seconds(self, flag: str | None) -> float | None:
        return self.deadline if flag is None else validated(Config, {"deadline": flag}).deadline

    def run_settings(self, flags: Mapping[str, object]) -> RunSettings:
        return validated(RunSettings, {**self.run.model_dump(), **flags})
